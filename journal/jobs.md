# Long requests run as jobs

## The problem

A request was refused after about 30 ms of work. BullMQ could not requeue 800 stalled jobs, and a leaderboard of 100,000 could not be copied or trimmed. Requests just under the limit still held up every other key for 30 ms.
Redis runs such requests and stalls everybody. A node of ours cannot: it would lose its lease and be declared dead.

## How a job reads the log

Commands already ran on a `View`, which collects writes without applying them. So the question was only how a view on another thread gets its entries. A script names its keys as it runs, and BullMQ's touches several for each queued job, so a job may miss 100,000 times.
Only the last option was built. The figures for the others are estimates.

| option | a miss costs | why not |
|---|---|---|
| The job asks the serving thread, which answers in its next turn and reads ahead in trees. This was the first design. | two wake-ups, 20 µs or more, and on a busy node a whole turn | Nothing can be read ahead for a script. 100,000 misses would take 2 s on an idle node, and a minute on a busy one. |
| The same, with a scan of the slot lent in advance. | nothing in a small slot | It does not help in a slot of 1.5 GB, and copies of unreserved keys go stale. |
| A coroutine on the serving thread, in slices. | nothing | Sorting five million members cannot yield, and would stop the node for a second. |
| **The serving thread lends the whole log between its turns.** | an uncontended lock and a copy | The serving thread waits if a job's thread is preempted within one look-up. |

`Lendable` puts the log on a shelf at the end of each poll, and any later use takes it back, so no other code of the node changed. A saturated node would take it back before a job's thread had woken. So after jobs have waited for 450 µs in all, it leaves them the log for 150 µs.
The threads are not given a low priority, as the first design had it, because one that was starved while it held the log would stop the node. They take turns on one core instead.

## Other decisions

- **The request itself commits.** When its thread has finished, the request runs again, with the result in place of its commands. The lease, `ONCE`, `WATCH`, late writes, messages and blocked clients therefore have no second implementation. Receipts are never reserved, which matters because a proxy's clients share them.
- **Reservations are exclusive, even among jobs that only read.** With shared ones, overlapping readers of a leaderboard would starve its writers, and each writer that broke them would waste all their work. Jobs share one core anyway.
- **Age decides every conflict,** between jobs and also between a job and a short write. So a write waits only for the jobs that began before it.
- **Sources are not released early.** The first design let a leaderboard take scores during its union, at the price of making readers of the destination wait. That is not built, so writers of a source wait for the whole job.
- **A job that is refused as late is kept for 250 ms.** Its stamp has always expired by its end. On a node that has forgotten 131,072 writes since, each new run would be late again.
- **Memory is counted by the allocator,** for each thread. Accounting in every command would have missed some vector. It did miss one kind: `LCS` of two strings of 1 MB asked for 4 TB at once, which the search for expensive requests found as an abort. Such allocations are now announced first.
- **A crowd shares the memory by doubling back.** A job that finds no room is stopped, and runs again once four times what it had can be set aside.
- **`KEYS` is no job,** since it covers all slots. It walks 500 entries a turn and follows the writes made meanwhile.
- **A shared connection says so with a new command.** `CLIENT NO-HOLD ON` could not mean it, because proxies of 0.2.0 send that and cannot move a request to another connection. Their jobs run in place.
  Such a proxy takes 5 s of silence for a lost link, so a script of about 10 s got `-INDOUBT` from it after 30 s, and had no effect.
- **A reply that is too long for a receipt is saved in parts,** with the job's writes, and deleted when it is acknowledged. The bound of 64 parts is there because a duplicate is answered in one turn.

## What a review found in the first version

That was `257f55c2`, and `390b4422` mends all three.

- A late job was taken over by its client's name and number alone. Numbers count for each slot, so a request for another slot got its reply.
- A job waited to commit behind a client that had hung up, whose write waited for the job's key. The job now gives up its keys, and runs again afterwards.
- A job was ended when its client seemed to have given up, which also hit a loader that had only ended its input. Now that needs somebody to be waiting for it.

## Measurements

These are of release builds, with four nodes on one machine, disks limited to 100 MB/s, and a client in Python that talks straight to the master. Valkey 9.1 ran alone, without persistence or replicas.

### Requests of 1 to 30 ms

Milliseconds on an idle machine of 32 cores. Each is the median of three runs of 41 requests.

| request | 0.2.0 | with jobs | Valkey |
|---|---|---|---|
| `MGET` of 1,000 | 0.48 | 0.46 | 0.60 |
| of 2,000, a job | 0.75 | 2.0 | 0.71 |
| of 10,000, a job | 2.5 | 9.9 | 3.0 |
| `ZRANGE` of 1,000 with scores | 0.27 | 0.36 | 0.26 |
| of 10,000, a job | 1.5 | 3.7 | 1.4 |
| of 80,000, a job | 15 | 29 | 24 |
| a script of 500 `SET`s | 1.2 | 1.2 | 1.0 |
| of 2,000, a job | 3.1 | 5.5 | 3.9 |
| of 15,000, a job | 25 | 39 | 29 |

