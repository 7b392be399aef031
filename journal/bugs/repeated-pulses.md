# Repeated or swapped datagrams counted as lost

**State:** fixed.

**Found by** an independent test of the core, `repeated_datagrams`.

**How it showed.** A relay repeated 3% of a node's datagrams, and lost none. The node was shunned and declared dead.

**The cause.** Any pulse whose number did not follow the last was a gap. An old one thus counted twice: once itself, and once for the next.

**The fix.** A link keeps the newest number. An older pulse is no gap, and takes the last gap back if it is the first that was missed there.

**The cost.** If a partner restarts within 10 s of its start, its loss is not measured for up to 10 s.

**The test** is `pulses_that_are_repeated_or_swapped_are_not_lost`.
