# Moving slots

A node that joins, or returns from a crash, owns nothing, and upgrades and drains are more common than crashes. So
slots must move while they are in use, and survive the death of either side or of the coordinator on the way.

## A move is a recovery with a live source

The coordinator gives the slots a new tenure whose source is their master's log, just as it would if that master had
died (bdf8b01). The old master stops serving them and lends their entries from memory. The new one serves at once,
and the source is dropped when it has three copies of its own. If either dies, the map already says where the
entries are, and an ordinary recovery goes on from there. No second mechanism was built, such as copying first and
switching owners last.

Serving at once means that a request may find its key still on the way. The new owner asks for such keys out of turn.
To see whether that is worth its code, one slot of 200 MB was drained while it got 2,500 requests a second
(`bench operations --steps big-slot --size 200MB --segment-size 8MiB`). Waits in ms, two runs each:

| | p50 | p99 | longest |
|---|---|---|---|
| awaited keys out of turn (a4fdc90) | 4.4, 5.1 | 25, 32 | 54, 86 |
| every key in its turn (af7328c) | 3.9, 16 | 923, 3,955 | 1,270, 4,782 |

## Three faults of the planner

1. **It never came to rest.** In 3 of 1,500 simulator seeds, nodes that could not be evened out traded single slots
   for ever. Now a move must be a real step: an eighth of the tolerance at least, and less than the difference
   between the two nodes (4afc5c2).
2. **Hot slots spread slowly.** Rates take two windows to show a move, so the whole cluster made one such move every
   4 s. With 64 hot slots on one of 16 nodes, that took 62 s (bd2f0a0). Now only the nodes of a move wait, and a hot
   node gives to all the coolest at once: 11 to 15 s, of which 5 are the check that it stays so (7ed5fba).
3. **Tenures only ever multiplied.** Ranges were kept few, but each move and recovery cut tenures and nothing joined
   them, since entries carry their tenure (rule 12). We had counted only what clients see. Now the tenures that a log
   gets together stamp their entries alike, and fuse when their sources are dropped (7ed5fba). After the run below
   there are 252 to 294 tenures, not 736.

`status` was wrong too: it called moving slots "not served", and so failed during every rebalancing (a4fdc90).

## On real processes

`scatterback-bench operations --store etcd` loads 256 MB into 8 nodes, and takes the steps below under two loads of
2,500 requests a second. It checks one load's history for linearizability, and times the other's requests from when
they were due. All runs had their disks in memory, on 32 cores that were overloaded by other work, so the waits say
more about the machine than we would like. "Uneven" is the farthest that a node's memory is from the mean.

| | bd2f0a0 | 7ed5fba | a4fdc90 | b78a197 | a4fdc90, 2 GB, SQLite |
|---|---|---|---|---|---|
| load average at the end | 989 | 87 | 139 | 67 | 92 |
| 8 nodes to 16: seconds, uneven | 4.4, 3.9% | 5.0, 3.8% | 7.1, 2.3% | 4.1, 3.2% | 15, 3.9% |
| longest wait, ms | 216 | 140 | 75 | 81 | 169 |
| hot slots: busiest node ÷ mean | 8.2 to 1.31 | 6.3 to 1.22 | 10.1 to 1.22 | 9.7 to 1.09 | |
| longest wait, ms | 90 | 33 | 600 (sender 496 late) | 39 | |
| SIGTERM and restart of every process: longest wait, ms | 169 | 74 | 235 | 48 | 95 |
| drain: seconds until empty | 0.4 | 0.8 | 2.4 | 1.2 | 1.2 |
| 50 crashes: uneven after | 3.2% | 3.7% | 3.0% | 2.7% | |
| longest wait, ms | 711 | 358 | 327 | 288 | |
| ranges, tenures at the end | 206, 736 | 173, 252 | 203, 266 | 218, 294 | 175, 393 |

In every run the history was linearizable, no restart or drain started a recovery, and the disks ended with exactly
three files for each segment. On six to nine nodes, `local down` and Ctrl-C took 0.4 to 0.6 s.

Three later runs with SQLite (one at eb8b853, two at a240a67; load 100 to 110) ended within 2.3% of even, with 67 to 93 ranges.
The longest waits were 101 ms while growing, 35 with hot slots, 53 in the restarts, 20 in the drain and 295 in the crashes.
A wait of 6.4 s, seen once on a loaded machine, did not come again and is not explained.

## What is left

- Ranges kept multiplying: on 16 nodes there were 146, 206, 254, 283, 308 and 301 after each 50 crashes.
  [slot-ranges.md](slot-ranges.md) has what stopped that.
- Only slots with a 32nd of the mean node's requests, or more, move for their requests. A node that is hot through
  very many lukewarm slots stays so.
- A stopping node waits 32 s for a slot to be copied, and 2.4 s for anyone to take one. After that it exits, and
  the rest is recovered. Slots of a gigabyte or more may need a `drain` first.
- A client that does not retry can lose a connection to a stopping node, and so the outcome of a write. That
  happened to 1 of 52,000 writes in one rolling restart.
- Each build speaks one version of the peer protocol. A change of it cannot yet be rolled out one node at a time.
