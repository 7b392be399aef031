# A crash during start-up made a sound disk pass for a new one

**State:** fixed. Release 0.5.0 has the same code.

**How it showed.** In seed 2000000000059 of d8c49d38, all power failed twice within 0.2 s and two disks were wiped. A log then needed `accept-loss`, although two sound backups had its head.
One of the head's spares had joined as if its disk were new, and so could not show that it had no later head.

**The cause.** Start-up cut the journal down to nothing and filled it again. The power failed in between, and the next process found a short journal. A disk that has [lost its journal](lost-journal-believed.md) rightly vouches for nothing that came before.

**The fix.** A sound journal is emptied where it is. Each half first gets an empty record of a new pass, and after a sync the rest is blanked. The file is a sound journal after every step, also to release 0.5.0.

| other option | why not |
|---|---|
| Fill a second file, and rename it | It needs room on a disk that may be full, and can leave a stray file. |
| Blank the old file in one go | A blank first sector before sound records is just what proves damage. |

**The test.** `a_disk_does_not_pass_for_a_new_one_after_its_start_up_was_interrupted` kills the process or cuts the power at 100 moments of a start-up. It catches the mutant `TruncateJournal`, which is the old way.

**The cost.** One more sync at each start.
