# A budget of cores

**Summary.** A thread used to poll only while some cores looked idle. But polling is what fills them, so under a steady load all threads slept for 200 ms, polled for 200 ms, and so on.
Now a node's budget of cores decides which threads it has, and a busy thread polls unless it measures that others keep taking its core.
At the customer's load, a stock client's median read fell from 164–168 µs to 91–100, and its p99 from about 1,070 to 471–750. Those are release builds on different visits to the machine, and the gain includes other changes.
**Every aim is still missed, and a node takes one core more.** No thread was deleted: each that we could test earned its place.
**Pipelined `GET`s through the proxy are probably slower,** by 12 and 26% in two series, and we do not know why. At a node they were 8% slower in one series, and level in the other.
When 24 nodes lose three machines, the new build kept that test's limits in one run of three, and the old in two. [A trial's build](#what-misled-us) had shown far larger losses. Its slower writes with four nodes on 12 cores were not timed again.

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

Release builds of 88878fe3 and af6511ba ran by turns, the old one first, on an otherwise idle virtual machine of 32 cores. There were two series of three pairs, and a cell has its runs in order. Times are in µs unless a row says otherwise.
af6511ba also has the changes to witnesses, wills, the replay and merges, so **no row shows this change alone.**

### The customer's load

This is the load of [the table](#the-table), for 9 s, from the second series.

| | 88878fe3 (all discounted) | af6511ba |
|---|---|---|
| seconds that the host withheld | 8.0, 23.4, 12.5 | 0.1, 0.2, 0.4 |
| a read's median | 342, 555, 338 | 91, 99, 100 |
| its p99 | 3,010, 6,203, 5,364 | 471, 750, 550 |
| its p99.9 | 5,492, 14,392, 12,410 | 850, 2,829, 1,262 |
| a write's median | 1,617, 3,269, 2,381 | 933, 1,044, 1,040 |
| the same, in syncs | 4.2, 7.7, 6.7 | 2.4, 2.8, 2.4 |
| a write's p99 | 7,357, 11,071, 10,249 | 3,075, 3,221, 4,404 |
| cores for a server | 4.6, 4.6, 4.7 | **5.9, 5.9, 5.9** |

The host withheld time from each run of the old build and hardly any from the new, and we do not know why. So the fair comparison is with the old build's two quiet runs in the table above.

### The Rust client, the proxy and large values

These are the rest of the second series. The host withheld under a second from each benchmark of each run.

```sh
scatterback-bench traffic --nodes 4 --mix game --rate 30000 --keys 50000 --seconds 3
scatterback-bench sidecar speed --durability disk --seconds 1 --rounds 1
```

For large values, each of four nodes got 500 requests a second, a fifth of them writes. Then one proxy got 500 in all. That generator checks only the kind and length of an answer.

| | 88878fe3 | af6511ba |
|---|---|---|
| **`traffic`, from the Rust client;** none failed or was wrong | | |
| a read's median | 114, 110, 103 | 85, 100, 108 |
| its p99 | 473, 509, 413 | 302, 340, 432 |
| its p99.9 | 1,130, 1,249, 587 | 422, 461, **3,717** |
| a write's median | 956, 975, 868 | 805, 846, 911 |
| its p99 | 3,320, 3,775, 1,855 | 1,529, 1,653, 1,706 |
| the servers' processor time for a request | 624, 618, 626 | 634, 637, 637 |
| **`sidecar speed`, at a node** | | |
| a lone `GET`'s median | 100, 97, 89 | 80, 82, **108** |
| its p99 | 245, 252, 242 | 213, 207, 246 |
| a lone `SET`'s median | 746, 697, 709 | 476, 432, 564 |
| pipelined `GET`s, thousands a second | 4,153, 4,347, 4,277 | **3,917, 4,157, 3,766** |
| pipelined `SET`s | 281, 391, 282 | 421, 380, 349 |
| the same, with one slot for each connection | 389, 412, 383 | 450, 434, 419 |
| **`sidecar speed`, through the proxy** | | |
| a lone `GET`'s median | 128, 96, 109 | 96, 83, 110 |
| its p99 | 419, 477, 480 | 227, 213, 246 |
| a lone `SET`'s median | 1,100, 810, 845 | 522, 578, 743 |
| pipelined `GET`s, thousands a second | 1,652, 1,963, 1,666 | 1,687, **1,202, 1,464** |
| pipelined `SET`s | 161, 219, 213 | 226, 230, 209 |
| the same, with one slot for each connection | 428, 525, 439 | 531, 542, 453 |
| **Values of 100 kB, at the nodes** | | |
| a read's median | 507, 452, 536 | 502, 441, 503 |
| its p99 | 1,278, 1,698, 1,720 | 1,415, 1,678, 1,452 |
| a write's median | 2,475, 2,267, 2,779 | 2,247, 2,154, 2,403 |
| its p99 | 6,667, 6,521, 7,470 | 6,876, 6,659, 6,797 |
| pipelined `GET`s, thousands a second | 100, 115, 104 | 112, 109, 111 |
| **Values of 100 kB, through the proxy** | | |
| a read's median | 741, 679, 757 | 654, 611, 746 |
| its p99 | 1,780, 1,850, 1,935 | 1,874, 1,271, **2,759** |
| a write's median | 2,655, 2,505, 2,628 | 2,312, 2,126, 2,555 |
| its p99 | 16,793, 16,456, 17,406 | 5,410, 5,786, 8,447 |
| pipelined `GET`s, thousands a second | 6.4, 7.3, 6.2 | 7.0, 7.7, 7.0 |

### Floods, few cores and a crash

This is the first series. The cases of four nodes had a sixth of the keys, and 2 s each. The host withheld 3, 5 and 13 s from the old runs, and 6, 3 and 20 s from the new, so **discount the third of each cell.**

| | 88878fe3 | af6511ba |
|---|---|---|
| **One master is loaded** | | |
| a read through the proxy, median | 119, 87, 87 | 80, 82, 93 |
| its p99 | 283, 214, 227 | 201, 229, 216 |
| pipelined `GET`s through the proxy, thousands a second | 1,216, 1,791, 1,847 | 1,625, **1,036, 1,334** |
| pipelined `GET`s at a node | 3,639, 4,440, 4,448 | 4,632, 4,455, 4,407 |
| pipelined `SET`s at a node | 161, 155, 156 | **152, 149, 152** |
| cores for a server meanwhile | 0.4 to 0.6 | **1.4** |
| **Four cores for each node** | | |
| a read's median | 302, 230, 228 | 121, 158, 141 |
| its p99 | 1,153, 1,050, 1,123 | 538, **1,866**, 806 |
| a write's median | 2,910, 1,639, 1,917 | 963, 1,528, 1,483 |
| cores for a server | 3.2 | **3.6 to 3.7** |
| **Two cores for each, at half the load** | | |
| a read's median | 414, 330, 352 | 332, **459**, 364 |
| its p99 | 1,100, 1,008, 1,061 | 931, **1,274**, 1,056 |
| a write's median | 1,227, 1,066, 1,176 | 1,060, **1,384**, 1,133 |
| **24 nodes lose three machines;** no answer was wrong | | |
| all keys back, ms (the limit is 200) | 176, 194, 194 | **219**, 186, 196 |
| the longest stall, ms | 90, 57, 59 | 61, 44, **99** |
| all in memory, ms | 1,639, 1,209, 1,332 | 867, 893, 966 |
| processor seconds for a million requests | 381, 378, 375 | 317, 319, 315 |
| runs that kept every limit | 2 of 3 | **1 of 3** |

The old build failed once by an excess wait of 51.8 ms for other keys, where the limit is 50. The new one failed by its 219 ms, and by an excess of 58.2 ms in the discounted run.

Pipelined `GET`s through the proxy were slower in four of the six pairs, one of them discounted. The ranges overlap in both series, so the size of the loss is unsettled, and so is which change caused it. The proxy keeps its four threads, since two would halve what it can carry.

An idle node took 2.4 and 2.3% of a core before, and 2.4 and 2.5% after, with equal builds. TLS and a single core were not timed.

### What misled us

We first compared single runs of the trial's build with a release, and took the kind of build to matter little. The median read seemed to rise from 264 to 452 with four cores a node, from 343 to 831 with two, and from 99 to 128 through the proxy.
Pipelined `GET`s fell from 4,363 thousand a second to 3,226, and through the proxy from 1,665 to 511. The 24 nodes had all keys back in 229 ms and not 175, and took 556 processor seconds and not 377.

Two changes followed. The proxy had yielded between any two of its tasks, and now does so once in 100 µs of waiting. And `local up` turns polling off for more than eight nodes with under two cores each, since the 24 had evidently all polled.
af6511ba has both, so we cannot say how much they cured and how much was the build.

Two cases were timed only in that way. Beside 16 busy loops, a read's median fell from 1,591 to 722 and 498, and its p99 went from 9,156 to 5,024 and 9,868.
With four nodes at default settings on 12 cores, a read's median fell from 743 to 327, but **a write's rose from 2,279 to 2,740, and its p99 from 7,595 to 11,279.**

## What went wrong

Two of our first three visits to the idle machine met a starved host. In the first, even Valkey's median was 11 ms. Nodes with five pollers then fell up to 0.7 s behind. A rest may not help there, since only time lost in a yield counts.
We guessed that the serving thread's polling could go, and that pollers suffered from sharing cores with the kernel's workers. The figures above bore out neither.
