# On full disks, deleting every key freed nothing

**State:** fixed.

**Found by** independent tests of requests across slots and of storage, `delete_on_full_disks` and `full_disks_del_frees_nothing`.

**How it showed.** With writes refused, all keys were deleted, 500 in each `DEL`. `DBSIZE` was 0, but all 165 MiB were still held, and writes stayed refused even after a restart.

**The cause.** A trade or a job stages a removal as intents, which hold the old values. Only tidying drops those, and it was off on full disks, since it writes the version that counts once more.

**The fix.** The log sums up the sizes of both versions for each commit. On full disks it tidies those whose dead versions take at least an eighth as much as the living ones. That covers deletes, trims, overwrites and writes that were undone, of jobs and of trades.
The sums follow later writes, so a commit that is passed over is tidied once its living values have been deleted.

To tidy only tombstones would have left out trims. To tidy everything would have spent the last room on values that free nothing, such as those of a `DEL` that was aborted.

**That was not enough** for one `DEL` of all 16,800 keys (`STEP=100000`). Its intents used up the room for removals, so it was refused and undone each time. But they leave as much garbage as they take, so a trade or a job whose removals were allowed when it began now waits for the cleaner, for up to 30 s at a time.

**The cost.** Tidying and such a `DEL` use the room that is kept for removals, and other deletes can be refused until the cleaner has caught up.

**The tests** are `on_full_disks_a_staged_removal_frees_what_it_has_removed`, `a_removal_that_has_used_up_the_last_room_on_the_disks_waits_for_the_cleaner`, and for the other side of the rule `on_full_disks_no_value_is_written_again_if_that_frees_next_to_nothing`. The first script now ends with 2 of 163 MiB held.
