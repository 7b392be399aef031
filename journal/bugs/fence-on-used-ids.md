# A fence that came after the last change of the map kept a node from backing up living masters

**State:** fixed.

**How it showed.** Seed 91005526 at c794f5b1 ended with a replica that was never freed. Two nodes ignored four living logs from 4 s until the run ended at 24 s. Nothing was lost. By reading, a small cluster's writes could have hung.

**The cause** came with [the fence before a takeover](counter-reached-again.md), so no release has it. A standby with an old state fenced the next 1,000 ids of logs, while the active coordinator woke from a pause and gave some of them out.
Such a fence was lifted only when the map changed, and this one came after the last change.

**The fix.** A fresh ping from the active coordinator lifts it too, as it does a fence on a silent node.

**The test.** `a_ping_lifts_a_fence_on_ids_that_were_given_out_before_it_came` fails without the fix. The seed passes with it.

**The cost.** A node that holds such a fence makes one pass over the members at each ping.

**Attacked** at 4315e2bd, by reading only. We found no way to lift a fence that is still needed. A ping applies the same test to the same map as a change of the map already did.
A map that holds one of the fenced ids is newer than the standby's state, so the node's answer to the fence carries a higher counter, and the standby loads the store again. A takeover that follows a fence skips all of its ids, so no later map holds one. Each standby's range is lifted separately.
