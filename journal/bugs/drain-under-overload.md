# A drain during an overload makes reads of the moving slots wait for seconds

**State:** open.

**How it showed.** In the simulator, with disks of 200 kB/s and a burst of large writes, a read of a key that nobody wrote took 7.9 s.

**Cause.** The old owner stops serving the slots at once, and hands nothing over until its writes to them are saved. Rebalancing is put off for that reason, but a drain is not.

**Why it is open.** Handing over each key by itself needs a new proof that only one owner answers ([the options](../moves-under-overload.md#the-options)). We did not try it.

**Test.** `known_bug_a_drain_during_an_overload_makes_reads_wait_for_seconds`.
