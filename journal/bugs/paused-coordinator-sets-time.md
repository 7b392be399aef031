# After a hidden pause, a coordinator set some nodes' time forward, and keys expired early

**State:** fixed.

**How it showed.** In seed 2000091004672, which also fails at 5fccc5cf. The coordinator's clocks stood still for 3.1 s. Two nodes then ran 3.1 s ahead for a while, and a key expired early. A longer pause would have deleted keys as much earlier.

**The cause.** The coordinator keeps the cluster's time as an offset from its own monotonic clock, so the pause moved that offset once most nodes had been read again.
It then told every node the time of its last reading by the new offset, even if that reading was from before the pause.

**The fix.** When the offset moves, a node is told at once only if it goes by its own clock, and its last reading agrees with the new offset. Any other is asked again, and is told by that new reading.

**The test.** `a_coordinator_that_was_paused_unawares_sets_no_clock_forward` fails without the fix. The seed passes with it.

**The cost.** When most clocks are stepped, the other nodes learn of it one round trip later. No message has changed.
