# A budget of cores

**Summary.** A thread used to poll only while some cores looked idle. But polling is what fills them, so under a steady load all threads slept for 200 ms, polled for 200 ms, and so on.
Now a node's budget of cores decides which threads it has, and a busy thread polls unless it measures that others keep taking its core.
At the customer's load, a stock client's median read fell from 164–197 µs to 118–126. **Every aim is still missed, and a node takes one core more.** No thread was deleted: each that we could test earned its place.
**The costs are not settled:** several came out worse, in runs that compared a slower kind of build with a release.

## The table

Four nodes share 28 of 32 cores of an otherwise idle virtual machine, 87% full and cleaning. Each gets 18,750 requests a second at random times, a fifth of them writes of 500 bytes. A cell has three alternate runs, in µs.
*After* is 40dbbc68 with [a trial's switches](data/budget-of-cores/trial.patch), built incrementally and without link-time optimisation. The others are release builds.

| | first version, d79f931 | before, 88878fe3 | after | Valkey | the floor | aim |
|---|---|---|---|---|---|---|
| a read's median | 94 | 197, 168, 164 | **126, 122, 118** | 62, 63, 62 | 59, 63, 56 | 64 |
| its p99 | 2,433 | 2,437, 1,072, 1,075 | **688, 1,083, 501** | 159, 156, 150 | 149, 178, 150 | 260 |
| a write's median | 2,646 | 1,945, 1,296, 1,262 | 1,220, 1,210, 1,142 | | | |
| the same, in syncs of 441, 397 and 372 | 7.1 | 4.4, 3.3, 3.4 | 2.8, 3.0, 3.1 | | 1.5 | 2 |
| a write's p99 | 11,474 | 10,288, 3,457, 3,403 | 4,420, 3,699, 3,146 | | | |
| cores for a server | 0.9 | 4.8, 4.9, 4.9 | **5.9, 5.9, 6.2** | 0.4 | 2.0 | 3 |
| seconds that the host withheld | 0 | 7.3, 1.5, 1.1 | 0.8, 0.2, 0.3 | 0 | 0 | |

The first run of 88878fe3 should be discounted. The first version ran once. Its reads rested on a clock and asked nobody, so they are not the same work. The floor only asks three others and echoes. Valkey's third run had a sixth of the keys.

## The rule

**The budget** is `--cores`, or else all that the process may use. `local up` divides the machine. Four cores give a replication thread, and six an answering thread. From five on, a second port thread comes at 40% and not 60%.
A burst starts no more port threads than have a core, or four. A lasting load may still take up to twelve, since a lone hot node would otherwise leave the machine idle. Nothing polls on a single core or under a quota, as before.

**Load.** A thread starts to poll when its waits average under 250 µs, and stops at 750. With one threshold, chance alone switched it near that load.

**Neighbours.** A polling thread yields between its looks, and a busy program then keeps the core for milliseconds. So the thread times its yields. An absence of length *g* costs the events in it *g*²/2, and polling saves each event one waking.
When the first outweighs the second by eight long turns, the thread rests for 250 ms, and twice as long after each failed trial, up to 30 s. Other pollers give the core back within microseconds, so they never set that off.
Beside a steady neighbour a trial remains, for under 0.2% of the time. We saw no way to learn that a core is free again without one.

| option | why not |
|---|---|
| No test at all | Beside busy programs, a write's p99 had risen from 2–3 ms to 7–16. |
| Idle time, with hysteresis | All nodes of a machine see the same idle cores, and take them together. |
| A fixed rest of 200 ms | An earlier trial did not cure that p99. Trials then take several percent of the time. |
| A higher limit on runnable threads | It counts the whole computer's, which says nothing in a container. |

## What each thread earns

These are runs of 2 s with a sixth of the keys, on one cluster for each series. Cells have the medians of reads and of writes, and the cores for a server. The first series ran on a slower host.

| | first series | second | third |
|---|---|---|---|
| all poll, two port threads or as staffed | 128; 1,670; 5.6 | 117; 1,136; 6.0 | 132; 1,185; 5.7 |
| one port thread | 156 and 152; 1,293 and 1,104; 4.8 | 160; 1,103; 4.8 | |
| none | 511; 1,412; 3.8 | | |
| the serving thread sleeps | | 136; 1,257; 5.3 | 151; 1,460; 5.5 |
| the disk's worker sleeps | | 123; 1,494; 5.1 | |
| both sleep | 128; 1,423; 4.6 | 134; 1,502; 4.8 | 140; 1,565; 4.9 |
| one port thread, and only it and the answering thread poll | 188; 1,796; 3.3 | | |
| one port thread, and one for all else | 459; 2,065; 2.2 | | |

The last row had one round of questions at a time. **Our one run without the answering thread met a starved host,** so that thread stays untested by itself. The replication thread would have to take on 45,000 questions a second, and is 64% busy when it sleeps between events.

With one port thread, none of these moved the median from 152–156: a core of its own for each poller (159), pauses between looks (172), one round at a time (163), hearing answers before reading requests (163), and one call for a write and its sync (155, and 1,200 for writes).

## What stands in the way

- **Three cores.** With only two threads polling, a node still takes 3.3, and its reads and writes are half as slow again. The aims for time and for cores exclude each other in this design.
- **The median.** With no writes at all and one port thread, it was 102. In a profile on a busy machine, three quarters of a port thread's time was in the kernel, and no function of ours had over 3%. We have no trace of four masters on a quiet host: one met a starved host, and our script lost the other.
- **The p99.** One of the four clients shares its core with the disk's interrupts, which Valkey's and the floor's clients never feel ([as before](replication-thread.md#stalls-that-were-not-the-servers)). In a trace on a busy machine, with the only client on that core, 93% of the slowest reads were late before they were sent. Without writes the p99 was 280. That is a lead, and no proof.
- **Writes.** In that trace, the batch before, the write and the sync took 973 of 1,543 µs, and the hand-offs between our threads and nodes about 210. Four backups share one disk here, and each write waits for the slowest of three.

## What it costs

These are single runs on the quiet machine. **They compare the trial's build with a release,** which we had taken to matter little. With two cores a node both poll alike, so that row probably shows the build's own handicap.

| | 88878fe3 | after |
|---|---|---|
| beside 16 busy loops: a read's median and p99; a write's | 1,591, 9,156; 5,008, 24,534 | 722, 5,024; 3,330, 16,125, and then 498, 9,868; 2,926, 17,601 |
| four nodes with default settings on 12 cores | 743, 5,414; 2,279, 7,595 | 327, 4,175; **2,740, 11,279** |
| four cores for each node | 264, 1,004; 1,995, 5,538 | **452, 1,298; 2,636, 6,734** |
| two cores for each, at half the load | 343, 1,026; 1,134, 2,270 | **831, 1,627; 1,993, 4,657** |
| thousands a second: pipelined `GET`s; `SET`s; unpipelined `GET`s | 4,363; 158; 358 | **3,226**; 140; 338 |
| a read through the proxy, with one master loaded: median, p99 | 99, 248 | **128, 362 and 128, 312** |
| the same with two threads, on two cores and not four | | 131, 444 and 115, 370 |
| pipelined `GET`s through the proxy | 1,665 | **511** |
| 24 nodes that lose three machines: all keys back, ms; all in memory; processor seconds for a million requests | 175; 1,200; 377 | **229; 1,521; 556** |

Two changes followed, **and neither has been timed.** The proxy had yielded between any two of its tasks, and now does so once in 100 µs of waiting. And `local up` turns polling off for more than eight nodes with under two cores each, since the 24 had evidently all polled.
We did not find the cause of the proxy's 511. On a busy machine, equal builds before and after made 284 and 218 against 262 and 255. The proxy keeps its four threads, since two would halve what it can carry.

An idle node took 2.4 and 2.3% of a core before, and 2.4 and 2.5% after, with equal builds. TLS, large values and a single core were not timed.

## What went wrong

Two of our three visits to the idle machine met a starved host. In the first, even Valkey's median was 11 ms. Nodes with five pollers then fell up to 0.7 s behind. A rest may not help there, since only time lost in a yield counts.
We guessed that the serving thread's polling could go, and that pollers suffered from sharing cores with the kernel's workers. The figures above bore out neither.
