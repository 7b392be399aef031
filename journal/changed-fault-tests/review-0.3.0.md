# Review of the tests that changed for release 0.3.0

A reader who wrote none of these changes listed every test whose text differs between 0ed0195a and f1da6353, and read the differences, with those of the rigs and of the simulator's judges.
That reader wrote [order-of-closes.md](order-of-closes.md), which [a second reader](#the-second-reader) has covered.

## Approved as they were

| tests | verdict |
|---|---|
| The former expected failures of slow links, drains, a standby's doubts, a new cluster and huge prefixes | They have lost only `should_panic`. |
| `no_node_drifts_with_its_panel…` | Stricter: it also looks after 5 s, and has 199 machines. |
| [Late repeats](late-repeats.md): the two former expected failures, the simulator's clients and the model | Stricter. The two tests that came back are the same as in 0.1.0, letter for letter. |
| `a_deep_pipeline_that_has_timed_out_behind…` gained a pause | It hides no failure that we could find: without the pause it passed 13 of 13 runs. |
| [Jobs](jobs.md) | The prices are still checked, on a rig without jobs. Where a refusal was demanded, one effect and the same bound on the turn now are. |
| Sizes in `hostile.rs`, `scripts.rs`, `transactions.rs`, `snapshots.rs` and `collections.rs` | They follow the new limits, and `strings.rs` has the string's. |
| [A woken master's fresh head](woken.md) | It changes the scene and no check. |
| The mutant `OvertakeDeparted` runs without pulses | Its script runs both ways. |
| The tests of `old_clocks.rs`, of unnamed clusters in `home.rs`, and of release 0.0.3 | Deleted with their code, or moved on by one release. |
| The [jury's](jury.md) former expected failures, and its tests of leases and hidden pauses | They keep their limits, or the same fractions of the shorter lease. Most run both with and without spares. |
| The unit tests of the replay's pace | They follow a new pause, and are as exact. |
| `new_owners_get_their_manifests_before…` | It looks from an earlier moment, with the same demand. |

## Mended after the review

| test | what was wrong | now |
|---|---|---|
| `no_abandoned_write_follows_its_successor_through_any_proxy` | After a failure, any two worlds could skip the check of order. | Further worlds take their place, until 24 have had it. It still allows two to meet a stated limit of recovery, where it allowed none. |
| `a_script_that_runs_no_command_is_stopped_too` | Its script was cut to less than a third, unrecorded and needlessly. | Put back. |
| `this_build_does_not_join_a_cluster_of_release_0_1_0` | It had lost its load, and the old build's restart after each refusal. | Both are back. |
| `second_ends.rs` | It ran only without spares, so no script gave up an end that has them. | Four of its tests run both ways. |

## Not as strict

- **`only_a_client_that_has_waited_has_given_up…`** no longer demands that a close after 19 ms counts as at once. That is the price of never missing a wait of 20 ms.
- **`two_islands_do_not_pass_clients_back_and_forth` and the excuse `awaits_the_gone`** allow, with spares, keys to be unavailable that release 0.2.0 served. The product has changed there, and docs/guarantees.md says so.
- **Five mutants are hunted only without spares:** `ConfirmByOneBackup`, `IgnoreWitnessClocks`, `AnyProcessConfirms`, `NoteOutlivesClose` and `FreeAboveMinOpenSegment`. No script shows that breaking their rules would be noticed with spares.
- **Stamped reads** are 8 ms apart with spares, and not 20.
- **`known_bug_a_partition_without_a_coordinator_redirects_in_a_circle`** cuts off five nodes, and not two. Its old scene is now an ordinary test.

## Not explained

With spares, `an_end_without_its_highest_number…` finds no incomplete log in seed 2, where it expects a refusal. The new owner's write is not undone there.
It stays without spares, because only a release before level 4 records such an end.

## The second reader

This model wrote none of the release's code. It read the differences in the first reader's own changes, in the tests below, and in all tests that changed after f1da6353. It ran none of them.

### As strict, or stricter

| tests | verdict |
|---|---|
| The driver's `clients/tests.rs` (3f0c2967) | Stricter, but for the deleted one below. Two closes have lost their gap of 40 ms, and the crowds are back. |
| The port's `late.rs` | The two expected failures have the same bodies. The scenes that relied on the bug now use a stuck close, with the same assertions. `a_slow_loader_that_acknowledges…` has also lost a wait of 1 s before its write. |
| `no_write_runs_late_behind_large_replies…`, `nor_for_one_that_cannot_go_on` | They demanded that a write pass a client whose input might still hold its key, which was the bug. Writes to other slots must still pass once that input is known. |
| The port's rig at the highest level | The tests that compare levels still do. |
| The Rust client's `outcomes.rs` (c9f9d09a) | Only additions. |
| The scan at another log (da9321d0) | Stricter: it has two real recoveries, and allows no key twice. Nothing now shows the old bug, which remains beside a node of 0.2.0. |
| The proxy's scan of release 0.1.0 (53e9c7dc) | Deleted with its code. |
| The two tests of `takeover::pace` | Each has the new pause's exact end, and every other assertion is kept. |
| `real/upgrades.rs` | The roll is unchanged. A refused node of 0.1.0 need not stop, as one of 0.0.3 had to, but the refusal, the upgrade step and its absence from the map are checked. The new lock only keeps two tests apart. |
| `second_ends.rs` (e12d888e) | It gained runs, and lost none. |
| The full-size model's dark fault | It follows the product. It no longer times a recovery without pulses. |
| `maps.rs` and `trust.rs` (142fe79a) | One follows a longer reply, and the other gained a test. |
| `drill_charges_a_freeze…` (9c15a3a7) | It tests the measuring tool, by a lower bound that is unchanged. The longer timeout gives its scene the former freeze of 700 ms, and so tolerates a longer stall of a serving thread. |

### Less strict

- **`no_abandoned_write_follows_its_successor_through_any_proxy`** (d0b11203) is **not approved as equal.** It checks the order in 24 worlds, where it had 12. But it failed, and now lets two worlds end with a log that cannot be recovered, where it allowed none. The excuse is the one that random seeds have.
- **`a_request_is_refused_once_it_has_had_its_processor_time`** is as strict for `--job-time`. But no real process now tests `--request-time-limit`, and the port's tests cannot show that the flag is connected.
- **`a_write_does_not_wait_until_the_crowd…`** was deleted, since it contradicts the order of closes. Its successor bounds the wait by the connections that came earlier. The changelog lists the loss.

### The audit

[Its changes](../audit.md#the-runs-for-release-030) are in ab70046d.

| change | verdict |
|---|---|
| `hangUp` shuts a socket down or resets it before closing it. | As strict. The server gets the packets of a plain close, only never late, and the promises count from their arrival. **But it was made after P81 and P89 had failed, and does not explain that.** Held closes [can lose such values](../late-repeats.md), but two were also lost without one. So they stay in the known issues, whatever later audits show. |
| `calm` has larger requests and a `job-time` of 1 s. | The old requests are now legal. The new ones must still have no effect and keep their connections. |
| `costly-requests` waits for the endless script's error. | Stricter. It alone tests the default `job-time`, with a script that writes nothing. |
| A killed script's error is allowed. | Only in the new scenario that kills scripts, where it must have had no effect. |
| `racks`, `pairs` and the forgeries | Code was only moved. `calm` is spared only the new forgery, of a kind of key that it lacks. |
