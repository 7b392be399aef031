# The proxy's batches hid pushes from blocked clients

**State:** fixed

**Found by** an independent test of the clients, with the script `batch_skips_waiters`. It needs no fault, and 0.4.0 has it too.

**How it showed.** Ten workers waited in `BRPOP`, and a producer pipelined `LPUSH` and `LTRIM 0 2` ten times. Six jobs were trimmed away while six workers stayed blocked. A pipelined `RPOP` took jobs ahead of them too.

**Cause.** The proxy sends one client's pipelined writes to a slot as one transaction, and the node serves waiters only after a transaction.

**Fix.** The node refuses a batch that goes on after naming a key that somebody waits for, and the proxy then sends its writes one by one. Proxies of 0.4.0 do that too.
The usual queue stays batched: further pushes at the end from which no waiter takes, `XADD` without trimming, and writes to other keys if no waiter moves its element. Those change nothing of what a waiter gets first.

**What remains.** A waiter that asks for several entries or elements can get more of one batch than the first, as if it had come a little later.

**Cost.** Other pipelines to a key with waiters, such as of `ZADD` or `XADD MAXLEN`, wait for the backups once for each write. That was not measured.

**Test.** `a_proxys_batch_is_refused_if_a_waiter_would_miss_what_happens_within_it`.

**Across slots**, a waiter missed an element that was trimmed at once, with or without a batch. That has [a fix of its own](trim-passes-waiter.md).
