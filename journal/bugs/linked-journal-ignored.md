# A journal that was a symbolic link was written, but never replayed

**State:** fixed.

**How it showed.** In `disk/linked_journal_ignored`, all acknowledged writes were missing after a power cut, with no error.

**Cause.** The listing of the data folder passed over links, while opening a file followed them.

**Fix.** The listing follows links too, and the folder that a link leads to is synced when its file is made. A link that leads nowhere is [a missing journal](lost-journal-believed.md).

**Test.** `a_link_is_listed_as_its_file_and_one_bad_entry_hides_no_other`.

**Cost.** None.

**Attacked.** On real file systems with power cuts: a chain of two relative links, a data folder that is a link, and a folder in which every file had been replaced by a link. No write was lost in two cuts each. When the links' targets had gone on all nodes, the keys were unavailable, and no answer was wrong.
