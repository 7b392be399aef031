# Stored results differed from the source's, and no new run mended them

**State:** fixed in 0.7.0.

**Found by** an independent test of 88878fe3, `moving/stored_results_differ`.

**How it showed.** After `SORT BY ... STORE` with tied weights, or `GEOSEARCHSTORE ... ANY`, the copy had other elements. `--switch` failed, also after a run with `--replace`.

**The cause.** A master passes these commands on as they are, which works only for a replica with the same code and the same order in memory.

**The fix.** The rule `the-source-chooses`. The command is applied, its result is *doubtful*, and so is each key that a later command names together with a doubtful one. They are read back and replaced. To imitate the source's `qsort` would have tied us to its C library.

**The cost.** One `DUMP` of each such result. A slot's position says whether it has doubts, but not which. So after a crash all its keys are read back, and `--promote`, which cannot do that, names it.

**Tested by** `stored_results_have_the_sources_order_of_ties_and_so_has_what_is_made_of_them`, `a_result_that_a_process_could_not_read_back_is_read_by_the_next_or_named_by_a_promotion` and `a_key_that_differs_is_named_and_copied_anew_unless_it_may_be_someone_elses`.
