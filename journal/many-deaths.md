# From a verdict to the manifests: many deaths as one event

**Summary.** A recovery takes two writes to the store: one for the death, and one for the log's end and the new owners. That held only for a single death on a lucky day.
Each log's heirs were recorded when its digest came, and its end when that had been copied, so a zone took several writes in series, and as many maps to every node.
Now the recoveries that begin together are a *round*, which shares one write and one map. And the seal doubles as a roll call: a node that has not answered it inherits nothing.
Yet the workloads `rack`, `zone` and `thousand` still [**miss their limits**](#the-workloads-afterwards).

## What is in series

| step | cost |
|---|---|
| A standby takes over, if the active coordinator has died too. | a read of the store, a round trip, a write, and a round trip to witnesses |
| The death is recorded. | a write |
| The seals go out with the map, and the inventories come back. | a round trip |
| The digest is read. | a round trip and a read |
| The end is copied, if one of its backups has died too. | two round trips and three syncs, and one of each for every further chunk |
| The end and the heirs are recorded. | a write |
| The heirs get the map and the manifest, and tell their backups of the counter. | one and a half round trips |

A round ends when all its ends are found, and seven in eight of the nodes that are not in doubt have answered. It lasts at most 10 ms, or as long as the death's write took, up to 50 ms, since a straggler costs one more write.
All other writes wait for it, except further deaths.

These are simulated clusters of 27 nodes in three zones, under traffic, at d3938b0e. *One by one* is the mutant `RecoverOneByOne`. Each figure is the median and the worst of 12 seeds, and times are in ms.

| mean write to the store | fault | last death published | from then to the last manifest, one by one | in a round | writes in that time, one by one | in a round |
|---|---|---|---|---|---|---|
| 2 | a crash | 2.0; 3.6 | 3.8; 5.8 | 2.7; 3.4 | 2; 2 | 1; 1 |
| 2 | a zone | 56; 58 | 5.5; 6.4 | 3.6; 6.6 | 3; 3 | 1; 1 |
| 2 | a zone with the coordinator | 57; 60 | 6.0; 6.8 | 5.2; 6.8 | 3; 3 | 1; 1 |
| 20 | a crash | 18; 33 | 42; 64 | 21; 31 | 2; 2 | 1; 1 |
| 20 | a zone | 72; 97 | 47; 54 | 26; 36 | 2; 2 | 1; 1 |
| 20 | a zone with the coordinator | 120; 144 | 46; 73 | 26; 39 | 2; 2 | 1; 1 |

So a round saves about one write's time, even for a single crash. In the last row the deaths took two writes, which we have not looked into.

## Wrong guesses, and what we did not build

- **We expected the coordinator to be most of a zone's freeze.** In one run of the workload `zone` on release 0.1.0, keys were back after 1,185 ms. All 20 verdicts came within 26 ms, about 355 ms after the fault, and the heirs could answer 56 ms later.
  The other 700 ms passed after that, we suppose while the proxy asked dead nodes for the map.
- **We expected ends to be copied to dead nodes.** Their targets were already chosen among those that had answered the seal. Heirs were not, and now are, unless half of the candidates are silent or the others lack room.
- **Sealing before the death is recorded** would leave a single write. But a deposed coordinator could then end a healthy log, and one that died in between would leave a living log half sealed. That is too much for one write's time.
- **One seal for many logs.** The seals for a node already leave in one system call, with the map. At full size the answers' replicas are the work, and not their number.
- **A zone at full size** is not measured. Recoveries start 16,384 questions at a time, so 333 logs among 1,000 nodes would take about 20 rounds.
- **The copy of an end is not pipelined.** On a saturated machine, four of a zone's 20 ends took 300 to 500 ms to be recorded, and nine took 29 ms.

## Coordinators that cannot hear each other

A standby took over whenever it missed the active coordinator and some node answered it. Two that had lost only the link between them therefore took turns, at first every 250 ms and in the end every 8 s.
The five nodes that pulse to the coordinators now say in each beat whether they and the active one hear each other. While most do, a standby puts the silence down to its own link.

It still takes over after 16 s, since a pulse does not show that the coordinator's main thread works. We first chose 32 s, and an older test, in which such a standby must act within 20 s, failed.
So a link that stays broken costs a takeover every 16 s. Without pulses, coordinators take turns as before. [A detour](bugs/cut-link-to-coordinator.md#three-more-cuts) has since ended both.

## A thousand nodes on one machine

We first looked for work that a death causes for each node, and removed this. Only the counts are measured; none of these gains stood out from the noise by itself.

- Each node looked up the owner of every assignment in each new map. That was the largest single function in what a crash added to a profile of 300 nodes, apart from comparing strings.
- Seats of the clock panels were drawn by their place in a list, so one death could change most of them, each for a new connection. Now under 5% change.
- A node that asked for the map while an update was on its way got the whole map. It now gets the updates again.
- The manifests waited until the map had been sent to every node. The heirs now come first.
- The coordinator looked at all nodes for each one that was overdue, which took it a sixth of a core in an overload.

Then the workload `thousand` ran on an otherwise idle machine of 32 cores, and showed that the trouble lay elsewhere. No answer was wrong in any run.

| code | cores | verdicts or rejoins in the whole run | loaded | `MOVED` replies | requests a second, of 75,000 | all keys back, s |
|---|---|---|---|---|---|---|
| 5fd96c81 | 32 | 2,156 verdicts | yes | 4.9 million | 31,557 | 6.6 |
| the same, under a profiler | 32 | not counted | yes | not counted | 8,573 | 5.5 |
| the same | 16 | 685 verdicts | did not start | | | |
| with the first two changes below and a pulse, under a profiler | 32 | 1 rejoin | yes | 5.9 million | 23,866 | 15.5 |
| the same, with nodes at a niceness of 15 and no profiler | 32 | no rejoin | no: 41 disks counted as failed | | | |
| the same, at the usual niceness | 16 | 4 rejoins | yes | 5.6 million | 2,602 | 23.9 |

Three things fed the overload.

1. **A node's first answer never counted as slow.** So a coordinator had no patience just when all nodes are slowest, at the start and after each takeover.
2. **A standby had to earn its trust in the store** by hearing the active coordinator steadily. One that took over before that fenced every node that was still starting. It now keeps the trust that it had in the unformed cluster. We did not measure these two apart.
3. **A master whose renewals came too late for a lease redirected all its clients** to the first eight nodes of the map, which sent them straight back. It now holds their requests for eight times as long as its renewals take.
   With 300 nodes at three times their load on a busy machine, one run each gave 66,997 redirections before and 14,517 after, but no more throughput and no shorter freeze.

The pulse took 2.5 cores, so nodes that yield the processor send none. A niceness of 15 did not end the coordinators' takeovers, and was dropped.

## The workloads afterwards

These are single runs of f1da6353, which also has the pulse and the short lease, on an otherwise idle machine of 32 cores. No answer was wrong, and no healthy node lost its slots. Times are in ms, and bold ones are over the limit in parentheses.

| workload | from the recorded deaths to the last manifest | to the last heir that can answer | all keys back | longest wait of the failed keys | of other keys | the same before any fault |
|---|---|---|---|---|---|---|
| `rack`, with the active coordinator | 9 | 21 | **793** (400) | **546** (350) | **428** (250) | 113 |
| `zone` | 37 | 41 | **663** (600) | 477 (500) | **577** (300) | 111 |
| `thousand` | | | **6,488** and **11,177** (600) | 11,253 | **5,561** (200) | 5,561 |

In `rack`, the standby declared the deaths 2 ms after it had taken over. So in the first two, little of the wait is the coordinator's. All their requests go through one proxy, and the reads' p99 was 34 ms even outside the fault.
We guess that the proxy has too little time to spare for the burst that follows, and have not profiled it.

In `thousand`, redirections fell from 5.9 million to 15,658, and the cluster answered 69,527 requests a second of 75,000. But the machine is saturated before any fault, with 284 µs of the servers' processor time for each request.
Its starved coordinators took over from each other 25 times, since without pulses a standby cannot tell a slow one from a dead one. We did not run this code on 16 cores.
