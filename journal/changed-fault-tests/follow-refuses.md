# `follow` refuses more

[`--replace` begins only in empty slots](../bugs/replace-after-a-switch.md), and [`--promote` refuses all incomplete ones](../bugs/left-by-the-new-follow.md).

| test | change | why it is as strict |
|---|---|---|
| the two storms | They flush the cluster after a round has been judged. | Faults, seeds and checks are the same. A round no longer begins by deleting the last one's keys, which `follow` now refuses. It still does so when it copies anew. |
| `a_copy_that_has_stopped_at_a_command_outlives_its_source`, `a_slot_keeps_the_keys_that_have_migrated_until_it_is_copied_anew`, `a_result_that_a_process_could_not_read_back_is_read_by_the_next_or_named_by_a_promotion` | They ask that `--promote` fails and names the flaw, and then add `--accept-incomplete`. | All their checks follow as before. |
| the script `promote_lacks_migrated_slots` | It takes a failed `--promote` for a scene that was not set. Its copy adds `--accept-incomplete` after a refusal. | The copy also demands all keys, where a warning was enough. |
