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

**A crash in between.** A process that was killed between the failure and the writing, or while writes failed too, left the file as before. It may even die before it hears of the failure, so nothing that is written afterwards can help.
The driver now sets a file's sticky bit before each sync, and clears it after one that worked. The next process writes marked files again before it reads any, and calls them damaged for as long as that fails.

| option | against |
|---|---|
| write every file again at a start, or compare it with a direct read | a full node has tens of thousands |
| take a key directory behind the records as proof of a sync | a closed head gets its directory while its records are only in the journal, and a head that was closed short has a tail there |
| write again the files that changed last | a disk can fail for hours, and wall clocks step |
| a note in `/dev/shm` | a new pod loses its notes, and the page cache stays |
| **a mark on the inode** | Chosen. It lasts as long as the pages do. A file system without modes has no mark, and is as before. |

The journal's own syncs are not marked, so small writes pay nothing. On ext4 and a busy machine, the four calls took 20 to 27 µs beside a sync of 64 KiB that took 460 to 3,000 (the medians of three runs).
The test is `a_file_is_written_again_if_its_process_dies_as_its_sync_fails`, with the mutant `ForgetFailedSync`.

**The tests** are `a_master_that_dies_while_all_syncs_fail_is_recovered_when_they_work` and `a_restart_does_not_make_a_file_count_that_a_failed_sync_has_left_off_the_disk`, with the mutant `LeaveFailedSync`.
