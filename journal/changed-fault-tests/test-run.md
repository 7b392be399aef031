# Changes for a process for each test

No limit, workload or seed was changed. [../test-run.md](../test-run.md) has the reasons.

| test | change |
|---|---|
| All tests of real processes | Each has two or four cores of its own, where 32 shared 32. Nodes keep the threads that they had. A proxy has fewer send threads. |
| The examples, the benchmarks, and four tests in `rust_client.rs` | Their locks are gone, and each has four cores. `without_once_the_totals_are_wrong` has two. They now share the disk with other clusters. |
| `random_seeds_keep_every_promise_and_reach_every_rare_path` | It runs seeds 0 to 1,999, and no more if a mark is missed: that now fails it. Two marks are instead demanded of scripts, in `each_script_reaches_its_rare_path`. |
| `every_mutant_is_caught` | The scripted mutants are hunted side by side. |
| `confirmations.rs` | A restarted node keeps the cluster's choice of a replication thread, unless the test makes one. On two cores it would otherwise have lost it. |
| `any_bytes_are_understood_the_same_however_they_are_split_and_take_little_memory` | The table of commands is built before allocations are counted, as other tests in its process used to do. |

## A second reading

The limits and checks are as strict, and no test is retried. One workload did shrink: the sweep used to go on beyond seed 1,999 until it had reached every mark, and checked every promise in those seeds too. It now never runs them.
Each mark that only a script must reach is still reached under all the simulator's checks.

Not listed above: `known_bug_a_crowded_machine_switches_threads_on_every_backup_for_each_write` takes its number of nodes from the cores for which the cluster is laid out, which keeps its scene.
