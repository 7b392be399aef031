# A node whose disk had filled up could not restart

**State:** fixed.

**How it showed.** In `disk/full_disk_no_start`, the node never joined, and so never learned which files it could free.

**Cause.** A write that had found no room in its head was in the journal all the same. Each start tried it again, failed, and began again.

**Fix.** After eight tries start-up goes on. The heads that needed the journal prove nothing, and the journal is kept untouched, so that a later start with room restores them.

**Test.** `a_backup_starts_on_a_full_disk_and_keeps_its_journal_until_there_is_room`.

**Cost.** Such a start takes 5.6 s longer than others. Until its next restart the node syncs each head by itself, which is slower, and its log says so.

**Attacked.** Only by reading. If even the renaming of a spare file cannot be done again, the spare is deleted, and no later start restores that head. The backup then has no replica of it, which proves nothing and is safe.
