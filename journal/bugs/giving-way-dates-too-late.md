# The write of a client that had given way replaced a newer one

**State:** fixed.

**Found by** an independent test of [another fix](starved-proxy-refuses-loaders.md) (`abandoned_script`). It replaced 19 of 20 values. With no other writes before the script, 6d0e8037 loses the value too.

**How it showed.** While one master was out, a client sent a write to that master and then a script, and closed. A newer `SET` of the script's key was confirmed at another proxy 0.3 s later. After the outage, the key had the script's value.

**The cause.** A departed client that holds up all writes gives way after a second. Its remaining writes were then stamped with that moment, as if the client had still been there. So a master took everything from between the close and that moment for older.
The release of a script's undeclared keys already allowed for that.

**The fix.** The stamp is the client's last sign of life: its close, or the last reply that it has taken. That is judged anew for each write, and is never later than the moment of giving way. A Unix socket that is only half closed shows that its client is still there.

**What failed first.** A second independent test broke a39e6973 in three ways.

- It allowed 20 ms after the close, which is just when a client retries (`prompt_rewrite`).
- It missed the scripts that the proxy had already taken, which have a time of their own.
- It fixed the time once. A half-closed loader then lost 16,615 of 20,000 writes in a failover, although it took its replies (`given_way_drops`). It now loses 364.

**The test** is `a_client_that_has_given_way_replaces_no_write_from_between_its_close_and_that`. It failed without the fix, and on a39e6973 for the scripts that were already taken. Only the finder's script shows the 20 ms, and it now replaces 0 of 36. The simulator's proxies never give way, so this has no mutant.
Two independent tests of the last mend replaced none of 534 and of 680 confirmed writes. The second replaced 82 of 360 without the fix.

**The cost.** A master that has inherited any slot since the close refuses such a write, even for a slot that it always had. So a client that gives way during a failover loses writes that nobody has passed: some if it reads its replies, and most if it has really closed. Before, the later stamp mostly let them run.
So does a master that has been flushed since, even by that client (529 of 600 writes, in `own_flush_drops`), or has taken 131,072 writes. `known_bug_a_client_that_has_given_way_loses_its_writes_after_its_own_flush` shows that. An `MSET` across slots was also dropped for a write from up to 164 ms before it, after a wait of 12 s. We keep the fix, since a confirmed write outranks an unanswered one.
For failovers, the mend would be to keep that time for each slot. We did not try it, since it loosens a safety rule and no time was left for its test.
