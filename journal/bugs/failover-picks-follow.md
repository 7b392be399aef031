# A plain `FAILOVER` picked `follow`, and the source took no more writes

**State:** fixed in 0.7.0, where the source has a real replica.

**Found by** an independent test of 88878fe3, `moving/failover_picks_follow`.

**How it showed.** The master became a replica of port 0, and after 30 s no server took writes.

**The cause.** A master picks the first replica whose confirmed offset equals its own, and `follow` confirms ten times as often as a real one.

**The fix.** It confirms one byte less than it has saved. `WAIT` still counts it, since that adds a `GETACK` to the stream. To hold back only during a failover would come too late on an idle master.
A shutdown waits for the same equality, for 10 s. So when the stream falls silent, `follow` asks whether one is under way, and then confirms all.

**The cost.** The source shows a lag of one byte. A `FAILOVER` at a master with no real replica is not refused, as it would be without `follow`, and waits for its timeout or an `ABORT`. A replica cannot prevent that, and it has `known_bug_a_failover_without_a_real_replica_pauses_the_source`.

**Tested by** `a_failover_never_picks_the_tool_although_wait_counts_it_and_a_shutdown_does_not_wait_for_it`.
