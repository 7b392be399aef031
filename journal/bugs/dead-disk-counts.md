# A disk that had died or hung under a running node went on counting as a copy

**State:** fixed. What this page leaves open needs a process from before release 0.1.0, which is [now refused](../old-releases.md).

**How it showed.** In `disk/dead_disk_counts`, two disks died 25 s apart, and `status` said that all segments had three copies. Two crashes then made keys unavailable.
In `ops/dead_disk_looks_healthy`, the node stayed `ok` and ready. The audit's `dead-disks` shows the same.

**Cause.** Nothing ever concluded that a disk had failed. The scrubber condemned one file at a time, which takes 30 hours at full size, and never gave up a read that hung.

**Fix.** A backup probes its disk after any error, and when it has synced nothing for 2.4 s (`disk_watch.rs`). The disk has failed after four failed probes in a row, one that takes 5 s, or another job that takes 30 s.
The coordinator puts that into the map. Masters, and the coordinator for dead logs, then stop counting its replicas and choose it for nothing. Four good probes in a row undo the verdict, and each
replica is checked before it counts again. The node does not exit, and goes on granting leases. A master that has no sound disk left keeps its head, and is not declared dead for being cut off.
`status`, `/ready`, `node_disk_failed` and the alert `DiskFailed` show the failure, and `drain` does not wait for such a disk to delete its files.

**Tests.** The simulator's `failed_disks.rs`, its story "with disks that fail for good", the mutant `DisksNeverFail`, and the unit tests in `disk_watch.rs`.

**Cost.** An idle backup syncs a tiny file every 2.4 s, and has one more thread. The map has a new field.
A disk that stalls for over 5 s has its replicas copied, although it may return. When all disks stall for that long, they are found one after another, so even an idle master changes its head
several times, and may serve no reads until they return.

**Before the feature level is raised.** At first the field was set only at level 4. It is now set whenever the coordinator and all live nodes support that level, and [a rollback takes it off](../../docs/compatibility.md#feature-levels).
The tests are in the simulator's `upgrades.rs`, and `a_failed_disk_counts_again_under_a_coordinator_of_8b5a952`. On four real nodes at level 3, a hung disk was marked, and writes resumed when it returned under a coordinator of `8b5a952`.
A node of `be3a1d5` would not drop the mark under such a coordinator, so below level 4 none is set beside one.
Beside a process of `8b5a952` the bug remains (`known_bug_beside_a_process_of_8b5a952_a_hung_disk_counts_as_a_copy`). Its backups report no failure, its coordinators pass none on, and its masters heed none.
The new masters beside an old one could heed the mark, but an old node drops it from the maps that it passes on, and `drain` would take the disk for empty while old masters still count it.

**Attacked.** In the simulator, with and without replication threads: errors on all disks at once, disks that hang and return one after another, a master that dies while all disks hang, two disks that fail again and again,
and a disk that fails with no coordinator up. These held, and are now in `failed_disks.rs`. So did 600 further seeds that are not kept, in which up to all disks of 4 to 8 nodes hung, or failed their reads, writes, syncs or everything, for 4 to 30 s.
No master was declared dead in them, and the loss of two servers afterwards cost nothing. One attack succeeded: [a disk that cannot read](unreadable-disk-returns.md).
Another was found by reading: [a disk that fails only some of its operations](flaky-disk-counts.md). And, by reading only, a disk that returns tells masters what it has only one log at a time, so they may copy more than they need to.

**The early mark was attacked** on four real nodes at level 3. A coordinator of `8b5a952` loaded the store with the mark in it, and new nodes wrote again when the disk returned.
Nodes of `be3a1d5` kept the mark and refused writes, even once a new coordinator was back, since the old one had dropped the mark from the store. So a node now says in its heartbeat that it drops marks
(`below_feature_level_4_no_disk_is_marked_beside_a_node_of_be3a1d5`). Having each new coordinator repeat all members was tried, and sends every node the whole map.

One seed of `a_hung_disk_stops_counting_as_a_copy_before_the_level_is_raised` found a hang only after 9.7 s. A quick job into which a tick had fallen made the disk count as slow. A job must now last a whole tick for that (`a_quick_job_across_a_tick_earns_a_hung_disk_no_time`).

**Both changes were attacked.** A job of 0.8 to 1 s still put off the verdict beyond the promised 9 s. It must now take over a second, as the guarantees say (`only_a_job_of_over_a_second_earns_a_hung_disk_time`).
A node counts as one that drops marks until the coordinator has heard from it. So one of `be3a1d5` can get a mark just after it joins or the coordinator changes, and keeps it if one of `8b5a952` takes over before its first heartbeat.
A unit test shows the mark (`known_bug_below_feature_level_4_a_disk_is_marked_beside_an_unheard_node_of_be3a1d5`); we did not run the case on real nodes. Waiting to hear from every node would let one bad link keep a dead disk counting as a copy, which is worse.

**That second (891084f1) was attacked by reading only.** It changes nothing but the extra time after a job of 0.8 to 1 s, and a disk whose jobs keep ending that soon is not taken to hang. A disk whose syncs take over 25 ms loses its extra time by only one tick with each job,
so the "last writes" of the guarantees can be as many jobs ago as the slow one took ticks. That was so before.
