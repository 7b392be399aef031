# The rivals of a slow copy of a log's end could make it slower

**State:** fixed.

**How it showed.** `the_end_of_a_log_is_copied_soon_although_writers_fill_the_disks` failed for 1 of 120 seeds. The copy took 1.3 s, and the dead master's keys waited for it.

**Cause.** Each copy read from a holder that was drawn at random. When the first and both its rivals drew the same one, each got a third of that disk.

**Fix.** A copy reads from the sound holder that the fewest copies of that segment are reading from.

**Test.** `the_rival_of_a_slow_copy_of_an_end_reads_from_another_disk`. The 120 seeds pass.

**Cost.** None.
