# Late answers passed for lost datagrams

**State:** fixed in 0.7.0.

**Found by** a benchmark of an unreleased tree, bbd2ed73, from which the fix is taken.

**How it showed.** In four runs of five, over 2,000 of a node's 15,000 reads a second went by its serving thread and over connections, for up to 25 s.

**The cause.** When a juror's answering thread stalled, its acknowledgements of appends overtook six answers. The master took those for losses, and barred datagrams.

**The fix.** The bar is lifted when the answers come after all. Waiting 50 ms before the bar worked too, but would send far more into a real limit on packets. We know of no **cost**.

**The test** is `datagrams_that_were_only_overtaken_are_used_again_at_once`.
