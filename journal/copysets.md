# Keeping segments on a few triples of disks

**Summary.** Backups that are drawn anew for each segment soon use a quarter of all triples of 400 nodes, so four lost disks lost data 70% of the time. All masters now prefer the same 12 triples for each node, the *copysets*.
On 100 real nodes, 52,015 segments used 1,314 triples where they had used 43,515, and four lost disks lose data 3.1% of the time and not 71%. By calculation it is 0.18% for four of 400, and 0.86% for ten of 1,000.

## The family

Every master must find the same triples from its map, with no message, and a node that comes or goes must change few of them.

| option | verdict |
|---|---|
| Shuffle the nodes, and cut the list into threes. | Every node is in equally many triples, but one join shifts all of them. Not built. |
| The coordinator keeps a list, and mends it. | It is even and stable, but adds 12,000 triples to the map and the store, and needs a feature level. Not built. |
| Each triple is in if its hash is small. | Nothing changes at a join, but finding them takes 166 million hashes, and a dead node's triples have no successors. Not built. |
| **Rings in the order of a hash. Each node goes with the next two that share least with it.** | Chosen. A join or a death changes only the triples next to that node, each by one member, so one copy brings a segment home again. |

A master uses those that are spread as widely as can be together with itself. They need not contain the master, so its log is still on all disks. The width decides something else: how many disks share the repair of one, which is about four for each ring.

A copyset is the weakest of a master's preferences, after racks and after the speed of a disk. So nothing that is needed for safety or for a short wait depends on it, and it needs no feature level.

## With the jury

The spares become the next head's backups. So the second spare is drawn among the partners of the first, and the next head adds the node that completes them.
A swap keeps two backups and takes a spare, which is hardly ever a copyset. That head is left alone. Once it is closed, one copy moves, by the mechanism that spreads segments over racks, at 20 MB/s at most.

## Even disks

On a ring with three zones, a node is in more triples if a long stretch before it has none of its zone. The table has the replicas on the emptiest and the fullest of 400 disks, for the heads of six masters, as a share of the mean.

| choice | 20 racks | three zones of two racks |
|---|---|---|
| the less used of two nodes (180 replicas a disk) | 0.82 to 1.10 | 0.71 to 1.49 |
| **also counting the node that would complete the triple** (90 a disk) | 0.83 to 1.12 | 0.71 to 1.20 |

## Limits

- A loss is rarer, but larger: it takes all of one triple, which is a few segments of most masters. In the run above, 33 of 100 masters lost some.
- Working the triples out took 2 to 3 ms among 400 nodes in a development build, and 9 ms with two racks. So a master does it seconds after a change, and each at another time.
- The copy that a segment has left is freed at its backup's next inventory of that log, which among 1,000 nodes takes up to 13 minutes.
- The coordinator ignores the copysets when it repairs a dead log, which is soon retired.
- A master that can use no copyset, as with very lopsided zones, draws any three. `status` counts that in the odds.
