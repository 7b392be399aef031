# Tests that went with the levels below 8

No cluster runs below level 8 any more, so these scenes cannot occur.

| test | change | what checks its subject now |
|---|---|---|
| The model of a cut in two rounds, and the mutants `CutIgnoresTrades` and `CutAfterOneRound` | Removed with that cut. | The model of instants, and `InstantIgnoresVerdicts`. |
| `one_order_explains_all_trades_and_no_snapshot_holds_half_of_one`, and its twin with instants | They are one test, with the same faults. Every seed's snapshots now end at an instant, as real ones have since level 8. | The same test. |
| The port's tests of a capture amid a commit, and of a withheld key | They take a raw capture, and apply the snapshot's own `Patch` to it. | The same assertions. |
| `a_capture_is_shown_only_once_its_instant_is_saved` | A raw capture does not wait, but leaves the unsaved write out. The test checks that, and no longer turns on `ReplyBeforeSaved`, which the other tests of its file catch. | `a_capture_shows_a_write_only_once_it_is_saved`. |
| Seven tests that a feature or an old snapshot is refused below its level | Removed. | `a_running_cluster_below_the_lowest_level_is_told_to_raise_it`. |
| The simulator's clients took "needs feature level" for a refusal in mixed seeds. | That is now a wrong answer. | |
| Mixed seeds demanded a recovery and upgraded their processes just after their traders had begun, whom the old level refused. | Trades now run at the old level, so the logs never rested for that audit, and 2% of the seeds failed. Both come just before the traders begin. | The level is still raised under the traders, and the audit after the storm is unchanged. |
| The roll demanded that a coordinator of the old release stops at the new level and names it. | The store of level 9 has the clock's anchors, so 0.5.0 stops sooner, at a record "of a higher feature level". The test demands that message of it. | It must still stop, and say to run a later build. Nodes, and this build when capped, must still name the level. |
| `slot_moves_away_loses_keys_and_returns` and `key_was_deleted_before_a_restart` | Tombstones now stay for 60 s, which hid three mutants. Both scenes wait that long. | The same checks, and the same mutants. |
| Five tests of the port with over 131,072 writes | They spun for ever, since their clock stood still and a forgotten write of the same instant counts as a rival. The clock now moves by 10 µs between requests. | The same assertions. |
| The tests that release 0.2.0 is refused | They run 0.4.0. | |
| `each_read_of_the_rust_client_is_confirmed` | It runs once, since the flag is gone. | The same count. |
| `known_bug_a_coordinators_fast_clock_makes_the_replay_pass_for_the_freeze` | The drill now dates a death by its own sighting of the new owner, so the scene has moved up to the report. | `a_coordinators_wrong_clock_does_not_make_the_replay_pass_for_the_freeze`. |

## A second reading

As strict, with one exception. The removed `an_earlier_release_is_refused_once_its_snapshot_could_be_torn` had scenes at level 8, which can still occur, since an old copy of the program may take the snapshots.
The `snapshot` of 0.4.0 is still refused, whole or in part, though only with a syntax error. Those scenes are back as `an_earlier_release_is_refused_since_its_snapshot_could_be_torn`.

Not listed above, and harmless: `a_copied_entry_tells_whether_it_was_part_of_a_transaction_only_from_level_4_on` now compares with level 8, the tests in `commits.rs` run at the newest level and not at 6,
and `known_bug_a_member_that_restarts_without_a_quorum_is_called_silent` is turned round, with a stricter check. This reading leaves out the tests of the proxy and of late writes.

The later rows were read too. The two scenes that wait for tombstones only gain a wait, which restores what they test. The five tests of the port keep their assertions, and no real node's own clock stands still for 131,072 writes. The roll still demands that the old coordinator stops. All are as strict.
