# A crash during a drain stops writes, with four machines up

**State:** open.

**Found by** an independent test of the operator's tools (`crash_during_drain`). Release 0.4.0 does it too.

**How it shows.** On five machines, one node is being drained and another crashes. Then 96 to 100 of 100 writes fail, until the drain is cancelled or the node returns. Reads go on.

**Cause.** A master never chooses a draining node as a backup, and the three others are too few.

**Why it is not fixed.** An operator may wipe a node as soon as it is reported drained, so a last resort there must also take that report back. We had no time to build and check that.

**Test.** `known_bug_a_draining_node_is_no_backup_even_if_writes_need_it`.
