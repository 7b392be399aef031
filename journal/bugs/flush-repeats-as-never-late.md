# An abandoned `FLUSHALL` was repeated as never late

**State:** fixed from feature level 9 on. An independent test of 88878fe3 found it.

**How it showed.** In `abandoned_flush_repeats`, a proxy's packets take 0.3 s, and somebody writes any key during the flush. The client times out, closes, and has a `SET` confirmed. The flush deleted 5 of 5 such keys, and now none.

**The cause.** A flush that had left a key was repeated with a stamp that nothing makes late, so that it would end although writes went on. Only a reset of the link stopped it, and that travels behind it.

**The fix.** A repeat carries the time of the look, as any other does. That alone would never end under load, since each pass meets new keys. But a flush is complete once each key has been deleted or absent in some pass.
So the master remembers which keys all passes have left, counts only those, and keeps them for the next repeat as it does for any write that is late twice.

**The cost.** A flush under load can take more passes, and writers of a hot key wait for the next one, for at least 20 ms if none comes. A node of release 0.6.0 remembers nothing: see below.

**The tests** are `the_repeat_of_a_flush_leaves_what_is_written_after_its_client_has_closed` and `a_flush_over_a_slow_link_ends_although_old_and_new_keys_are_written_all_the_time`.

**An independent test of the fix** found two regressions, both with `flush_stays`.

- A flush said OK and left old data that was moved meanwhile: 40 of 40 times with `RENAME`, and 12 of 40 with `LMOVE`. A key that the last pass had not left counted as new, though it was filled from one that it had.
  Now a request with several keys, or a trade's share, that names a key which was left makes the next pass count every key that it leaves. Those are kept, so the pass after that ends the flush.
  Counting every key always would be simpler, but would never end while new keys are written. The test is `a_flush_deletes_what_is_moved_out_of_a_key_that_it_has_left`.
- With nodes of release 0.6.0, 3 of 8 flushes under writes took 30 s and ended with `-INDOUBT`. Below feature level 12, the fifth repeat is now never late, as the first was before. A master of today needs two.
  So the bug remains for that repeat, until the level is raised. The test is `a_flush_ends_at_a_master_of_release_0_6_whose_every_dated_pass_leaves_keys`.
