# Tests that needed a process from before release 0.1.0

Such a process is now refused, and no cluster runs below feature level 4 ([the decision](../old-releases.md)). So these
tests describe a cluster that cannot exist. The simulator's old build used to be this build capped at level 1. It is now
capped at level 4.

## What replaces them

| test | what it shows |
|---|---|
| `this_build_does_not_join_a_cluster_of_release_0_0_3` | A new standby and a new node stop with the upgrade step, and the old cluster's history stays linearizable. |
| `a_node_of_release_0_0_3_is_never_admitted` | It stops with the step and gets no log, with its disk and with an empty one. |
| `a_running_cluster_below_the_lowest_level_is_told_to_raise_it` | A new coordinator or node stops with the step, and the level stays, even if no old coordinator is left. |
| `a_peer_that_is_older_than_the_oldest_is_told_the_upgrade_step` | The same at the decoder, also for a peer without level 4. |
| `each_release_that_may_be_a_peer_rolls_to_this_build_and_back` | The steps and crashes of `the_last_release_rolls_to_this_build_and_back`, now also through a proxy of each build. |

## Deleted

| where | tests | what still covers the fault itself |
|---|---|---|
| the simulator's `upgrades.rs` | All that rolled back to a build without the messages about time or the marks of failed disks, among them eight expected failures. | The clocks' own tests, and `a_hung_disk_stops_counting_as_a_copy_before_the_level_is_raised`. Random seeds with mixed builds now also get stray clocks and disks that fail for good, which they used to be spared. |
| `misplaced.rs` | The whole file, with three expected failures. Each had a backup or a coordinator that could not check a prefix. | `a_misplaced_record_is_outvoted_whichever_builds_come_back` runs the same script with mixed builds, and `ends.rs` without. |
| `prefixes.rs`, `comparisons.rs` | The tests of the code that is deleted. | |
| `forks.rs` | The expected failures with pings and news that name no inquiry, and that half of `a_late_ping_does_not_lift_a_fence`. Such a message no longer decodes. | Their twins, unchanged. |
| `messages.rs` | Two expected failures, and `and_between_two_new_nodes_beside_old_ones`. | `and_while_the_builds_are_mixed` checks any two nodes, not only new ones. |
| `second_ends.rs` | Three in which an old coordinator took `accept-loss`, or the level was below 4. | The three about a *stored* end without its highest number stay, and two of them have new names. |
| `handovers.rs`, `duty.rs`, the node's `tests.rs` | Four about running below level 4. | |
| `accept_loss.rs` | The cases of a coordinator without level 4, which the handshake now refuses. | |
| `on_demand.rs` | `segments_of_the_first_feature_level_have_no_directories_and_answer_all_the_same` | `every_directory_is_cut_off` leaves such files too. The real fixtures of level 1 have them. |
| `torn.rs` | `a_collection_without_a_sum_is_withheld_only_once_the_level_is_raised` | The tests of collections without a sum in `commands`. |
| `real/upgrades.rs` | The four that ran 0.0.1 or 0.0.2. | The files of every release are still opened and read. |

The simulated operator used to give up later writes with each loss if the builds were mixed. It no longer does, which is stricter.

## Fixtures

The text of release 0.1.0's `messages.txt` was edited where a type has changed: `Some(x)` became `x` in `heard_inquiry` and
in a pong's `fence`, an acknowledgement's `counter` and `knows_gap`, and `Watching` became `Watching(None)`. No byte of a sample was changed.

## Review

A second reader compared the simulator's changed tests and `real/upgrades.rs` with release 0.1.0's, and went by the names of the tests in the files and halves that were deleted whole.

- Each deleted test needs a process or a level that is now refused. The rolls keep their steps and crashes, and the tests of stored ends keep their assertions. Approved.
- Two deleted tests also stood for old *data*: a crash of a master whose segments have no directories, and collections without a sum. The first is still met by `every_directory_is_cut_off`,
  and the second by two tests in the port's `torn.rs`, though no longer in a whole cluster.
- The sample files were not compared.

## Two more tests of the port

These changed in c4d49999, and were not recorded at first.

| test | change | why |
|---|---|---|
| `a_script_without_declared_keys_does_not_run_twice_before_the_level_is_raised` | Deleted. | It ran at level 3. |
| `a_dump_is_in_valkeys_dialect_only_once_every_node_can_read_that` | Its half at level 3 is gone, and it is `a_dump_is_in_valkeys_dialect`. | Only levels below 4 wrote the other dialect. |

A third reader compared both with release 0.1.0's, and approved them. `a_script_without_declared_keys_runs_once_whatever_its_first_key_depends_on` has the same script and waits at level 4, and demands more.
The half at level 4 keeps its assertion, and `payloads.rs` still reads the other dialect.
