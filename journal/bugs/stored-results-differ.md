# Stored results differed from the source's, and no new run mended them

**State:** fixed in 0.7.0.

**Found by** an independent test of 88878fe3, `moving/stored_results_differ`.

**How it showed.** After `SORT BY ... STORE` with tied weights, or `GEOSEARCHSTORE ... ANY`, the copy had other elements. `--switch` failed, also after a run with `--replace`.

**The cause.** A master passes these commands on as they are, which works only for a replica with the same code and the same order in memory.

**The fix.** The rule `the-source-chooses`. The command is applied, its result is *doubtful*, and so is each key that a later command names together with a doubtful one. They are read back and replaced. To imitate the source's `qsort` would have tied us to its C library.

**The cost.** One `DUMP` of each such result. Doubts are only in memory, so one that `follow` dies with stays until the next comparison, which each switch makes and `--promote` cannot.

**Tested by** `stored_results_have_the_sources_order_of_ties_and_so_has_what_is_made_of_them` and `a_key_that_differs_is_named_and_copied_anew_unless_it_may_be_someone_elses`.
