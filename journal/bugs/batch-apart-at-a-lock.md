# A producer's pipeline failed beside many consumers across slots

**State:** partly fixed.

**Found by** an independent test of the clients, `bulk_producer`. It needs no fault. Two earlier fixes caused it, and 0.4.0 does not have it.

**How it showed.** 600 consumers looped on `XREADGROUP BLOCK` of two streams in different slots. About 200 of a producer's 500 pipelined `XADD`s got `-UNAVAILABLE` after 38 s. With 0.4.0, all were confirmed in 1.2 s.

**The causes.** The consumers poll by trades, so the stream is nearly always locked.

- The proxy [took a batch apart](batched-lifetime-short.md) whenever a node wanted it on a link of its own, which a node also says at a lock. Each write then waited for the key anew, and all had one deadline.
- A transaction that is locked out eight times [becomes a job](job-starved-by-trades.md), which waits for all older trades. A short request gets its key as soon as any trade lets go.

**The fix.** A batch stays whole if its writes are quick, set no lifetime, and all name one key. And a node makes no job of a batch for being locked out, if it names only one key. It then waits as a single write does.
Such a batch may still become a job by its size, which shortens no lifetime. The node still refuses any batch that [would hide an element from a waiter](batch-skips-waiters.md).

**What we tried.** With only the proxy's part, all 500 were confirmed, but after 14 s, and a batch of nine took 2.8 s. That outlasted redis-py's default timeout. With both parts the 500 take 0.4 to 1.3 s.
In `crowd_collapses` with 2,000 waiters, 289 of the producer's `RPUSH`es had failed in the same way, and now none did. Half of the waiters still fail there.

**What remains.** Other batches are still taken apart at a lock. With several keys they would become such slow jobs, and with a lifetime they must become none. A node would have to refuse a batch only when it is about to become a job, and say so by an error of its own.

**The cost.** A key that expires while such a batch runs as a job counts as alive for all its writes, as in a transaction, and `XADD *` goes by the time of the job's start.

**The tests** are `plain_writes_to_a_locked_key_wait_for_it_together` and `a_proxys_batch_for_one_key_does_not_become_a_job_for_being_locked_out`, one for each part. The expected failure is `known_bug_other_pipelined_writes_wait_for_a_locked_key_one_by_one`.
