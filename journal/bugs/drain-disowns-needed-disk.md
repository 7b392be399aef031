# `drain` said that a failed disk was not needed while it had the only copy of a segment

**State:** fixed.

**Who found it.** An independent test of the operator's tools, with `drain_disowns_needed_disk.py`. An earlier one had the cause, and the case of a node that is down, as leads.

**How it showed.** A master and two backups were dead, and the third backup's disk hung. `drain` of that node exited with 0, and `status` said that all segments had three copies. Replacing the disk, as the runbook says next, would have lost 575 keys.

**Cause.** Both went by the figures of living masters, and nobody reported on a dead log.

**Fix.** The coordinator now counts the copies of every dead log that is still needed, including those of nodes that have lent their slots, and the logs of which it has not found everything. `status` and the metrics add those in.
The drain of a node with a failed disk waits until no such log lacks anything, and says why. The drain of a node that is down is still recorded at once. But if a log stays in doubt for 10 s, the command fails and says to keep the disk.

**Cost.** An incomplete log holds up these drains even if it has nothing on their disks, since such a disk cannot say what it holds.

**Tests.** `a_failed_disk_is_needed_while_it_has_the_only_copy_of_a_dead_masters_segment` in the simulator, and `the_drain_of_a_dead_node_fails_if_a_recovery_may_need_its_disk` on real processes.
