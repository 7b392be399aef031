# Balancing and filling a cluster whose slots are large

**Summary.** Among 400 nodes of 60 GB a slot has 1.5 GB, and among 1,000 a node has only 16 or 17 of them. Several of the balancer's limits suited only the small slots of our tests.
Busy nodes are now relieved at any size, all pairs of nodes can move slots at once, and 1,000 nodes fill to 91% of their memory, of the 91.6% that whole slots allow.

## Limits that suited only tests

We read every constant of the coordinator, the master, the backup and the node.

| limit | what it did at full size | now |
|---|---|---|
| A move for the sake of requests had 32 MiB at most. | No slot ever moved for its requests. Eight busy slots of 40 MB stayed on one of six real nodes. | One slot may be larger. They were on six nodes after 25 s. |
| A move took at most half of the target's free memory. | At 87%, none of 1,000 nodes has two slots' room, so none could take a busy slot, or the last of its own. | Nearly all of it may go to one slot of the usual size. |
| A slot with a 16th of the mean node's requests never moved for the sake of memory. | Among 1,000 nodes that is an ordinary slot, so new nodes could stay empty. | It must also have twice the requests that its size explains. |
| The 16 fullest donors were asked first. | Hundreds with one slot too many could hide a busy one. | Busy and leaving ones go first. |
| The cluster made 16 moves at a time. | Doubling 400 nodes would take 2.2 hours. | Only each node is limited, to one. 160 can begin in a second. |

Only the first and the last were seen on real processes. The others were found by reading, and the second and third have unit tests.

Two limits remain. A node that returns takes uncopied slots from two heirs at a time, for 60 s, so at full size most are copied twice. And a backup lists one log's replicas every 0.8 s, so among 1,000 nodes a lost `Free` is mended after 13 minutes.

## How full

A slot has one owner. So if the survivors of a failure are *n*, some must hold ⌈16,384 ÷ *n*⌉ slots in the 95% of `memory` that data may use. Each node also kept room for one more slot, which is 6% of it among 1,000, although a dead node's slots need only 17 such places.
A node that has hardly more than that room now keeps none, while the others have enough. The table has the fill at which even growth is first refused, as a share of `memory`, from a unit test of the real limit.

| nodes | room is kept for | whole slots allow | before, calculated | now |
|---|---|---|---|---|
| 400 | two nodes | 92.6% | 92% | 92% |
| 1,000 | two nodes | 91.6% | 86% | 91% |
| 1,000 | a rack of 40 | 86.5% | 85% | 85% |
| 1,000 | a zone of 334 | 62.3% | 59% | 59% |

So finer units than slots would gain 3 to 6 points, and we did not build them. `status` now says how much more fits, once that is under a quarter.

A scale model of 26 real nodes with 16.4 slots each cannot show this gain. Its 25 survivors need 18 slots each, so no rule could fill it beyond 86.5% and keep room for one failure. Filled to 80% it refused nothing, and `status` foretold the limit at 85.5%.
Filled to 84% within ten seconds, it refused 0.1% of the writes, and at 85% on a busy machine 1.7%. Slots were moving meanwhile, and a moving slot takes room on two nodes, which is our guess at the cause.

## Doubling

Each old node had 41 slots of 1.5 MB and a disk of 10 MB/s, so the disks need 4.6 s for the new copies, and nearly as much again for the cleaning that follows. The time is until nine tenths had moved, under load.

| nodes before | with 16 moves at a time | now |
|---|---|---|
| 16 | 30 s, on five shared cores | 7 s on 32 cores, and 18 s on three busy ones |
| 64 | 62 and 75 s, on five shared cores | 69 s on about six busy ones |

All 64 new nodes now received at once. But that run took 330 s of processor time, for its segments of 64 KiB, so the processors set its pace and it says nothing about the disks.
At full size a slot moves at 92 MB/s, and the disks of a pair of nodes allow 67. So by calculation, doubling 400 nodes takes the 8 to 15 minutes that the disks need.
