# A drained node went back to work after a pause of two seconds

**State:** fixed.

**How it showed.** Five of ten nodes were drained, and were then cut off or paused for 2 s. They were declared dead, joined again, and took slots and replicas. Switching them off then made keys unavailable.

**The cause.** Each admission gave the node its full duty. The manual says that a restart ends a drain, but the coordinator could not tell a restart from a process that had wrongly been declared dead.

**The fix.** A process draws the nonce of its first request to join at random, and counts up for later ones. The map has the last nonce, so any coordinator sees that the same process is asking, and keeps its duty.
A drain is the only thing that an operator decides about a member. It was in the store already, and `scatterback drain` returns only once it sees it there.

**The options.**

| way to know the process | why not |
|---|---|
| The hash of its watcher's secret | A node may have no watcher, and the hash goes when the dead log is retired. |
| A new field in the request | It works as well, but `scatterback drain` could not see it in the map, and would take a false death for the drain's end. |
| No way: only `--cancel` ends a drain | Scripts that drain a node, replace its disk and start it again would leave it idle. |

**The test** is `a_drain_outlasts_false_deaths_and_ends_with_a_restart`.

**The cost.** A restart passes for the same process once in four billion times, and the node then stays drained. A node or a coordinator of release 0.1.0 still forgets the drain.
