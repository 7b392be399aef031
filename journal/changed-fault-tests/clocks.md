# Tests of clocks

These changed when [the coordinator stopped telling the time](../nobody-tells-the-time.md). All are in the simulator, unless a file is named.

| test | change | why |
|---|---|---|
| The four `known_bug_a_paused_coordinator_...` and `known_bug_a_node_with_a_wrong_clock_waits_...` | They are ordinary tests under new names, with the same limits. | They pass. |
| `a_node_that_starts_with_a_wrong_clock_serves_only_once_it_knows_the_time`, `a_paused_coordinator_sets_back_no_node_that_dissented_before_the_pause` | They lose `Clock` where they lost `TellTime`, for as long. | That is now how the time reaches a node. Losing `TellTime` would test nothing. |
| `a_node_with_a_wrong_clock_learns_the_time_although_anothers_readings_are_lost` | It takes a node to know the time once its own questions carry one. | Nobody sends `TellTime`. |
| The three that use `expiring_key_on_three_machines` | The six dead machines are drained first. | They step the clocks of the remaining three, and need the cluster to follow. Three of nine setting the time was the bug. What they check of the watermark is unchanged. |
| The faults `StrayClock` and `StrayRestart` | From seven machines on, several clocks stray together. Seeds with mixed builds have them too. | This is stricter. |
| The unit tests of the coordinator's `clocks.rs` and the node's `clock_panel.rs` | Replaced by the model, and by new tests in `clock_panel.rs` and `old_clocks.rs`. | The code that they tested is gone. |
| The unit tests of `expiry_watermark.rs` | They give the nodes' times in reports of health. The cap is now the cluster's time, and not 2 s beyond it. | The coordinator has no time of its own. |
| `the_id_of_a_log_that_the_store_has_forgotten_is_not_used_again` | It drains the two candidates that have the most keys, and not the first two. | The new messages shifted the random draws. Seed 2 then drained one slot with keys, which went elsewhere, and the test failed in setting its scene. |

## Review

A second reader compared the simulator's tests, the faults and the tests of `expiry_watermark.rs` with release 0.1.0's. They are as strict: no limit or assertion is looser.
Draining the six machines and choosing other givers change only the scene, before anything is asserted. The unit tests of the deleted code were not compared with their successors.
