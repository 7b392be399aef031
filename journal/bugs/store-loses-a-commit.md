# A store that lost a commit just before a power cut lost acknowledged writes

**State:** partly fixed.

**How it showed.** `control/limit_store_loses_a_commit` and the audit's `store-goes-back`. A key had its old value after `OK` for a new one.

**The cause.** Nodes wrote the store's counter to disk only every 6.4 s, and a coordinator trusted the store after 3.2 s however few nodes had answered.

**The fix.** A master sends its backups the counter that its writes rely on, and saves no write until all three have it on disk. A backup writes it in the same batch as the records, to a second sector of its identity file. A new coordinator takes over only when fewer than three machines are silent, or on an operator's word. [The guarantees](../../docs/limits.md#store-loses-a-commit) list the further faults that it would take to hide such a loss.

**The tests.** `no_write_is_saved_before_disks_remember_the_stores_state` is the case that showed it. `one_sound_disk_that_knows_better_is_enough_to_refuse_an_old_store` fails with the mutant `SaveBeforeCounterIsHeld`. `a_store_is_not_trusted_while_three_machines_are_silent` shows the wait and its end.

**The cost.** The first write after a new assignment, a manifest or an abandoned head takes one more sync, and after an abandoned head one more round trip. A restart of everything without three machines needs an operator. The new fields are skipped by releases up to `8b5a952`, whose backups give no such promise.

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
That command is now also needed if a rack fails while no coordinator runs or the store is down for over 4.5 s, and to add new machines to a cluster that is down to two. The store's records (at feature level 4), the identity file, `Join`, `Pong` and `Ack` have new fields, which releases up to `8b5a952` skip.

**Attacked a third time.** A coordinator could believe that it had kept the store in sight when it had not, and so accept an old store. Each test failed with its fix taken out.

- An active coordinator that was cut off or paused counted all the time in which it had nothing to write. It now counts only the time in which every node answers, and otherwise makes an empty write once a heartbeat. One that is deposed forgets what it knew
  (`an_active_coordinator_that_was_cut_off_does_not_trust_an_old_store`, which either of those two changes passes, and `an_active_coordinator_that_was_paused_does_not_trust_an_old_store`).
- A standby took an old message of the active coordinator for a fresh one. After a pause of 4.5 s a coordinator now starts anew (`a_standby_that_was_paused_does_not_trust_an_old_store`).
  A standby that has not followed the store must hear the active one for a failure timeout (`a_late_word_of_the_last_coordinator_does_not_vouch_for_an_old_store`).
- A standby's trust grew with the failure timeout, past the 4.5 s (`a_long_failure_timeout_does_not_prolong_the_trust_in_the_store`).

By reading, `confirm-disks` showed one coordinator's doubts, but gave its word to all, whatever had changed while it waited for the answer. It now shows all doubts, checks them again, and refuses if a coordinator knows that the store is old. The tests are `a_word_on_the_store_covers_only_what_was_shown` and `no_word_is_given_if_any_coordinator_knows_better_or_has_new_doubts`, which fail if the comparison or the refusal is weakened.

A new cluster could still need an operator after a restart of its coordinators alone, as one of 1,500 random stories of that kind showed. Nodes that were declared dead before they heard of their admission asked again with new nonces and no cluster.
Such a node now takes the cluster for its own, as an admitted one does (`nodes_that_were_declared_dead_before_they_heard_of_their_cluster_vouch_for_the_store`).
If the nodes restart too, their disks are still empty. A standby now trusts those if every witness has answered, and no log of its state has had a head (`a_new_cluster_needs_no_operator_if_its_nodes_restart_before_they_hear_of_it`).
We had rejected that as weakening the proof. It does so only for a store that goes back to the moment of forming while all three disks that know better are lost, and the state one write earlier was always trusted without any question.

The cost is one write to the store each heartbeat while a node is silent and not declared dead. A coordinator that wakes from a long pause needs the nodes' word, like one that has just started.

Two older tests had never been seen to fail. `a_rack_that_fails_during_a_short_outage_of_the_store_needs_no_operator` fails without the exception for 4.5 s, and `a_disk_that_has_gone_back_to_an_earlier_clean_stop_does_not_vouch_for_the_store` fails if any clean stop counts.

On real processes with five members of etcd, a power cut was imitated by killing everything, removing the notes and changing the boot id. `status`, the error reply and `local up` named `confirm-disks`, and one run of it brought all keys back.
A clean stop with or without a reboot, a kill of all processes, and a power cut with `confirm-disks` off needed nobody. A start on what `8b5a952` had left after a stop of everything asked for `confirm-disks`, since that release leaves no proof.
The audit's `upgrade`, which rolls from that release and back under load, broke no promise.
The tests of harmed disks, of silent machines and of a forming cluster each failed with its part of the fix taken out. The witnesses' records and the early manifests were checked only by their mutants.

**Attacked a fourth time,** in the simulator. The active coordinator was paused at each step of its turn, and the store went back to just the counter that it knew
(`a_paused_coordinator_does_not_act_on_a_store_that_has_forgotten_its_successor`, which fails if it does not start anew). Pauses of 4 to 6 s with two or three dead nodes needed nobody (`coordinators_that_wake_from_a_long_pause_need_no_operator`).
The dead nodes' adoption of the cluster was only read.
By reading, a coordinator that was paused with a write under way acted on that write before it started anew, although an old store might have taken it. It now ignores the reply (`a_write_that_was_under_way_during_a_long_pause_is_not_acted_on`, which fails without that).

**Attacked a fifth time.** With two real coordinators, etcd was stopped for 3 and 6 s at a time, and no coordinator took that for a pause of its own. Both were then paused for 6 s just after a node's death, three times. Each time there was one takeover, and all slots were served within 2 s.
With a store that takes up to 2 s to answer, one also takes over and stays (`a_slow_store_does_not_stop_coordinators_that_were_paused_during_a_write`, which fails if they keep starting anew).
A real node that had been declared dead as its cluster formed was refused by another cluster. Nor does another cluster's map claim a node, even if it has the node's own nonce
(`a_map_of_another_cluster_does_not_claim_a_node_that_it_calls_dead`, which fails without the check of the sender). The test of the dead nodes' adoption fails without it.

**Attacked a sixth time,** with commits that are lost unnoticed because only one or two nodes knew of them. That lost writes in two ways: [a log's id was used again](log-id-reused.md), and [the counter was reached again](counter-reached-again.md).

**What was rejected.** A time limit on the wait for three machines would have left the hole open in just the partitions that lead to it. Counting every dead member as silent would have made a large cluster need an operator at each restart, and would still miss new nodes.

**What cannot be told.** If the store and the witnesses' disks go back together to a clean stop, every byte that a coordinator can read is as it would be had the cluster not run since.
