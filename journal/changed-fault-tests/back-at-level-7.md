# Tests that are back at level 7, and those of stalled ticks

| test | change | why |
|---|---|---|
| the port's `recovering_board` | It runs at level 7 again. Its look-ups apply patches, and it asserts that the log has some. | A real look-up does so. No assertion of its tests has changed. |
| `a_move_does_not_queue_behind_the_cleaners` | It runs at level 7 again, with the same backlog and the same 9 s. Its edits keep their lengths, but change every byte. | As patches they left no backlog, which it asserts before it begins. |
| `a_later_head_that_reached_only_a_rebooted_spare…` | Its proven case needs a note, or a node that keeps none. | Without one, [an old disk gives the same answers](../jury.md#what-the-model-made-of-those-two). |
| `only_a_client_that_has_waited_has_given_up…` | A close after 14 ms of ticks that is seen 900 ms late is at once only `by_ticks`. | [Ticks cannot show that](../stalled-ticks.md). |
| `a_wait_from_which_ticks_may_be_missing_counts_as_long` | Replaced by `no_stall_of_the_ticks_vouches…`. | Its code is gone. The new one tries every stall. |
| `a_step_of_the_wall_clock_does_not_reverse_two_closes` | Its line for a close without a date is a test of its own. | That case has moved to the caller. |
| `a_write_that_a_node_is_holding_is_withdrawn…`, `below_level_6_nothing_is_staged…` | Deleted. | Their code served nodes of 0.1.0, and level 5. |
| `an_oversized_request_is_skipped…`, `the_longest_string_is…` | Their rows for the limit of 1 MiB at level 5 are deleted. The first now runs at level 7. | The same. |
