# A thread for replication

**Summary.** A node with four cores runs its backup half, and all its connections to peers, on a second thread. At a large game's
load that took reads from about 41 / 250 µs (p50 / p99) to 28 / 121, also in a container on a busy host. The aims were 24 / 98, and are missed.

## The problem

At one server's share of a large game's traffic, a read's median was twice a bare round trip and its p99 three times. Reads
queued behind socket calls, over half of which were for replication: three sends and three receipts for each of the master's
writes, and as many for the backup's.

## The division

[`protocol/halves.rs`](../crates/protocol/src/halves.rs) has the contract, and [`runtime/network.rs`](../crates/runtime/src/network.rs) the
threads. Each half is a state machine with a driver of its own. They share nothing but two queues, which cost no system call
while the receiver is awake.

| what must hold | why it does |
|---|---|
| A read is judged by a clock reading that is later than its arrival. | Clients' requests, the clock and the lease are all still on the serving thread. The other thread can only make an answer late. |
| A stuck serving thread is declared dead. | Only that thread renews the lease and answers pings. If the other is stuck, nothing leaves either. Tests stop each thread of a real node alone, and do the same in the simulator. |
| A backup knows of its own incarnation before any peer hears of it from this node. | The serving half's orders and messages share one queue. |
| A proven exit stays a proof. | The watcher waits for the process, which ends only with its last thread. A panic on either thread ends both. |
| Messages do not pile up. | The bulk lane is not read while the serving thread has one of its messages still to take. |
| A paused node does not find all its backups silent. | After a pause the serving thread waits until the other has looked at its sockets. |
| A thousand nodes fit one machine. | With `--replication-thread off`, which `local up` sets where there are under four cores a node, one thread runs both halves as before. |

Two in five of the simulator's seeds run the division. There the threads take turns independently, and either may be stalled alone.

The division is fixed at the start. Moving the backup half between threads as the load changes was not built: it needs a second
level of `epoll` on every node, also the crowded ones. Nor does the replication thread write the journal itself, although that
measured as fast as anything ([head-journal.md](head-journal.md)): a disk that hangs in one call would then get its node declared dead.

## What it gains

Four nodes, 87% full and cleaning, each with 18,750 requests a second at random times, a fifth of them writes of 500 B. A quiet virtual machine
of 32 AMD cores with one disk. Each figure is one window of 6 s, in µs; the windows of one column came from one cluster. *Before* is f36feef.

| | a bare echo server | before | now |
|---|---|---|---|
| reads, p50 | 17 | 40, 44, 39 | 28, 28 |
| their p99 | 61 | 243, 278, 250 | 121, 121 |
| their p99.9 | 121 | 688, 1,361, 1,155 | 188, 201 |
| each node confined to four cores, the others busy: p50 / p99 | | 95 / 327 | 28 / 112 |
| with a client on the core that takes the disk's interrupts: p50 | | 53, 45 | 35, 37 |
| their p99 | | 674, 650 | **849, 1,320** |
| writes, p50 (the slowest of three syncs took 411) | | 1,086, 1,114, 1,057 | 680, 705 |
| their p99 (759) | | 4,445, 4,732, 4,939 | 2,685, 2,671 |
| busy cores a node | 1 | 1.3 | 2.9 |

Valkey's reads took 64 / 169 / 1,221 on a like machine. The writes gain from [the journal's direct writes](head-journal.md). On a host that was short
of cores the reads were 42 / 165 against 58 / 320, and confined they were 41 / 2,500 against 187 / 2,880. With no writes at all, reads took 24 / 86.

Throughput did not change by more than the noise. In thousands a second, before and now: `GET`s on 50 connections 145, 145 and 178, 145; pipelined
`GET`s 1,230, 1,453 and 1,332, 1,142; pipelined `SET`s 475, 454 and 454, 475.

**One core is as it was**: reads take 230 to 260 µs at the median, and about 3 ms at p99.

**Recovery takes about as long.** One master was killed under load, with the thread on and off in turn. Times are in ms, as the median and the range.

| | on | off |
|---|---|---|
| 1 GB, 8 nodes on 32 cores that had other work, 6 runs each: every key answers | 99 (80 to 729) | 109 (76 to 181) |
| all is in memory | 1,835 (1,756 to 2,456) | 1,822 (1,748 to 1,885) |
| 500 MB, 5 nodes forced onto 8 quiet cores, 9 runs each: every key answers | 177 (122 to 248) | 162 (117 to 235) |
| all is in memory | 1,571 (1,537 to 2,041) | 1,570 (1,535 to 2,037) |

## Stalls that were not the server's

Some runs had a reads' p99 of 2 to 36 ms, with no fault. We first suspected the page faults of the cleaner, and then a lock. Timing every part of
every turn showed neither: in the window with 36 ms, the longest turn of any node was 2.5 ms, and the longest page fault 92 µs.

These machines send all of the disk's interrupts to their last core, and the load generator put one of its four threads there. That thread
shares its core with the completions of some 10,000 syncs a second, and latency counts from when a request was due. With the generator moved
by one core the stalls were gone, and they came back when it was moved back, within one cluster. Valkey and the echo server use no disk, so they never showed it.
An asynchronous write does more of its work on that core, which is why that row has got worse. Keep clients that wait awake off the core that
`/proc/interrupts` names for the disk.
