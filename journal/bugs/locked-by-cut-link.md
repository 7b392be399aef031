# One cut link between two masters locked keys for as long as it lasted

**State:** partly fixed, from feature level 8 on.

**Found by** an independent test of requests across slots, `trades/locked_by_cut_link`.

**How it showed.** Two masters could reach every process but each other. 13 to 20 of 48 keys got `-UNAVAILABLE` 30 s after their last request, and so did `DBSIZE`. `status` showed nothing.

**The cause.** A trade's messages took only the direct link. A participant that had promised asked its home there for ever, and neither was declared dead, since all others reached both.

**The fix.** A master whose question has had no answer for 0.15 s probes the other. If the probe has none for as long, the trades' messages go through a random third node, and through another whenever they stay unanswered.
The receiver answers the same way. Each end goes on probing, and returns to the direct link when it gets an answer. Meanwhile `status` names both nodes. The code is in [`trade_routes.rs`](../../crates/node/src/trade_routes.rs).

**Why not the coordinator's detours.** We use [their message](cut-link-to-coordinator.md), but not their routes, for two reasons that we found by reading.
Those send each message both ways, and a participant answers a second copy of its last `Prepare` with `No`, which overtakes its vote. So every trade would fail where only one direction is cut.
They also carry every kind of message, so a master would keep a backup that it reaches only through a third node.

**The cost.** A probe every 0.15 to 0.3 s to a master that keeps a trade waiting. Trades between the two masters stop for about half a second when the link is cut, and then take one more hop.

**The test** is `trades_go_on_while_the_link_between_two_masters_is_cut`. It cuts either direction or both, and demands that every client gets on in each 2 s of the cut. The mutant `TradesTakeNoDetour` is the old code.

**What is left.** An independent test of the fix dropped only the large packets on the link. The small probes pass, so no detour is taken. No fix has been tried. A padded probe alone would not do, since any small answer ends the doubt before a probe is sent. `known_bug_trades_take_no_detour_round_a_link_that_loses_only_large_messages` shows it.
