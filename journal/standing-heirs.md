# Heirs that keep a living master's key directories warm

**Summary.** Each slot has a *standing heir*, which loads its part of every key directory while the master is alive, and keeps them in one
table. The table follows the cleaner without reloading, and takes 6.5 bytes an entry. After a death the heir needs only the recorded end and the head's directory,
so neither its messages nor the bytes that it loads grow with the log. A cold heir fills the same table. [jurors-first.md](jurors-first.md) has the coordinator's side.

## The problem

Among 400 nodes, loading the directories and the backlog behind them were 260 to 850 ms of a large master's freeze ([the run](where-the-time-goes.md)).
[cold-keys.md](cold-keys.md#not-built) had put this design aside, since a model said that it would spare at most 90 ms. That model was wrong by a factor of ten.
A prototype showed the gain, and the risk: it took 10.2 bytes an entry, and reloaded everything whenever the cleaner merged.

## The table

| option | bytes an entry | verdict |
|---|---|---|
| The directories, and about 16 tables that name segments, as before | 10.2, measured in the prototype | Too large. Its cells have positions in an order that every merge changes. |
| The directories, and two-byte cells that only name segments | 6.6 with long runs, and 11 with 256 KiB segments over 1,365 slots (computed) | A directory has a row for each slot, which outweighs short runs. |
| One sorted table | about 5 (computed) | Each new segment touches all of it, so it needs levels that are merged, and twice the memory meanwhile. |
| Open addressing | 6 at a load of one | It cannot stay near that load while it grows, nor grow in short turns. |
| **Short unsorted lists for each slot, split one at a time** | 6.5, measured under steady cleaning | Built ([`table.rs`](../crates/master/src/takeover/table.rs)). We ruled the others out by arithmetic. |

A cell has its segment's number, its block and 20 more bits. Merging appends it to a list of about 256, and a look-up scans one such list. A removed segment is only marked. When
one cell in 32 is dead, a sweep passes over all lists, and only then are those numbers used again. Merging and sweeping get about 50 µs of a turn.

- **A directory knows more than its cells say,** since the bucket is part of the hash. Without that, a slot of 4 million entries would have four false hits for each look-up. Each split of a list frees one bit
  of the fingerprint, and those bits hold a window around the bucket. In the unit test, 5,000 absent keys among 1.5 million met 119 false hits, against 73 in the directories.
- **A busy key would have a cell for every block,** all in one list. So only its last block of each segment has one, and the others are in a sorted list beside the segment.
- **A scar is made of a directory,** which the table cannot give back. The heir asks the segment's keeper again. Below five machines there is none, so the scar then covers all older keys, as any later owner's would.

A cold heir still searches the loose directories at first, and merges them once that pays. It now frees each that it has merged. The old tables, their signatures and their unmerging are gone.

## Briefs

At each new head, a master tells its heirs which segments have joined or left, and who holds them. A brief has a number, and a sum of the whole list. A heir that sees a gap or another sum asks for the list in pages of 512, and keeps the
directories that it still names. So the master keeps nothing for each heir, and repeats nothing but an empty brief, ever more seldom.

We had planned that a heir whose sum differs from the end's would read the digest from a holder. But the manifest comes a few milliseconds later, and the table serves it just as well. So that needed no code.
We also dropped the plan to keep the list of the head before: a brief leaves in the same turn as the head's opening, and nearly always shares its fate.

A heir whose share grows loads everything again, at 20 MB of whole directories a second. That is why wills are only amended.

## Memory

The tables count as used memory, so the cleaner makes room for them. A node drops its largest table when its own data, with what its replays will bring, comes within a segment and 4 MiB of its limit.
It loads that again once there is room for twice as much. So no write is refused for a table's sake.

## Measured

These are single runs of the referee's workloads on 32 quiet cores: 12 nodes, segments of 256 KiB, and a master that is paused. They are from **before** the start from the end was made cheap, as told below; the later tables are from after it. No answer was wrong. Times are ms.

| workload | segments | the ends were taken, after the verdict | taking one: median, longest | sample back | other keys' extra wait |
|---|---|---|---|---|---|
| `few-segments` | 737 | 7 to 8 | 0.9, 1.7 | 75 | 9 |
| `many-segments` | 7,318 | 33 to 62 | 22, 34 | 228 | 53 |
| the same, with 20 MB/s of overwrites | 7,533 | 21 to 24 | 8, 9 | 198 | 18 |

So `many-segments` missed its bar of 15 ms over `few-segments` by far, and taking the end explains only a part of that. The heirs could answer 64 to 79 ms after the verdict in that run, and 26 to 41 in the last, in which one of eight started from the manifest.
After the change, on a crowded machine, the quickest of six heirs took an end of 5,852 segments in 2.0 ms. The others were interrupted.

**`few-segments` again, at a6ebdd15,** three times on a quiet machine of 32 cores. Each run passed, and no answer was wrong. Times are ms.

| run | segments | log proven, heirs answering, after the verdict | sample back | the victim's longest wait | other keys' extra wait | restored |
|---|---|---|---|---|---|---|
| 1 | 753 | 4, 9 | 72 | 63 | 11 | 646 |
| 2 | 752 | 3, 7 | 67 | 56 | 18 | 569 |
| 3 | 751 | 4, 106 | 71 | 62 | 13 | 575 |

So it meets its bars of 100 ms for the sample and 25 for other keys, though in three runs and not five. We did not find out why the coordinator logged 106 ms in the third.
The host withheld 2, 8 and 44 s of processor time in the four minutes around each run, but the referee saw no steal during the traffic.

**`many-segments` again, at 9bd1f369,** three times on a quiet machine of 32 cores. **Each run failed a bar,** and no answer was wrong. The host withheld 0.9, 1.1 and 2.3 s of processor time. Times are ms.

| run | sample back | the victim's longest wait | other keys' extra wait | all back | restored |
|---|---|---|---|---|---|
| 1 | 126.2 | 137.1 | 31.6 | 329 | 2,786 |
| 2 | 107.3 | 91.0 | 28.1 | 235 | 2,321 |
| 3 | at most 100 (the figure was not kept) | 123.8 | 21.2 | 272 | 2,361 |

The sample is back sooner than the first table's 228, but it **misses** its bar of 100 ms in two runs of three. Those two also **miss** the bar of 15 over `few-segments` (67 to 72), which the third leaves open, and that of 25 for other keys.
The victim's longest wait misses its 100 in runs 1 and 3.

Nine earlier runs, of add62693 and a6ebdd15, were cut off at 100 s without a verdict; a run takes 136 to 153 s. In one with a kill for the pause, a master of 7,468 segments was logged as proven 13 ms after the verdict and answering after 37.
That run's answers were not checked, so the bar of 50 ms after a kill is **not shown**. `many-backups` was not run.

**`many-segments` again, at 570f7296,** with [short answers and a later manifest](jurors-first.md#short-answers-and-a-later-manifest), and other changes. No answer was wrong. The two runs on a quiet host **pass**, and are 15 to 20 ms over `few-segments`' earlier figures, where the bar is 15.

| withheld by the host | log proven, heirs answering, after the verdict | sample back | the victim's longest wait | all back | restored |
|---|---|---|---|---|---|
| 6.6% | 7, 21 | **127** | **235** | 485 | 3,449 |
| 2.0% | 7, 17 | 85 | 76 | 269 | 2,799 |
| 0.2% | 6, 17 | 87 | 77 | 225 | 2,165 |

**The cost.** One pair of runs had 120,000 requests a second on 12 nodes, half of them writes, with and without briefs. It took 113.8 and 114.6 s of processor time for a million requests. The reads' p99 was 4.9 and 4.8 ms, and the writes' 15.3 and 10.4.
The host withheld ten times as much time from the first run, so the writes' figure shows neither a cost nor its absence.

**The memory** is about 6.4 bytes an entry, and 75 for each segment. Real heirs with 125 and 63 entries of each segment took 7.0 and 7.6 bytes an entry, so the bar of 7 needs more than 125. Segments of 8 MiB give each heir about 900.

## What went wrong

- **The first start from the end still grew with the log.** It made a manifest of the heir's list, and gave that to the old code. That took 0.9 ms for 740 segments, but 8 ms for 7,500, and 22 to 34 in one run. We had guessed 3.
  It touched 4 MB of new memory in 15,000 allocations. The takeover's records are now flat, and are filled straight from the list.
- **Warmth slowed an overloaded cluster.** In the simulator, with 1 ms for each message, a burst took 2.7 s against 2.4, and the median of 36 runs' slowest reads was 146 ms against 120. A master whose writes take over 250 ms now
  briefs once in 0.8 s, and asks for no directory. Together with rarer empty briefs, that gave 2.4 s and 122 ms.
- **A table would have kept a wrong directory for ever,** although the backups' scrubbers mend theirs. We noticed when two mutants escaped, whose scenes damage directories. A heir now loads one of each ward's anew every 10 s, which at full size is all in 35 hours.
- **A warm read made backups put off their copies,** as a replay's read does. Only reads of a sealed log do that now.

## How it is checked

[The model](../testing/model/src/will.rs) lets the heir have any list and any directories, and the master go on after its end. It has 775,520 states, and a counterexample for each of seven flaws.
[The scripts](../testing/sim/tests/simulation/standing_heirs.rs) withhold the manifest and every directory but the head's, after cleaning, moves, a waking and an heir's death. They also lose briefs, copies and whole segments, and fill the memory.
Three mutants break the rule, and each is caught. Every random seed at level 10 has standing heirs.