So a request that has become a job takes 1.5 to 4 times as long as it did. It loses its first run, starts a thread, and copies what it reads into fresh memory. Which of those matters most was not measured.
Pipelined `GET`s made 897,000 to 1,075,000 a second, against 870,000 to 975,000, and `SET`s 643,000 to 808,000, against 499,000 to 793,000. The `ZRANGE` of 1,000 ranged from 0.30 to 0.37, against 0.26 to 0.30, so it may have lost a little.

### Long requests

Seconds, on eleven cores of a machine that compilers were also using. The board has a million members. The saturated node also had eight clients pipelining `GET`s as fast as they could.

| request | two runs | saturated | Valkey | five million | Valkey |
|---|---|---|---|---|---|
| a script of 100,000 `GET`s | 0.23, 0.28 | 0.75 | 0.26 | | |
| of 100,000 `INCR`s | 0.81, 0.62 | 1.4 | 0.26 | | |
| of 500,000 `ZSCORE`s | 2.6, 1.7 | 5.5 | 1.6 | 2.3 | 1.5 |
| of 10 million multiplications | 0.38, 0.39 | 0.37 | 0.12 | | |
| a transaction of 100,000 `SET`s | 0.53, 0.33 | 0.60 | 0.27 | | |
| `KEYS` of 100,000 | 0.05, 0.04 | 0.19 | 0.02 | | |
| `ZRANGE` of all | 0.38, 0.28 | 0.91 | 0.34 | 1.6 | 1.6 |
| `COPY` | 1.2, 1.0 | 2.6 | 0.63 | 6.5 | 2.7 |
| `ZUNIONSTORE` of two | 2.4, 2.1 | 3.2 | 3.8 | 12.5 | 19.9 |
| removing the lowest 10,000 | 0.15, 0.10 | 0.30 | 0.004 | 0.14 | 0.006 |
| removing half | 0.61, 0.58 | 0.94 | 0.19 | 3.4 | 0.98 |

The aim was twice Valkey's time, plus the disks'. Reads and unions meet it. The script of `INCR`s does not, and the disks' share of the removals was not measured.
Pure Lua misses it by far: on the idle machine, 100 million rounds took 3.3 s against 0.63 s. Doing arithmetic in place on the stack, and giving values a wider tag, each changed that by no more than the noise, so neither was kept.

Meanwhile one client read and one wrote other keys of the same slot, about 2,000 times a second each. These are their 99th percentiles in milliseconds, over the runs on the idle machine. At Valkey they waited for the whole request.

| during | reads | writes |
|---|---|---|
| nothing | 0.36 to 0.40 | 0.61 to 0.74 |
| a script of 3.3 s | 0.26 to 0.63 | 0.44 to 1.3 |
| 500,000 `ZSCORE`s | 0.51 to 0.53 | 0.67 to 0.77 |
| 100,000 `GET`s | 0.63 to 3.1 | 1.3 to 3.6 |
| 100,000 `INCR`s | 1.5 to 2.0 | 2.3 to 4.2 |
| the transaction | 3.0 to 3.2 | 4.6 to 5.7 |

Writes stay within about 5 ms more, as intended. Reads stay within 1 ms more while a job only computes and reads, but not while 100,000 keys are queued and committed.
With five million members, on the shared machine, the 99th percentile of reads was 0.5 to 3.5 ms, against 2.2 ms without a job. The longest wait was 27 ms, and no node was declared dead.

### As users meet it

All of this went through the proxy, on nodes with the default 256 MiB.

- **BullMQ** requeued 20,000 stalled jobs in 4.1 s (Valkey 4.5 s), removed 20,000 finished ones in 0.42 s (0.26 s), and drained 40,000 in 0.65 s (0.54 s).
- **A crowd:** of 40 scripts at once, 36 allocated 200 MB each and were all answered, and four wanted 900 MB and were refused. The node's peak was 469 MB, and afterwards it had 28 MB.
- **Faults:** three clients ran a script of 16,000 writes, two checked it with one of 16,000 reads, and eight incremented one of its keys. The master was killed, stopped or paused ten times. All 157 scripts and 242,666 increments counted once, and none of 110 checks saw a part of one.

## In the simulator

A job's thread runs only while its node waits for it, for a counted number of checks, so seeds repeat. Three seeds in 25 tell a second story in which the serving thread's budget is 6,144 units in place of 4 Mi.
Nearly every transaction, script and command on a collection of the usual clients is then a job, under all faults, directly and through the proxies' core. A sweep of 600 such seeds found nothing.

## A pipeline of long reads

The proxy repeated every read behind one that had been told to go alone, so a pipeline of them took quadratic time. Of 500 reads of 15 ms, 390 ran into the proxy's timeout, and the pipeline took 76 s. Each such read now stays alone.
