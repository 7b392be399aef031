# Slots that had just come back were moved on in the midst of an overload

**State:** fixed.

**How it showed.** `an_overloaded_cluster_puts_off_rebalancing_and_reads_on` failed for 1 of 120 seeds. A restarted node got its slots back while a burst of writes was still being saved, and gave a sixth of them away 2 s later. Nothing was lost.

**Cause.** Only the two nodes of a move had to be free of overload. Their shares were still shifting with the burst, and the second copy went to the disks that other masters were waiting for.

**Fix.** A node that has got slots back keeps them until no master is overloaded, unless it is over half full or too busy.

**Tests.** `slots_that_have_just_come_back_are_not_moved_on_during_an_overload`, and the test above, which passes for 132 seeds.

**Cost.** Such a node can stay above its share for as long as any master is overloaded.

**Attacked,** by taking the fix out, which fails its test, and by reading. A leaver, a failback and a node whose replay lacks room are not held back. A node that must keep over half of its memory free for another's slot makes that room only after the overload.
