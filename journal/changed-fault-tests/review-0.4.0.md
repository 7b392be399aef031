# Review of the tests that changed for release 0.4.0

A reader who wrote none of these changes read every hunk that removes a line from a test, a rig or a judge of the simulator between be159ab6 and afbcb20f, apart from the fixtures and the model of full size. Up to d2af86da, that reader also looked up every test whose name has gone.
The verdicts come from reading, and no test was run for them. That reader also changed [the audit](../audit.md#the-checks-that-changed-for-release-040), which this review does not cover.

## Approved as they were

| tests | verdict |
|---|---|
| The former expected failures of [a crowded proxy](crowded-proxy.md) and [a cut-off coordinator](cut-off-coordinator.md) | They have lost `should_panic`, and the second has more cases. |
| The two tests of a line that uses up the proxy's connections | They demanded the bug. They now demand the order, and a seat for every other client. |
| The check of an archived cluster | It excuses only a copy whose closing block is blank in the archive, and names the file. |
| The tests of an old release that is refused | Moved on by one release. |
| `without_spares` | The scripts keep their checks, and now meet the pulse too. |
| [The ledger and the traders' story](cuts.md) | The old checks stand. Clients that always time out sooner than a paused job can end were the test's fault, and other seeds keep such clients. |
| [Patches](patches-and-fields.md): the simulator's values, the log's model, the rigs, `lose_first_page`, `first_merge_never_gets_its_copies` and the size in `collections.rs` | They change the scene and no check. |
| [Restarts](restarts.md) | The two tests of a roll still fail if a lender dies with a slot, or an heir needs its log. `stop_without_lending` keeps the move that its test is about. |
| `a_client_may_ask_not_to_be_held` | It follows the new hold of 20 ms exactly. |
| [The proxy's tests](trades-at-the-proxy.md) of late trades, of `ONCE`, and of workers that hang up | As strict, or stricter. |
| `a_cluster_that_is_filled_to_its_limit_has_room_for_a_rack` and the simulator's audit of replicas, which were not listed | The first has the same body in a helper. The second allows one directory for a segment that is in a digest, and no other file. |
| `a_pass_leaves_out_the_requests_that_had_all_their_keys` and `a_quota_of_one_core…`, which were not listed | Neither made a fault. The first went with its code, and the second follows a new rule. |

## Weaker, and mended after the review

| test | what was wrong | now |
|---|---|---|
| `a_pop_waits_for_lists_in_several_slots…` | It killed a master only under `--split-writes=off`, and so missed the default's code. | It runs both ways. |
| `a_move_under_which_masters_die…` | Three deaths had become two, and the cases of `-FORGOTTEN` and of the timeout were gone. | `a_move_that_stays_in_doubt…` has them. It accepts `-INDOUBT` where the old steps gave a definite answer, as for any other write. |
| The four tests of a split transaction's messages | Their replacement held no write back, and its read waited for the promise, so an early message would have passed. | A test at the port saves one record at a time. |
| The settling of an old proxy's moves | The code remained, but not the tests under a client's login or of a newer list's expiry. | Both are back. |
| The simulator's `HSETEX` | The error for too low a level was a harmless refusal at any level. The audit met that error at level 7. | It is excused only among mixed builds. |
| [The simulator's consumer groups](consumer-groups.md) | It accepted the error for too low a level at any level, and `-NOGROUP` at any time. | The first is excused only among mixed builds, and the second only until a reply has shown the group. |
| [The excuse `awaits_the_gone`](cold-keys.md) | It was wider than its reason. A spare whose process ended at any earlier time, and which was only declared dead after the head was opened, counted as restarted. | It needs the very incarnation that ended. |

## Still weaker

| test | what is wrong |
|---|---|
| The settling of an old proxy's moves | No test has an old proxy's slow step after a new proxy has settled its move, or a changed password. |
