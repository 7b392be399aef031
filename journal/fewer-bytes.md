# Fewer bytes when a node returns

**Summary.** A node that was killed and came back within seconds made the cluster write up to nine times its data: three to repair
what it held for others, three for its recovery masters' copies, and three when its slots went home. The first two now wait up to
15 s for it. With seven real nodes, 70 MB on the victim and 3 s away, the cluster writes **3.28 times** its data, and all slots are home
within 5 s of its start (3a3f423, one run, no other traffic). The price is that some segments have two copies for 15 s longer.

## Repair
A segment that still has two copies waits `repair-delay` for its third backup. It is also in its master's memory, so it still survives
any two more failures. One that is down to one copy, or whose replica was found damaged, is repaired at once.

A backup that returns lists what it has, and checks each replica instead of fetching it. Those checks used to be ordered all at once. With
22,500 replicas that caused 6 to 17 false deaths, and writes waited 15 s. They now go through the repair queue, four at a time for each
master: no false death, and writes waited 50 ms at most (eada5cb).

## Copying
A dead log keeps its three replicas while it is a source, so the recovery masters' copies are not urgent. The coordinator tells each
recovery master to wait, two seconds at a time, while all of these hold ([`homecoming.rs`](../crates/coordinator/src/homecoming.rs)):
- rebalancing is on, and the slots would go home;
- they have a single source, none of whose segments is down to one copy;
- the recovery master has an eighth of its memory free, and is not leaving;
- the death is less than 15 s ago, or 60 s once the node is back.

The slots then go home as whole assignments, with both logs as sources. The node reads only the recovery master's memory, unless that
dies too. The recovery master frees its replayed buffers without ever having copied them.

**What it does not help.** A node of 60 GB cannot take its slots back within a minute, so most of them are copied twice as before.
The balancer also makes no other move while a recovery is put off.

**What the simulator found.** Moving one assignment for each heartbeat took 40 s for a recovery master with dozens of them. And two
returning nodes that each held slots of the other waited for each other until the delay ran out.

**Not built.** A returning node could adopt the segments of its own dead log, and write almost nothing. That needs a log that spans
incarnations.
