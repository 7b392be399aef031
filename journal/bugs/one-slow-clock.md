# One clock that is a little slow shortens a lifetime

**State:** open. Release 0.4.0 does the same.

**Found by** an independent check of clients' records, where two keys had expired 271 and 488 ms early, and then by its script `one_clock_shortens_a_lock`.

**How it shows.** One clock of six was 1 s slow, and a client took a lock for 3 s at that node. The node crashed, or its clock was mended, and a second client got the lock after 2.0 s, in 3 of 3 runs each. After a hidden pause of 1.5 s and a correction of the clock, it took 1.5 s.

**Cause.** A node corrects its clock only by an error of over 2 s, and takes off no smaller step. A deadline is therefore written by one clock and judged by another. The simulator's check allows for that error, so no seed failed.

**Why it is not fixed.** We tried no fix. It was found too late to test a change of every node's time. Every node would have to follow the votes, whose own error can reach a second, so right clocks could become worse.

**Test.** `known_bug_one_clock_that_is_a_little_slow_shortens_a_lifetime` shows the crash. The same scene passes with right clocks.
