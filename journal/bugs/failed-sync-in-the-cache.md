# A file whose sync had failed was useless until a restart, and then wrongly believed

**State:** fixed. Release 0.4.0 has it too.

**Found by** [an independent test](left-by-the-later-fixes.md) of another fix. The second half was found by reading why its workaround worked.

**How it showed.** All disks returned errors, and a master crashed. Its log was still unproven 70 s after they were mended, and `status` offered `accept-loss`. A restart of all nodes recovered everything.

**The cause.** After a failed sync, Linux marks the pages clean and keeps them. The backup therefore called the file damaged for good, although it could still read all of it.
The next process knew nothing of that. It read the file from the cache, synced it with success, and counted a copy that the disk lacked.

**The fix.** Such a file is written again at once, which makes its pages dirty, so any later sync tells the truth. The backup repeats both until they work, and then judges the file as it would at a start.
What it had confirmed of a head serves as that head's note, so one that has lost bytes cannot pass for the end. The same goes for a head that could not be read for a while.

To drop the pages from the cache would also be truthful, but would destroy the last copies in the case above.

**The cost.** While a disk fails, each such file is read and written again at every retry, outside the disk's rate limit.

**What is left.** A process that is killed between the failure and the writing, or while writes fail too, leaves the file as before. The scrubber finds it once the cache has dropped it.

**The tests** are `a_master_that_dies_while_all_syncs_fail_is_recovered_when_they_work` and `a_restart_does_not_make_a_file_count_that_a_failed_sync_has_left_off_the_disk`, with the mutant `LeaveFailedSync`.
