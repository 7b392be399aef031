# Tests that changed when every read began to be confirmed

[The fix](../bugs/stale-read-by-stamp.md) deleted the two ways in which a clock could stand in for a juror.

| test | the change | why |
|---|---|---|
| `reads_do_not_wait_for_a_backup_that_is_dead_cut_off_paused_or_slow` | Its half without spares is now `without_spares_reads_wait_for_such_a_backup_only_until_its_head_is_left`, with 200 ms in place of 10. The half with spares is the same. | **This is weaker, and is the fix's cost.** Those reads were quick only by the clocks of two backups, which is the bug. |
| `only_stamps_from_another_machine_spare_a_read_the_round_trip`, `stamped_reads_keep_a_short_lease_running` | They are one test, `no_stamp_spares_a_read_the_round_trip`. | They demanded the short cut. Every read must now wait, where 70 of 95 had to with `confirm-lease`. |
| `stamps_spare_the_rust_client_most_confirmations_unless_the_node_trusts_no_clock` | It is `each_read_of_the_rust_client_is_confirmed_whatever_confirm_lease_says`, with 2,000 reads in each of three clusters. | The same demand as with `on`, now for every setting. |
| the two tests named `with_confirm_lease_…`, and the audit's `hidden-pauses-together` | They run with default settings. | Stricter. |
| tests and random seeds that ran with and without `confirm-lease` | They run once. Every other client still stamps. | The setting is gone. |
| the mutants `IgnoreWitnessClocks` and `TrustOwnMachinesStamps` | Deleted. | So is the code that they broke. Their scenes still run. |
| the model of leases | It has no judges, every clock may stand still, and the new owner does not wait. A sender's clock is now a flaw with a counterexample. | Stricter for the one design that is left. |

## The independent check

It went by the diffs. The limit of 200 ms is weaker but justified, and does not guard the documented 0.15 s: on four real nodes the longest read took 57 to 101 ms, against 4 in 0.4.0.
It missed the run of `paused_together(world, 2)` with spares, which is still made, by the test above it. All other changes are as strict or stricter.
