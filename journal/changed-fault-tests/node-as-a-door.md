# Tests of the node as a door

The [mechanism](../node-as-a-door.md) has changed. No seed changed. In the port's rig, a closed socket now answers a reply with a reset, and a wait is the time that has really passed.

| test | change | why |
|---|---|---|
| `no_write_of_a_departed_client_runs_after_a_later_one_and_none_waits_for_ever` | All its clients close for good, where half only ended their input. Any refusal in those seeds needs a later write of the key, where prompt clients could have none and others any. | A later write passes unread input after 20 ms. A client that still reads is then there, and its write runs. |
| `a_script_that_names_no_key_undoes_no_write_that_has_passed_it`, `a_departed_clients_script_replaces_no_later_write_with_keys_or_without`, `nor_one_that_cannot_be_scouted_for_lack_of_memory` | The same: the client has closed. The newer value must stay, as before. | |
| `only_a_script_that_can_reach_the_server_holds_up_all_writes_and_for_20_ms` | The wait must end after 20 ms, where it had to last. | That is the new rule. It replaces a `known_bug_` test. |
| `a_departed_client_that_takes_no_replies_loses_its_place_and_no_write` | Its `APPEND` runs after the later one, where it lost its replies. | A client that is stuck on its replies is not waited for. |
| `below_level_9_a_client_that_gave_up_on_its_only_request_is_told_so` | It runs at level 8. | At level 9 the write has no rival, and runs. |
| `if_there_is_none_the_loader_loses_no_write` | It waits 15 ms, and not 5. | An emptied socket is trusted after 10 ms, and not after two looks. |
| `a_node_without_the_memory_to_read_on_refuses_no_write_of_a_loader` | It is split. With memory to read on, no write may be refused. Without, only the first may. **This is weaker on refusals.** | Running that write was the known bug that replaced a newer value. |
| `a_flush_whose_client_has_left_deletes_no_later_write` | The later write comes after 21 ms, and all other keys must go. | The flush now goes on, and spares that key. |
| `a_large_write_that_was_given_up_behind_a_full_socket_replaces_no_newer_one`, and the driver's two tests of a full socket after a pause | They go by the dates of a read. The client may count as there for 20 ms longer. | The driver no longer reports neglect. |
| `a_late_write_that_is_held_after_a_reset_does_not_keep_the_driver_busy` | The write is late for a real rival. | A new owner alone makes none late. |
| the mutant `OvertakeDeparted` | A new scene catches it by a write that is left out. The old scene stays. | Dates keep it from undoing anything. |
| `a_script_without_keys_is_never_repeated_where_its_slot_may_vary`, and the end of `a_refusal_across_slots_that_may_concern_one_attempt_settles_nothing` | Deleted. | They were for clusters below feature level 7. |

## A second reading

It compared each test with that of add62693. No check that a newer value stays has gone. The tests are weaker only where the rule is: on refusals without memory, on the order after 20 ms, and by the driver's 20 ms for a full socket.

Not listed above:

- Three tests of `sys.rs` on the kernel's ticks went with that code.
- The driver's two tests of a full socket both pause for 40 ms, where one paused for 20 and the other for 150.
- `nor_one_that_cannot_be_scouted_for_lack_of_memory` expects a wait of 199 turns, where it was over 200. That is the limit of 20 ms.
- Five expected failures are turned round with their scenes: a job that holds its slot, a script without keys at a node and in the Rust client, a silent loader, and the Rust client's dropped write.

No test had a large write that is held, refused and sent again. So none saw that its retry had come to get `-UNAVAILABLE`: the node took it for input from before the refusal. It no longer looked at a socket that it had emptied, and after a busy turn it looked at one that the retry itself had filled. We first found only the former, and a real cluster still failed one run of two. `the_retry_of_a_large_write_that_was_held_is_not_taken_for_a_part_of_its_pipeline` has both.
