# Tests that need a cold heir

A [standing heir](../standing-heirs.md) loads a segment's key directory when the segment is closed. Some scenes damage a directory or a segment after that, and expect the heir to meet the damage. No limit, seed or expectation changed.

| test | change | why |
|---|---|---|
| `a_replay_that_contradicts_a_look_up_stops_the_slot_until_all_is_in_memory` | The master's briefs are lost. | The heir had the sound directories, and gave the right answer where the scene needs a wrong one. |
| `older_segment_is_lost_with_its_directory` | The same. | The heir had the lost directory, and rightly served a key that the scene expects it to refuse. `warm_segment_is_lost_and_leaves_a_scar` covers a warm heir. |
| `an_intact_key_is_read_while_the_replay_after_a_loss_is_unfinished` | The same. | The scene blocks the replay, so only the read of a directory showed the backups in time that they had lost the segment. |
| `every_directory_is_rotten`, `every_directory_is_cut_off`, `wrong_directories_with_good_checksums_lie_for_long` | The same. | They passed with a warm heir, but no longer read the damage, so two mutants escaped. |

All scenes in the list of `on_demand.rs` now run twice: as they were, and with cold heirs.
