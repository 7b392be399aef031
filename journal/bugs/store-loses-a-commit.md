# A store that lost a commit just before a power cut lost acknowledged writes

**State:** fixed.

**How it showed.** `control/limit_store_loses_a_commit` and the audit's `store-goes-back`. A key had its old value after `OK` for a new one.

**The cause.** Nodes wrote the store's counter to disk only every 6.4 s, and a coordinator trusted the store after 3.2 s however few nodes had answered.

**The fix.** A master sends its backups the counter that its writes rely on, and saves no write until all three have it on disk. A backup writes it in the same batch as the records, to a second sector of its identity file. A new coordinator takes over only when fewer than three machines are silent, or on an operator's word. [The guarantees](../../docs/guarantees.md#store-loses-a-commit) list the further faults that it would take to hide such a loss.

**The tests.** `no_write_is_saved_before_disks_remember_the_stores_state` is the case that showed it. `one_sound_disk_that_knows_better_is_enough_to_refuse_an_old_store` fails with the mutant `SaveBeforeCounterIsHeld`. `a_store_is_not_trusted_while_three_machines_are_silent` shows the wait and its end.

**The cost.** The first write after a new assignment, a manifest or an abandoned head takes one more sync, and after an abandoned head one more round trip. A restart of everything without three machines needs an operator. The new fields are skipped by earlier releases, whose backups give no such promise.

**What else was tried.** In the first version, the deletions that a new min open segment allows reached slow disks ahead of its counter, and `an_overloaded_cluster_reads_on_and_settles` saw a write wait 832 ms. Those deletions now wait for the counter. Saving the counter at once in the background leaves a window of one sync. Having the coordinator wait for three disks before it acts would make every recovery wait for a slow disk.

**Attacked.** The test of the three silent machines fails without its fix. Three more faults were shown by tests that fail without these fixes:

- An idle new owner had its sources dropped and deleted while no disk held the counter of its assignment, so an old store was accepted. Its revisions are now done only when its head's backups hold the counter (`no_source_is_dropped_before_disks_remember_the_stores_state`). That can delay the drop by one renewal and one sync.
- A node that had lost its disk counted as a witness, so two silent machines and one empty disk were enough. It now counts as silent (`a_node_that_has_lost_its_disk_does_not_vouch_for_the_store`). A restart of everything with three such machines needs an operator.
- After one failed save of the identity file, a backup met no master's demand for up to 6.4 s. It now saves again at once (`a_failed_save_is_repeated_at_once_if_a_master_waits`).

**Attacked again.** The second of those fixes had a fault of its own. A node that has yet to hear of its admission names no cluster, and so passed for one that had lost its disk. If the coordinators restarted just as the cluster formed, none took over without an operator.
A node now counts as emptied only if it asks with another nonce than the one that the store admitted (`coordinators_that_restart_while_the_cluster_forms_need_no_operator`, which fails without that).
If the nodes too are killed, between the forming and their first sync, the cluster still needs `confirm-disks`. Their disks are then empty, and nothing tells them from disks that were wiped.

**Five holes in that fix** were closed later. Each had an expected failure, which now passes with the same faults.

- *Most nodes had kept running, but none of them had heard of the commit.* That majority now suffices only for a coordinator that has not lost sight of the store for 4.5 s (`an_old_store_is_not_trusted_while_all_who_know_better_are_cut_off`).
  `a_rack_that_fails_during_a_short_outage_of_the_store_needs_no_operator` shows why the exception stays.
- *A witness's disk had gone back,* or *had lost its identity file.* A node now keeps the counter in a note in `/dev/shm` too, and marks its identity file at a clean stop. Without either proof it counts as silent (the tests that begin with `a_disk_that_has_`).
- *Only nodes that the old store lists as dead, or not at all, knew better.* Such a node is now recorded first, and admitted when three machines have heard of that (`no_write_relies_only_on_nodes_that_an_old_store_lists_as_dead`, which fails with the mutant `AdmitUnannounced`).
- *A read showed an unacknowledged write, and an old store took it back.* A new owner now has two backups hear of the counter before it reads a dead log (`no_dead_log_is_read_before_three_machines_know_of_its_end`, which fails with the mutant `ReadBeforeCounterIsHeard`).

**What that cost.** A recovery takes one more round trip, and a node that was dead takes one more write to the store and one round trip to join. After a power cut no coordinator is active until `confirm-disks`, which still needs one run.
That command is now also needed if a rack fails while no coordinator runs or the store is down for over 4.5 s, and to add new machines to a cluster that is down to two. The store's records (at feature level 4), the identity file, `Join`, `Pong` and `Ack` have new fields, which earlier releases skip.

**What was rejected.** A time limit on the wait for three machines would have left the hole open in just the partitions that lead to it. Counting every dead member as silent would have made a large cluster need an operator at each restart, and would still miss new nodes.

**What cannot be told.** If the store and the witnesses' disks go back together to a clean stop, every byte that a coordinator can read is as it would be had the cluster not run since.
