# Tests that changed with the jury

[The decision](../jury.md) gives heads spares at level 6. `without_spares` keeps a cluster at level 5, where a script meets the protocol for which it was written.

| test | the change | why |
|---|---|---|
| `known_bug_a_master_serves_reads_after_losing_a_backup_without_a_coordinator`, four `known_bug_` tests of stragglers in `overload.rs` | They are ordinary tests with the same limits. The first now has three outages and twelve seeds. | They are fixed. |
| `known_bug_a_partition_without_a_coordinator_redirects_in_a_circle` | With its two nodes cut off, a new test demands that every key be served. The known bug now cuts off five. | It takes three jurors now. |
| `a_master_that_needs_a_coordinator_does_not_redirect_in_a_circle`, `clients_are_not_sent_to_restarted_nodes_that_cannot_join` | They run unchanged without spares. With spares, the same faults must leave every key served. | The second demanded a refusal. |
| `two_islands_do_not_pass_clients_back_and_forth` | It runs unchanged without spares. With spares, a key may also be unavailable for lack of a proven end. | **This is weaker.** Seven of twenty nodes are cut off, and one log has three jurors among them. |
| the simulator's excuse `awaits_the_gone` | A log may wait for an operator if a juror is gone for good and three have ended. It was a backup, and all three. | **This is weaker,** for the same reason. It is the same without spares. |
| `without_a_report_the_lease_is_waited_out`, `a_report_that_comes_after_the_manifest_ends_the_wait` | They run unchanged without spares, and with spares against the same fractions of the short lease. | The lease is shorter. |
| `watcher.rs`, of real processes | The failure timeout is 20 s and not 5, so that a lease takes 2.3 s. The line between a spared lease and a whole one is 1 s and not 2. A read renews the lease before two of the kills. | The same. |
| `only_stamps_from_another_machine_spare_a_read_the_round_trip` | It runs unchanged without spares. `stamped_reads_keep_a_short_lease_running` times the reads instead of counting datagrams, and makes one every 8 ms and not 20. | Datagrams now renew the lease. **Reads 20 ms apart can pay a round trip.** |
| two tests of a lost min open segment in `forks.rs` | The spares' briefs are lost too. | Otherwise the master asks for no raise. |
| `second_ends.rs` | The three tests of what an earlier release records run without spares, and the other four both ways. | No such release has spares. |
| the mutants `ConfirmByOneBackup`, `IgnoreWitnessClocks`, `AnyProcessConfirms`, `NoteOutlivesClose`, `FreeAboveMinOpenSegment` | They are hunted without spares. Their scripts run as tests both ways. | With spares, those scenes are harmless. |
| `new_owners_get_their_manifests_before_the_other_nodes_get_the_map` | It records the messages from the kill on. | It began to look in the middle of the coordinator's turn, and could miss the manifests. |
| `rack_is_destroyed` | An exposed segment breaks a promise, where it failed an assertion. | The hunt for `IgnoreRacks` does not count a panic. |
| the unit tests of lateness in `head.rs` | They have the same stalls, and add the trials. That of three silent backups with a counter due became `all_backups_are_left_only_once_two_other_disks_have_proven_quicker`. | The timers that they measured are gone. |
