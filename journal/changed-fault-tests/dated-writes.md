# Fault tests that changed with the dates of writes

[The decision](../abandoned-writes.md) replaced the master's memory of writes.

| test | change | why |
|---|---|---|
| `write_much`, in the port's `forgotten.rs` and the simulator's `late.rs` | It names 1,000 different keys, 140 times. It used to name one key 1,000 times. | A request now counts once for each key, so the old one no longer made the master forget. |
| `the_rest_of_a_transaction_skips_only_its_overwrites_of_overwritten_keys`, and the two tests of `finish_after` in `repeats.rs` | They are deleted. | Only proxies of release 0.3.0 sent such stamps, and those are refused. |
| `a_write_that_yields_replaces_no_value_that_the_master_has_forgotten`, `a_flush_that_leaves_a_key_does_not_say_ok_whether_or_not_its_write_is_remembered` | **Weaker for undated stamps.** They no longer demand that an untouched key which exists is written or flushed once the master has forgotten. The newer value must still stay. | That needed `forgotten.rs`, which is gone. `so_does_one_that_has_forgotten_them` and `a_flush_that_has_been_left_spares_what_is_newer` demand it of dated stamps. |
| `it_does_not_yield_to_a_forgotten_write_of_its_own_client` | It is now `it_does_not_yield_to_forgotten_writes_of_its_own_door`, in which the door's own writes fill the ring. | The same. `so_does_one_that_has_forgotten_them` has the old scene with dated stamps. |
| `known_bug_an_addition_follows_a_write_that_the_master_has_forgotten`, `known_bug_a_write_follows_a_deletion_that_has_left_no_trace` | Both are turned round in `so_does_one_that_has_forgotten_them`. | They are fixed. |
| `known_bug_an_unread_push_is_dropped_for_a_trim_that_has_removed_nothing` | It is turned round. | It is fixed. |
| the mutants `NeverYield` and `YieldOnlyToRemembered` | Twelve others take their place. | Their code is gone. |
| the simulator's audit of memory | It counts the bytes of dates. | Entries have them. |
| `a_copied_entry_tells_whether_it_was_part_of_a_transaction_only_from_level_4_on` | Its second half runs at level 8. | It compares bytes with those of level 1, which have no dates. |
| the model `late` | It is new. | The old one had one write and no dates. |
| `known_bug_it_does_if_the_masters_backups_hide_the_pause_too`, `known_bug_it_does_replace_one_that_its_master_has_inherited_since`, `known_bug_a_write_that_has_given_way_follows_a_flush_through_its_own_proxy` | They are turned round with dated stamps, as `so_it_is_although_all_nodes_have_hidden_a_pause`, `a_newer_value_is_safe_although_its_slot_has_moved_since` and `a_write_that_its_door_has_passed_does_not_follow_that_doors_flush`. | They are fixed from feature level 9 on. |
| `known_bug_a_write_that_has_left_its_proxy_before_the_close_runs_for_20_ms` | It is turned round in `pairs.rs`, which also shows what is left of it. | It is fixed for a newer overwrite. The rest is pair B. |
| the expected failures of the network's delay, a small step of the wall clock, an ended input, and a pipeline in another order | They now assert the result that they used to show by failing. | They are pairs A, C, D and F of the guarantees. |
| `known_bug_an_unread_write_yields_to_one_from_just_before_its_close` | It now asserts that error. | Only feature level 8 uses that estimate. |
| the other tests that play a proxy of 0.5.0 | They build the same bytes from the new type. | The old type is gone. |
| `a_write_asks_for_no_confirmation_and_one_that_changes_nothing_does` | A second `DEL` now asks for none, and an `LPOP` of nothing takes its place as the write that does. | That `DEL` appends a trace, and its reply waits until that is saved. |

## A second reading

It compared each test with that of add62693. For dated stamps they are as strict as before. For undated ones they are weaker, as the third row says, and the three scenes that were turned round no longer run with them.

The first row missed one flood. The proxy's `a_script_that_others_have_passed_runs_after_many_unrelated_writes` still named one key 100 times in each request, so its master forgot nothing and it passed for no reason. It now names different keys.

Not listed above: the four unit tests of `written.rs` went with its index, and the model's `a_deadline_alone_drops_writes_that_nobody_contests` with the old model. `a_held_write_that_is_withdrawn_does_not_run` is in [the proxy's list](the-proxy-as-a-door.md).
