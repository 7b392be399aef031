# Fault tests that changed with patches, and with fields that expire

No limit, timing or seed was changed.

| test | what changed | why |
|---|---|---|
| The simulator's random clients | Some `SET`s became `SET ... GET` of a value that differs little from the last, and some `HSET`s became `HSETEX`. | No seed would have made a patch or a deadline. Both are checked like the writes that they replace, and fields also for expiring early. The error for too low a feature level counts as a refusal, but only among mixed builds. |
| The simulator's values | A value of 24 bytes or more has its label three times, and a hash's values have at least 24 bytes, where they had 8. | The check of three copies looks for the label on the disks. A patch may leave out the start of the first label and the end of the last. |
| `log/tests/log/model.rs` | A replay ends with `apply_patches`. What a saved patch stands for comes from the model. | A patch cannot be read alone. The old test draws the same steps as before, and a new one makes small changes. |
| The port's rig | `recover` ends with `apply_patches`. | A real takeover does. |
| `lose_first_page` in the port's `torn.rs` | It also takes a patch for a leaf. | It knew leaves by their size, and found none. |
| `every_kind_of_request_comes_...` | Half the hash's fields have deadlines, and two more requests use them. | More is covered. |
| `a_command_that_is_too_large_for_one_turn_has_no_effect` | Its members are five bytes longer. | With larger leaves, the copy fitted one record, and so was no longer too large. |
| `first_merge_never_gets_its_copies` | It patches one key after another, nine times each, and holds back the first segment with a folded key. | Once folding began earlier, later merges saved the same keys again, and its mutant escaped. |
