# A store that lost a commit just before a power cut lost acknowledged writes

**State:** partly fixed.

**How it showed.** `control/limit_store_loses_a_commit` and the audit's `store-goes-back`. A key had its old value after `OK` for a new one.

**The cause.** Nodes wrote the store's counter to disk only every 6.4 s, and a coordinator trusted the store after 3.2 s however few nodes had answered.

**The fix.** A master sends its backups the counter that its writes rely on, and saves no write until all three have it on disk. A backup writes it in the same batch as the records, to a second sector of its identity file. After a restart of the nodes, a coordinator takes over only when fewer than three machines are silent, or on an operator's word. [The guarantees](../../docs/guarantees.md#store-loses-a-commit) list the further faults that it would take to hide such a loss.

**The tests.** `no_write_is_saved_before_disks_remember_the_stores_state` fails with the mutant `SaveBeforeCounterIsHeld`. `a_store_is_not_trusted_while_three_machines_are_silent` shows the wait and its end.

**The cost.** The first write after a new assignment, a manifest or an abandoned head takes one more sync, and after an abandoned head one more round trip. A restart of everything without three machines needs an operator. The new fields are skipped by earlier releases, whose backups give no such promise.

**What else was tried.** In the first version, the deletions that a new min open segment allows reached slow disks ahead of its counter, and `an_overloaded_cluster_reads_on_and_settles` saw a write wait 832 ms. Those deletions now wait for the counter. Saving the counter at once in the background leaves a window of one sync. Having the coordinator wait for three disks before it acts would make every recovery wait for a slow disk.

**Attacked.** The test of the three silent machines fails without its fix. Three more faults were shown by tests that fail without these fixes:

- An idle new owner had its sources dropped and deleted while no disk held the counter of its assignment, so an old store was accepted. Its revisions are now done only when its head's backups hold the counter (`no_source_is_dropped_before_disks_remember_the_stores_state`). That can delay the drop by one renewal and one sync.
- A node that had lost its disk counted as a witness, so two silent machines and one empty disk were enough. It now counts as silent (`a_node_that_has_lost_its_disk_does_not_vouch_for_the_store`). A restart of everything with three such machines needs an operator.
- After one failed save of the identity file, a backup met no master's demand for up to 6.4 s. It now saves again at once (`a_failed_save_is_repeated_at_once_if_a_master_waits`).

**Attacked again.** The second of those fixes had a fault of its own. A node that has yet to hear of its admission names no cluster, and so passed for one that had lost its disk. If the coordinators restarted just as the cluster formed, none took over without an operator.
A node now counts as emptied only if it asks with another nonce than the one that the store admitted (`coordinators_that_restart_while_the_cluster_forms_need_no_operator`, which fails without that).
If the nodes too are killed, between the forming and their first sync, the cluster still needs `confirm-disks`. Their disks are then empty, and nothing tells them from disks that were wiped.

Three holes stay open, each with a `known_bug_an_old_store_` test. Their fixes were thought through, and not built. To wait for three silent machines although most nodes are running would let one failed rack stop all recoveries whenever the store or the coordinators restart.
To wait for members that the store lists as dead would hold up every restart for good, since members never leave the map, and would still miss a node that joined in the lost commit.
To hold reads until three disks have the counter would make the first answers of every recovery wait for the slowest disk, and for three backups.

A disk that has gone back, or has lost only its identity file, also still counts as a witness. The two tests that begin with `known_bug_a_disk_that_has_` show that, and
`one_sound_disk_that_knows_better_is_enough_to_refuse_an_old_store` is the same script without the harm. We have not tried a fix.
