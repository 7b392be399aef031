# The rivals of a slow copy of a log's end could make it slower

**State:** fixed.

**How it showed.** `the_end_of_a_log_is_copied_soon_although_writers_fill_the_disks` failed for 1 of 120 seeds. The copy took 1.3 s, and the dead master's keys waited for it.

**Cause.** Each copy read from a holder that was drawn at random. When the first and both its rivals drew the same one, each got a third of that disk.

**Fix.** A copy reads from the sound holder that the fewest copies of that segment are reading from.

**Test.** `the_rival_of_a_slow_copy_of_an_end_reads_from_another_disk`. The 120 seeds pass.

**Cost.** None.

**Attacked.** The test fails without the fix, and `the_end_of_a_log_is_copied_soon_although_writers_fill_the_disks` passed seeds 200 to 259. A script killed a master and a backup of its head, and then harmed the copies, in 30 seeds for each harm.
When one of the two holders never delivered, the manifest came within 230 ms, against 1,208 ms without the fix. When neither delivered for 500 ms, or one was killed as the copy was ordered, the times were the same with and without it. Nothing was found. Real processes were not tried.
