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

**Attacked.** The fix held. We found an older bug beside it, [loss-of-answered-log](loss-of-answered-log.md), and a gap in its tests.

- By reading, no end is proven, no loss accepted and no source retired on knowledge that a slow network could not have left as stale before. Proofs never waited for the queue, and sources are dropped on their owners' word.
  First answers wait for nothing else, and their number is limited, so the other inventories get their turn. Until then, news of damage does not end a new owner's postponement of copying, which the dropped reports used to end by chance.
- The three tests fail with the fix taken out, and the second fails without the rotation of walks. All of the coordinator's unit tests still passed if no inventory counted as a first answer, or if any waiting inventory held back ticks.
  `only_first_answers_go_first_and_hold_back_reports_and_ticks` now fails for both, and also if ticks are never held back or an unsealed inventory counts as an answer.
- We ran the simulator with a coordinator that takes in one inventory and walks one segment in a turn, and that pauses between inventories. With a pause of 0.2 ms, seeds 0 to 999 passed. With 5 ms, seeds 1,000 to 1,999 passed.
  With 25 ms, 2 of seeds 2,000 to 2,499 missed the deadline for recovery, and 59 did without the fix. Those two, 2080 and 2253, were still proving one log after another when time ran out. No seed broke any other promise.
- Restarts are no slower. In `simulate full-size`, every key answered after 35.4 s with the fix and 35.5 s without it among 400 nodes, and after 13.1 s and 13.2 s among 100. Each is one seed on a busy machine.
  Both programs were built without link-time optimisation, so the times do not compare with [the recorded ones](../full-size.md). We did not run 1,000 nodes, nor the script.

**On a quiet machine,** at fcd18ff, `restart_many_segments` behaved at its full size of 320,160 segments. Its loaders finished, so it had no damaged logs, and that run does not test this fix.
