# A script's undeclared keys took quadratic time

**State:** fixed.

**Found by** an independent test of the clients, with `undeclared_keys_quadratic`, `bullmq_drain` and `bullmq_stalled`.

**How it showed.** With its default prefix, BullMQ could not empty a queue of 2,000 jobs. Its script ran for a minute with the queue locked, and then failed.

**The cause.** Each key that a trade lacked stopped its script, which then ran again from its start.

**The fix.** A script that has lacked keys in over 16 runs in a row becomes a job. Before each command, its thread [waits](../../crates/keyspace/src/supply.rs) until the home has borrowed that command's keys.
The result of a run that has waited is thrown away, and one more run has all the keys from its start. So what counts is made as before, and no rule has changed.

We thought of letting a run go on as if the key were absent, to gather many keys at once. But many scripts fail on a nil, and a key that is named by another's value would never be found.

**The cost.** Such a script takes a job's place while it waits, and still needs one round trip for each key.

**The test** is `a_script_with_many_undeclared_keys_is_not_run_again_for_each`.

**The fix caused a regression.** At first every run after the sixteenth was such a job, which begins by cloning all the copies. A script over 300 large hashes, each of which ends a run for its page, then took 10 s in place of 0.8 (`script_over_paged_hashes_hangs`, from an independent test).
A lacking page now begins the count anew. The test is `a_script_that_keeps_lacking_pages_does_not_take_a_job_for_each`.

**The second fix.** A command that lacked a page of a large collection still ended the run. The thread now waits for a page where the command looks it up, so nothing has to be undone or repeated, and lacking pages count like keys again.
A command that lacks over 64 still ends the run, since the next then gets a whole level of the tree at once. `--job-memory` bounds how many such collections a script can have.
The test is `a_script_does_not_run_again_for_each_large_collection_in_another_slot`, which was the expected failure. The test of the regression now expects one job in place of none. By reading, a key that is yet to be fetched in a recovery still ends a run.

**What prompted it.** An independent test of the first fix, `mixed_pages`, made each 20th of 2,500 undeclared keys a large hash. That script took 19 to 22 s, against 10 to 11 s at ef12d6f9. By reading, it started a job after 17 runs, which the next page ended.
