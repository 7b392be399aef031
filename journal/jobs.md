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

## In the simulator

A job's thread runs only while its node waits for it, for a counted number of checks, so seeds repeat. Three seeds in 25 tell a second story in which the serving thread's budget is 6,144 units in place of 4 Mi.
Nearly every transaction, script and command on a collection of the usual clients is then a job, under all faults, directly and through the proxies' core.
