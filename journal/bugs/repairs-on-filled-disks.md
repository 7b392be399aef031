# Repairs on filled disks stopped deletes, and used up the reserve

**State:** the first is fixed. The second is fixed for the loss of one node. Both came with [dead logs that take turns](../dead-logs-take-turns.md).

**Found by** an independent test of that fix, on disks that clients had filled to about 80%. No write was lost.

## A refused copy counted as a failure

**How it showed.** After one death, once the log had outlasted `repair-delay`, `DEL` got "needs backups on three other machines". The log stayed for 21 to over 85 s, where 5 are usual. That was so in 6 runs of 6, and in neither of 2 on 88878fe3.

**Cause.** A backup put a repair off with `CannotStore`, so the master shunned it, also for the takeover's copies and for heads. Heads then got two backups, and took no deletes. Every copy that found no room did the same.

**Fix.** From level 12 on the answer is `NoRoom`. The master passes over that backup only for copies of the same purpose and urgency. A segment that is down to one copy goes before one whose refusal would pause the queue.

**What we did not take.** The tester proposed an answer that only pauses the repairs. One full disk would then have held up repairs that others had room for.

**Tests.** `repairs_that_are_put_off_stop_neither_deletes_nor_the_copies_of_a_dead_log` and `a_master_whose_copies_are_refused_leaves_the_fullest_disk`. The mutant is `NoRoomIsAFailure`.

## Repairs took the room for the next dead log

**How it showed.** Among eight nodes, two were lost for good and a third then crashed. The disks stayed at 91%, and its log stayed until half of the keys were deleted. Among six, one lost node was enough.

**Cause.** The reserve was guarded only while a dead log was held. It was also too small for both the replicas of a lost disk and the next log, which has grown and lies on fewer disks.

| option | verdict |
|---|---|
| Always guard the reserve. | Alone, it leaves a filled cluster at two copies after any loss. |
| **That, and clients leave room for one lost disk too.** | Chosen. |
| Room for two lost disks, as in memory. | By calculation, clients could fill 57% of the disks among eight nodes, and half among six. That is the reserve which stopped writes after the loss of a zone. |

**Fix.** A third copy always leaves 1.25 times the disk's share of its largest log. Clients leave what makes that true after one loss, and `status` counts that this grows as nodes are lost. Where all disks are nearly full, copies go to the emptiest:
with random choice, the tester's case stuck on three full disks while three others had room.

**Tests.** `disks_that_clients_have_filled_have_room_for_a_lost_node_and_then_for_a_crash` and `repairs_leave_the_room_for_the_next_dead_log`, with the mutants `NoRoomForRepairs` and `RepairsTakeTheReserve`.

**Cost.** By calculation, clients can fill 63% of large disks among six nodes and not 77, and 72% among eight and not 82. Among 400 it makes no difference. After two losses on filled disks, third copies now wait: 140 of 514 segments in the tester's case, where all were repaired before.

**What is left.** A segment that is down to one copy is repaired at any price, and may take the reserve. So may a further loss, once the data no longer fits (`known_bug_a_dead_log_stays_once_several_lost_nodes_have_left_filled_disks_no_room`).
While a dead log is held, its replicas count as room for the repairs, so that a crash stops no write. Clients can take that room meanwhile, and third copies then wait.
