# Every user of the machine could read a snapshot

**State:** fixed.

**How it showed.** Under the usual umask, the folder had mode 755 and the files 644 (`security/snapshot_mode`).

**The cause.** They were made with the default modes.

**The fix.** A folder that the command makes has mode 700, and a part has mode 600.

**The test.** `a_partial_cut_or_damaged_snapshot_is_refused_before_anything_is_changed` checks the modes.

**The cost.** Whoever copies or loads a snapshot must be its owner. Machines that share a folder must write as one user, or the folder must be made beforehand.

**Attacked.** The mode was set only when a file was made, so an unfinished part that release `8b5a952` had left stayed readable when it was taken again. It is now set on that too, which the same test checks.
