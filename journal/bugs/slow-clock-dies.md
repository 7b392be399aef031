# Keys that were written by a slow clock vanished at their master's next crash

**State:** fixed.

**How it showed.** In `loss/slow_clock_dies`, a master's clock went back two hours. It acknowledged 1,000 keys with an hour to live, and all were gone on their next owner.

**The cause.** A deadline was the writer's own wall time plus the lifetime.

**The fix** and its cost are those of [the fast clock](fast-clock-joins.md): deadlines are set by the cluster's time, from feature level 4 on.

**The tests** are `a_clock_that_jumps_expires_nothing_and_sets_no_deadlines` and `a_node_that_starts_with_a_wrong_clock_serves_only_once_it_knows_the_time`, which try both directions.

**Attacked.** On real processes, with five ways to set an expiry. The clock was slow from the start, fell back a second at a time, fell back while no coordinator ran, or was slow on two nodes and the coordinator. After the crash every key had about an hour left.
A node that came back with a slow clock had the cluster's time after 1 s.
