# Functions made a snapshot fail, show a state that never was, or not restore

**State:** fixed.

**Found by** an independent test of the operator's tools.

| script | what happened | cause | fix |
|---|---|---|---|
| `snapshot_needs_its_seed` | A snapshot failed at its end if the one node in `--cluster` had gone. | It connected anew to read the functions. | It uses the client that has followed the map. |
| `snapshot_functions_late` | A snapshot had version 44 of a library, and version 42 of a key that was always written first. | The functions were read after the cut. | From feature level 8 on, an instant counts only if the functions are the same before and after it. |
| `restore_stops_at_moved_function` | `restore` loaded no key if a library had been renamed since. | Its functions' names were taken, which counted as a misfit. | The cluster's library is kept, and the summary says so. |

**The cost.** A snapshot tries again while the functions change, and fails if they never stand still. In an independent test with loads back to back, snapshots took from 2.6 s to over 130 s, and 1 s with gaps of 20 ms. A change that is undone between the two readings goes unseen.

**The tests** are `a_snapshot_outlives_its_only_seed_and_is_restored_beside_a_renamed_library` and `a_snapshots_functions_are_those_of_its_instant`.

**The third fix lost a function**, as another independent test found (`moved_function_vanishes`). If `f` had moved from library `a` to `b`, then `restore --replace` kept the cluster's `a`, replaced `b`, and so had no `f`.
It now replaces all libraries by one `FUNCTION RESTORE`. If another library has one of the names, it only adds. At first any refusal had that effect, which hid a lack of room (`replace_hides_refusal`). The mend of that then ignored `--skip-unsupported` (`skip_unsupported_restores_nothing`). `a_restore_fails_if_the_libraries_that_it_is_to_replace_have_no_room` covers both, and its last step fails if that flag is ignored. `a_function_that_has_moved_to_another_library_is_restored_with_its_own` shows it.

**With that flag and one library that had no room**, the others were not replaced either, and the summary counted one record too many (`restore_fallback`). The refusal of all was counted as a record, and each library was then only added.
Each is now replaced by itself, and one that is refused is tried again after any other has succeeded, so a function that has moved returns with its library. `the_libraries_that_fit_are_replaced_if_another_is_skipped` fails without that.
It is not atomic, and the functions of a skipped library are not restored, even one that the cluster had in a library that is replaced. Two libraries that have exchanged functions are both kept, and the summary says so.
