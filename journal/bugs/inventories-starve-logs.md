# Repeated inventories of one dead log kept other logs from being recovered

**State:** fixed in tests, but not confirmed on real processes.

**How it showed.** `restart_many_segments` failed once at `24f71d60`, on a very busy machine ([audit](../audit.md)). After a restart of everything, a sound log stayed unavailable for over 153 s with all its backups up.
The coordinator never slept, and grew by 3 MB/s. Nothing was lost.

**Cause.** A backup sends a log's whole inventory whenever it finds a damaged replica, and again every 0.8 s while it has one. In that run the backups found 5,314 damaged replicas in under two minutes, 4,450 of them in log 1.
The coordinator kept every inventory, and always took in the lowest log's first. Once they came faster than it could take them in, the first answers for higher logs never had a turn. The same load had two more effects:

- While any inventory of a log waited, the reports of that log's new owners were dropped, and its recovery had no ticks.
- Each inventory causes a new walk through its log's segments, and the walks of lower logs could use up the work of every turn.

**Fix.** A backup's first answer to a seal goes before all other inventories, and only such answers hold back reports, ticks and the start of further recoveries. Their number is limited. The other inventories take turns.
Of those that wait with the same log, backup and incarnation, only the sealed one with the highest stamp is kept. A walk that runs out of work goes first in the next turn.

No proof changes. An inventory is one whole message, and a replica map already kept only the sealed one with the highest stamp. Whatever the queue now drops or delays, the network could have dropped or delayed.
The time at which a lease ends is counted from when an inventory is taken in, so a delay only makes it later.

**Test.** `repeated_inventories_of_one_log_do_not_keep_another_from_being_proven`, `repeated_walks_of_one_log_do_not_keep_another_from_being_located` and `repeated_inventories_do_not_keep_the_reports_of_new_owners_out` fail without the fix. The second also fails with the new queue alone.
Two tests in `inventory_queue.rs` cover reordering, incarnations and unsealed inventories.

**The script has not passed with the fix.** It was run once more at its full size, at a load of about 200 on 32 cores, and failed: 4,096 slots were served after 160 s, and there were 86 takeovers.
Its loaders had stopped after 62,077 of 320,000 segments. The script means the coordinators to have two cores to themselves, but in their 767 stalls they ran for 34 ms and waited for a core for 191 ms on average.
So that run says nothing about the fix. With one coordinator and a tenth of the segments, which is too few to show the bug, the script behaved both with and without the fix. It should be run on a quiet machine.
A copy with a fifth of the segments, which damages half of the logs on purpose, did not show the bug either. Both builds served all eight sound logs, and the coordinator's peak memory was 101 MiB without the fix and 59 MiB with it.

**Cost.** News of a damaged replica waits until the first answers have been taken in. Backups still send as many inventories as before, so many damaged replicas can still keep a coordinator busy.

**Why the script's logs were damaged.** That is the script's fault. On a busy machine one of its batches is not saved within 10 s, so the node closes the connection, as [documented](../../docs/guarantees.md).
That loader then tries other nodes over connections that other threads are using, and they read each other's replies or time out. The script discards their errors.
We saw both steps in copies of the script that print errors: a connection closed after 10.1 s, and loaders that ended with a `-MOVED` for another loader's slot. The first run kept no such record.

**Attacked.** Not yet.
