# Through the proxy, a pipelined EXPIRE counted from before the writes ahead of it

**State:** fixed.

**Found by** an independent test of the proxy, `batched_lifetime_short`.

**How it showed.** A pipeline had 2 s of `ZUNIONSTORE`s, and then `EXPIRE result 1`. All were confirmed, and the result was gone at once.

**The cause.** The proxy sends a client's pipelined writes to one slot as one transaction. It kept them together when the node said that they make a job, and all of a job sees the time of its start.

**The fix.** A batch that a node wants on a link of its own is taken apart. Shared links never start jobs, so no batch becomes one. If an earlier attempt is in doubt, the receipt is asked for first, as after an error.
That covers `SET ... PX`, `HEXPIRE` and `XADD *` too, and a key that should expire between two of the writes.

We did not give each command of a batch its own time. A job's thread has no clock in the simulator, and a hidden pause would have to be ruled out at each reading.

**The cost.** Up to 256 writes then wait for the backups one by one. The node gives the same answer if a batch meets a key that a job or a trade holds, so such a batch is taken apart too.
That [made producers fail](batch-apart-at-a-lock.md), so quick writes to one key that set no lifetime now stay together, and may become a job.

**The test** is `writes_that_would_make_a_job_together_go_one_by_one`.
