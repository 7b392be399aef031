# A thread for replication

**Summary.** Each node is both a master, which serves clients, and a backup, which stores other masters' writes on its
disk. With one thread for both roles, reads queued behind the socket calls of replication. A node with four cores now
runs its backup, and all its connections to other nodes, on a second thread. At 18,750 requests a second for each node,
that took reads from about 41 / 250 µs (p50 / p99) to 28 / 121 µs, also in a container on a busy host. The aims were 24
/ 98 µs, so they were missed. [Later changes](#later-figures) brought reads to about 1.4 and 1.5 times a bare round
trip's p50 and p99, where the aims are 1.4 and 1.6, unless the client shares a core with the disk's interrupts.

## The problem

At [the target load](workloads.md#the-target-deployment), a read's median was twice a bare round trip, and its p99 three
times. Over half of the socket calls that reads waited behind were for replication. A node makes three sends and three
receives for each write that it takes as a master, and as many again as a backup.

## The design

The *serving thread* has the clients and the master, and the *replication thread* has the backup and the peers.
[`protocol/halves.rs`](../crates/protocol/src/halves.rs) has the contract between these halves, and
[`runtime/network.rs`](../crates/runtime/src/network.rs) has the threads. Each half is a state machine with a driver of
its own. The halves share nothing but two queues, which cost no system call while the receiver is awake.

| what must hold | why it does |
|---|---|
| A read's lease is checked against a clock reading that is later than the read's arrival. | Clients' requests, the clock and the lease are all still on the serving thread. The other thread can only make an answer late. |
| A stuck serving thread is declared dead. | Only that thread renews the lease and answers pings. If the other thread is stuck, no message leaves the node either. Tests stop each thread of a real node alone, and do the same in the simulator. |
| A backup knows of its own incarnation (its identity since it last joined) before any peer hears of it from this node. | The serving half's orders and messages share one queue. |
| The [watcher](watcher.md)'s proof of an exit stays valid. | The watcher waits for the process, which ends only with its last thread. A panic on either thread ends both. |
| Messages do not pile up. | Connections for bulk data are not read while the serving thread has yet to take one of their messages. |
| A paused node does not find all its backups silent. | After a pause the serving thread waits until the other has looked at its sockets. |
| A thousand nodes fit one machine. | With `--replication-thread off`, which `local up` sets where there are under four cores a node, one thread runs both halves as before. |

Two in five of the simulator's seeds run with the two halves apart. There the threads take turns independently, and
either may be stalled alone.

We left out two things. A node does not move its backup between threads as the load changes, because that needs a second
level of `epoll` on every node, also on crowded computers. And the replication thread does not write the backup's
journal itself, although that measured as fast as any other way ([head-journal.md](head-journal.md)). A disk that hangs
in one call would then get its node declared dead.

## What it gains

Four nodes were 87% full and cleaning. Each got 18,750 requests a second at random times, a fifth of them writes of
500 B. They ran on a quiet virtual machine with 32 AMD cores and one disk. Each figure is one window of 6 s, in µs, and
the windows of one column came from one cluster. *Before* is f36feef.

| | a bare echo server | before | now |
|---|---|---|---|
| reads, p50 | 17 | 40, 44, 39 | 28, 28 |
| their p99 | 61 | 243, 278, 250 | 121, 121 |
| their p99.9 | 121 | 688, 1,361, 1,155 | 188, 201 |
| each node confined to four cores, the others busy: p50 / p99 | | 95 / 327 | 28 / 112 |
| with a client on the core that takes the disk's interrupts: p50 | | 53, 45 | 35, 37 |
| their p99 | | 674, 650 | **849, 1,320** |
| writes, p50 (the slowest of three syncs took 411) | | 1,086, 1,114, 1,057 | 680, 705 |
| their p99 (that of the syncs was 759) | | 4,445, 4,732, 4,939 | 2,685, 2,671 |
| busy cores a node | 1 | 1.3 | 2.9 |

Valkey's reads took 64 / 169 / 1,221 µs (p50 / p99 / p99.9) on a similar machine. The gain for writes comes from [the
journal's direct writes](head-journal.md#direct-writes). On a host that was short of cores, reads took 42 / 165 µs with
the thread against 58 / 320 without, and in nodes confined to four cores they took 41 / 2,500 against 187 / 2,880. With
no writes at all, reads took 24 / 86.

**Throughput did not change** by more than the noise. In thousands a second, `GET`s on 50 connections were 145, 145
before and 178, 145 after. Pipelined `GET`s were 1,230, 1,453 before and 1,332, 1,142 after, and pipelined `SET`s 475,
454 before and 454, 475 after.

**A node with one core is as it was.** Its reads take 230 to 260 µs at the median, and about 3 ms at p99.

**Recovery takes about as long.** When a master of 1 GB was killed under load, every key answered after a median of
99 ms with the thread and 109 ms without. [data/replication-thread.txt](data/replication-thread.txt) has those runs,
with their ranges.

## Stalls that were not the server's

Some runs without any fault had a reads' p99 of 2 to 36 ms. We first suspected the cleaner's page faults, and then a
lock. Timing every part of every turn of the event loop showed that it was neither. In the window with 36 ms, the
longest turn of any node was 2.5 ms, and the longest page fault 92 µs.

These machines send all of the disk's interrupts to their last core, and the load generator had put one of its four
threads there. That thread shared its core with the completions of some 10,000 syncs a second, and latency counts from
when a request was due. Within one cluster, the stalls went away when we moved the generator by one core, and came back
when we moved it back. Valkey and the echo server use no disk, so they never showed the effect. An asynchronous write
does more of its work on that core, which is why the bold row of the table has got worse. When you measure, keep
busy-polling clients off the core that `/proc/interrupts` names for the disk.

## Later figures

These are from 2d35e24, after [the changes for the slowest writes](slowest-writes.md) and to [the rule for
polling](busy-polling.md#the-rule). The load was the same, on a quiet machine with 32 Intel cores. Each column is one
window of 12 s, with an echo server, Valkey and bare syncs measured just before it. Misses are in bold.

| | aim | clients on free cores | one on the core of the disk's interrupts | the same again |
|---|---|---|---|---|
| reads, p50 / p99 in µs | | 17 / 63 | 20 / 141 | 21 / 176 |
| their p50, in the echo server's | 1.4 | **1.42** | 1.33 | 1.40 |
| their p99, in the echo server's | 1.6 | 1.47 | **2.94** | **4.09** |
| their p99, in Valkey's | 0.7 | 0.46 | 0.68 | **1.44** |
| their p99.9, in Valkey's | 1 | 0.35 | 0.23 | 0.38 |
| writes, p50 / p99 in µs | | 505 / 1,356 | 525 / 1,315 | 499 / 1,200 |
| their p50, in a sync's | 2 | 1.84 | **2.01** | 1.76 |
| their p99, in a sync's | 2.5 | 2.31 | 2.33 | 1.62 |
| the device's bytes, in the user's | 11 | **12.1** | **11.8** | **11.3** |

The four backups' disk interrupts one core for some 50,000 operations a second, which delays a client there and cannot
delay an echo server's client. With each node confined to four cores, reads took 15 / 65 and 17 / 66 µs, and with busy
loops on ten other cores 16 / 68 and 17 / 68.

A whole run of three such windows at be3bba2, with one client on the interrupts' core, missed five of the seven aims. Reads
took 23 / 185, 19 / 163 and 25 / 162 µs, which in the median is 2.3 and 4.4 times the echo server's p50 and p99, and 1.3
times Valkey's p99 and p99.9. One window had a p99.9 of 11 ms, which we cannot explain. Writes met both aims, at 1.8 syncs
each, and the device took 12.1 bytes for each of the user's. With the clients on free cores, a whole run missed three aims.
Reads then took 16 / 67, 20 / 74 and 19 / 75 µs, which is 1.9 and 2.0 times the echo server's, and 0.66 and 0.16 times
Valkey's. The device took 11.5 bytes.

**With one core a node** is four fifths busy at this load, mostly in socket calls. A trace of the scheduler showed that the
disk's threads seldom keep the serving thread off the core for over 300 µs, so we did not give them lower priorities.
The one long wait of our own was the scrubber's 3.6 ms, which is gone. The p99 has not clearly changed, and most of
its fall from 3 ms is the quieter machine. On a noisy one it ranged from 320 to 5,650 µs before, and 330 to 2,550 after.

| one core a node, µs | 92578b1 | 2d35e24 |
|---|---|---|
| reads, p50 | 67, 75, 85, 77 | 137, 123, 72, 75, 97, 116 |
| their p99 | 414, 615, 640, 2,005 | 1,057, 976, 547, 537, 851, 712 |
| their p99.9 | 1,177, 1,449, 3,311, 3,692 | 2,887, 1,622, 979, 1,177, 1,453, 1,206 |
| writes, p99 | 3,735, 3,809, 5,425, 7,161 | 4,897, 4,442, 2,798, 3,133, 3,807, 3,485 |
