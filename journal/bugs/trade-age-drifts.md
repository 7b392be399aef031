# An abandoned write followed a newer request across slots that had waited long

**State:** fixed.

**Found by** seed 3736 of the simulator, at 0155b048. CI runs only the first 2,000.

**How it showed.** A client gave up a write to a slot that was being recovered, and sent a trade for the same key. Both waited for 1.2 s. The trade ran first, and then the old write.

**Cause.** A trade makes late only the writes that were given up before it was sent, and its home tells the other masters its age. The home's clock ran 1.6% fast, which the design allows, so the trade seemed 13 ms older than the close that had come before it.

**Fix.** All four durations that a trade takes from another clock now allow for drift, each in its safe direction, as leases and fences already did.

**Test.** `a_write_does_not_follow_a_newer_trade_that_has_waited_at_a_home_with_a_fast_clock` fails without the fix. The other three durations have no test of their own. An independent test on real processes had 4 of 280 values replaced before the fix, and 0 of 1,575 after.
At first a home allowed for drift in its own loans too, so a script ran again needlessly, and `a_collection_stays_whole_under_a_trade_that_outlasts_it` failed.

**Cost.** None that we could see. A request may be found late, and sent again, a little more often.
