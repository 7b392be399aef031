# Writing fewer bytes when a node returns

**Summary.** A node that was killed and came back within seconds made the cluster write up to nine times that node's
data. Every write has three replicas, and three things were written: the replicas that the node had held for others, its
own data at the masters that took over its slots, and that data again when the slots went back. The first two now wait
up to 15 s for the node to return. With seven real nodes, 70 MB on the killed node and 3 s of absence, the cluster
writes **3.28 times** its data, and all slots are back within 5 s of its start (3a3f423, one run, with no other
traffic). The price is that some segments have two replicas for 15 s longer.

## Repairs wait

A segment that still has two replicas waits `repair-delay` for its third backup to return. The segment is also in its
master's memory, so it still survives any two more failures. A segment that is down to one replica, or whose replica was
found damaged, is repaired at once.

A backup that returns lists what it has, and checks each replica instead of fetching it again. Masters used to order all
those checks at once. With 22,500 replicas, that got 6 to 17 healthy nodes declared dead, and writes waited 15 s. The
checks now go through the repair queue, four at a time for each master. Then no healthy node was declared dead, and
writes waited 50 ms at most (eada5cb).

## The copies of recovered data wait

A dead master's log keeps its three replicas until its *recovery masters*, which took over its slots, have made their
own copies. So those copies are not urgent. The coordinator tells each recovery master to wait, two seconds at a time,
while all of these hold ([`balance/failback.rs`](../crates/coordinator/src/balance/failback.rs)):

- Rebalancing is on, so that the slots would [go back to the node](slot-ranges.md).
- The slots depend on a single dead log, and none of its segments is down to one replica.
- The recovery master has an eighth of its memory free, and is not leaving the cluster.
- The death is less than 15 s ago, or less than 60 s ago once the node is back.

The slots then go back in the same groups in which they were assigned, with both the dead log and the recovery master's
log as sources of their data. The returning node reads only the recovery master's memory, unless that master dies too.
The recovery master frees its replayed buffers without ever having copied them.

## What the simulator found

- Moving one group of slots in each heartbeat took 40 s for a recovery master that had dozens of them.
- Two returning nodes that each held slots of the other waited for each other until the delay ran out.

## What is left

A node of 60 GB cannot take its slots back within a minute, so most of them are copied twice, as before. The balancer
also makes no other move while such copies are put off.

A returning node could adopt the segments of its own dead log, and write almost nothing. We did not build that, because
it needs a log that outlives the declared death of its master.
