# A snapshot could be outrun by the balancer, and crawled on busy cores

**State:** fixed for those two causes. It covers K88.

**Who found it.** An independent audit, in which three snapshots had not ended after two minutes. The rest came from reading.

**Cause.** Each job asked for 4,096 slots one after another, so answers of 30 to 60 ms added up to minutes. And each slot that the balancer moved had to be copied again, while the end needs all copies at once.

**Fix.** A job reads up to 16 slots at a time for as long as they take one request each. A snapshot of a nearly empty cluster of 0.4.0 went from 1.3 s to 0.6 s, in three runs each. We did not repeat the audit's overload, and no test asserts that speed.
A node that is being followed says so in its health, and rebalancing waits as it does for a scan. Drains, recoveries, the return of a restarted node's slots and the relief of a full node do not wait.

**What remains.** One thread follows all writes to a part's slots. If it cannot keep up, the command fails with an error and leaves no file. More parts divide that work, and [are now safe](torn-parts.md). We have not reproduced that failure.

**Cost.** No rebalancing while a snapshot is read, and for 3 s after.

**Test.** `rebalancing_waits_for_a_snapshot_too`, in the simulator.
