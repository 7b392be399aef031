# A script's undeclared keys took quadratic time

**State:** partly fixed. It is open for the pages of many large collections.

**Found by** an independent test of the clients, with `undeclared_keys_quadratic`, `bullmq_drain` and `bullmq_stalled`.

**How it showed.** With its default prefix, BullMQ could not empty a queue of 2,000 jobs. Its script ran for a minute with the queue locked, and then failed.

**The cause.** Each key that a trade lacked stopped its script, which then ran again from its start.

**The fix.** After 16 runs, a script that still lacks keys becomes a job. Before each command, its thread [waits](../../crates/keyspace/src/supply.rs) until the home has borrowed that command's keys.
The result of a run that has waited is thrown away, and one more run has all the keys from its start. So what counts is made as before, and no rule has changed.

We thought of letting a run go on as if the key were absent, to gather many keys at once. But many scripts fail on a nil, and a key that is named by another's value would never be found.

**The cost.** Such a script takes a job's place while it waits, and still needs one round trip for each key.

**The test** is `a_script_with_many_undeclared_keys_is_not_run_again_for_each`.

**What is left,** by reading. A command that lacks a page of a large collection still ends the run, since it may have changed the collection in part. So does a key that is yet to be fetched in a recovery.
