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

## The width

The replay does not depend on the width, since a master's log is on all disks at any. The table has the time until all is in memory, in one run each. The real runs had 61 nodes, a master of 1 GB and disks of 12 MB/s.
The others are [the full-size model](full-size.md) on a busy machine, where runs differ by a tenth. It draws evenly among the copysets, and *slow* makes 2% of the disks do 10 MB/s.

| rings | four of 400 lose data | ten of 1,000 | real | 400 nodes | 400, slow | 1,000 nodes | the repair of a disk of 216 GB, calculated |
|---|---|---|---|---|---|---|---|
| 1 | 0.015% | 0.07% | 1.76 s | 2.9 s | 3.6 s | 7.8 s | 9 minutes or more |
| 3 | 0.05% | 0.22% | | 2.8 s | | 7.6 s | 3 minutes or more |
| **12** | 0.18% | 0.86% | 1.74 s | 2.8 s | 3.4 s | 7.1 s | 45 s or more |
| 48 | 0.7% | 3.4% | | 2.7 s | | | 14 s or more |
| any three | 69% | 99.6% | 1.77 s | 3.0 s | 3.2 s | 7.8 s | 5 s or more |

We had expected to trade the odds against the replay. The real price is the repair, so we took the widest family that keeps ten of 1,000 under 1%.

## What a lost segment withholds

Without its key directory, a lost segment may hold any key that has no newer entry elsewhere. In the run on 100 nodes, the segments that 33 masters lost made a third of all keys unavailable.

| where else to keep the directory | verdict |
|---|---|
| in the digest | It would grow from 170 kB to 1% of the log. Not built. |
| in the log, as hidden entries | That takes memory, and the cleaner would have to follow them. Not built. |
| built by a fourth backup from the segment | A third more traffic. Not built. |
| **sent by a holder to a fourth node, its *keeper*** | Chosen. It adds 1% of bytes, and one small file for each segment. |

The keeper stores it as an ordinary copy under another id, so start-up, scrubbing and freeing needed no change. Inventories list it apart, so no proof of an end can see it. A new owner is then in a state that it knew already: it has the directory of a segment whose holders have died.
In a second run on 100 nodes, 44 masters lost segments, and 0.22% of the reads got `-UNAVAILABLE`, where 32% had. The lost segments held about 0.1% of the keys.
A segment has no keeper for the first moments after it is closed, below feature level 7, or in a cluster of [under five nodes](scars.md#keepers-in-every-cluster).

## Limits

- A loss is rarer, but larger: it takes all of one triple, which is a few segments of most masters. In the run above, 33 of 100 masters lost some.
- Working the triples out took 2 to 3 ms among 400 nodes in a development build, and 9 ms with two racks. So a master does it seconds after a change, and each at another time.
- The copy that a segment has left is freed at its backup's next inventory of that log, which among 1,000 nodes takes up to 13 minutes.
- The coordinator ignores the copysets when it repairs a dead log, which is soon retired.
- A master that can use no copyset, as with very lopsided zones, draws any three. `status` counts that in the odds.
- A master that gets a new log and keeps its replicas, as a woken one does, has its directories sent to keepers anew.
- Loading 24 nodes with segments of 64 KiB took 15.1 and 15.4 s with copysets and keepers, against 14.2 and 14.9 s with neither.
