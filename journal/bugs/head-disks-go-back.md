# Disks that went back a moment passed for whole

**State:** fixed.

**How it showed.** `disk/head_disks_go_back` and the audit's `disks-go-back`. An acknowledged `SET` gave way to the old value, with no error.

**The cause.** Three restarted backups were believed by default, although disks that have gone back look just like disks after an earlier power cut.

**The fix.** `confirm-disks` has a new default, `auto`, under which such keys wait for an operator unless one backup proves its replica whole. A process that stops cleanly marks its heads' files. A running one keeps each head's confirmed length and checksum in a note in `/dev/shm`, which is written before the confirmation leaves, and removed before a close is confirmed. The note is used only if that file system is in memory, the file is private and unlocked, and the boot id is the same. `on` keeps its old meaning, and always asks.

**The tests.** `by_default_disks_that_go_back_a_moment_are_not_believed`, `a_second_restart_does_not_make_an_old_disk_whole`, `a_head_that_was_closed_has_no_note` and `a_kill_of_everything_needs_no_confirmation`. The mutants `SkipConfirmation`, `AnyFinalHeadIsWhole` and `NoteOutlivesClose` each lose a write. Half of the random seeds use the new default, and half have notes.

**The cost.** A power cut of all machines now lasts until a person acts. So does a crash of all nodes that left no notes, such as those of release `8b5a952`. Each confirmation of a head costs one more write of 64 bytes to memory. Watermarks and inventories have a new field, which releases up to `8b5a952` skip.

**What else was tried.** The existing mark `is_final` cannot serve as the proof, because a restarted backup sets it on an old disk too. A mapped file would save the system call, but would kill the node when `/dev/shm` is full.

**Attacked.** By reading, no note or mark proved a wrong end after a close in flight, a failed sync, a replay or loss of the journal, a reused spare file, a namesake or a copied folder. Each says only what the process that opened the head confirmed, and no later process confirms more.
In 1,000 simulated stories, any nodes were killed, stopped, cut off or lost power ten times over under load, and their disks went back by up to three rounds. Nobody confirmed anything, and no answer was wrong. Each of the three mutants fails some of the first 200 stories.
One fault was found by reading, and shown by a unit test alone. A process that does not read the notes, as after going back to release `8b5a952`, offers the unconfirmed records too, and an end may be recorded with them. After the next upgrade the old note cut the replica back for good, and that end could lose its holders.
A note now gives way to a longer final watermark (`a_note_takes_back_nothing_that_a_later_process_has_offered`).
