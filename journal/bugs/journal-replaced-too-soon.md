# A disk that filled up during start-up made the next process doubt sound heads

**State:** fixed.

**How it showed.** In [a wide seed](../seeds-after-the-fixes.md), one disk was wiped, another was full for a moment, and most nodes restarted. Three logs then had no provable end, and needed `accept-loss` although nothing was lost. It has no script on real processes.

**The cause.** Start-up marks each open head as complete, and then replaces the journal. It went on although the marks could not be written. If the new journal could not be written either, the next process found a damaged journal and heads that [seemed to need it](lost-journal-believed.md).

**The fix.** If a mark cannot be written, the old journal is kept.

**The test.** `a_journal_is_not_replaced_while_a_head_lacks_the_mark_that_it_is_complete` fails without the fix.

**The cost.** Such a process syncs each head by itself until it is restarted, as one does that cannot make its journal.

**Attacked,** with 25 pairs of start-ups in which watermarks, the journal, both, all files or none could not be written. The heads were believed after each (`heads_are_believed_after_any_two_start_ups_that_cannot_write_some_files`). Both tests fail without the fix.
[Simulated stories](lost-journal-believed.md) with three interrupted start-ups on full or failing disks gave no wrong answer. A failed sync of a watermark was checked only by reading.
