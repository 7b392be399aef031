# On full disks, deleting every key freed nothing

**State:** fixed.

**Found by** independent tests of requests across slots and of storage, `delete_on_full_disks` and `full_disks_del_frees_nothing`.

**How it showed.** With writes refused, all keys were deleted, 500 in each `DEL`. `DBSIZE` was 0, but all 165 MiB were still held, and writes stayed refused even after a restart.

**The cause.** A trade or a job stages a removal as intents, which hold the old values. Only tidying drops those, and it was off on full disks, since it writes the version that counts once more.

**The fix.** The log sums up the sizes of both versions for each commit. On full disks it tidies those whose dead versions take at least an eighth as much as the living ones. That covers deletes, trims, overwrites and writes that were undone, of jobs and of trades.
The sums follow later writes, so a commit that is passed over is tidied once its living values have been deleted.

To tidy only tombstones would have left out trims. To tidy everything would have spent the last room on values that free nothing, such as those of a `DEL` that was aborted.

**The cost.** Tidying can now use the room that is kept for removals. A `DEL` across slots still writes the old values once before it frees them, so on full disks one of very many bytes can be refused where several smaller ones are not.

**The tests** are `on_full_disks_a_staged_removal_frees_what_it_has_removed`, and for the other side of the rule `on_full_disks_no_value_is_written_again_if_that_frees_next_to_nothing`. The first script now ends with 2 of 163 MiB held.
