# One unreadable sector in its journal kept a node from ever starting

**State:** fixed.

**How it showed.** In `disk/bad_sector_no_start`, the node tried to read its journal for ever, and keys stayed unavailable for want of its answer.

**Cause.** Start-up began again after any failure. One file whose length could not be read failed the whole listing in the same way.

**Fix.** After eight tries the journal is read a page at a time, and what can be read is replayed. It then counts as [lost](lost-journal-believed.md), and is made anew. A file of unknown length is listed, and found damaged.

**Tests.** `a_backup_starts_although_a_sector_of_its_journal_cannot_be_read`, and `a_link_is_listed_as_its_file_and_one_bad_entry_hides_no_other`.

**Cost.** Such a start takes 6.4 s longer than others.

**Attacked.** Only by reading. Nothing was found.
