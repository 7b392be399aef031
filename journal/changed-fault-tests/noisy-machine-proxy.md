# The proxy's tests on a noisy machine

Three tests that pass on a quiet machine failed in CI. They and their kind were run under stress: three test programs at once on four cores, each with 32 threads, beside a busy loop and a compiler. Each program was stopped for 20 to 300 ms about once a second. "Overload" is four to six programs at once, which starves threads for seconds.

The last column is for the plain stress, and never for overload.

`set_scene` repeats a scene only if the test's own clock shows that it has missed one of the product's thresholds. It does that before any verdict, and fails after two minutes.

| test | cause | change | failed before | after |
|---|---|---|---|---|
| `a_request_rides_out_five_deaths_if_masters_that_never_had_it_die_too` | [A bug of the proxy](../bugs/loss-noted-late.md) | None to the test | 3 of 5 | 0 of 5 |
| `a_loader_that_ends_its_input_at_once_loses_no_write_to_a_contested_key_by_a_long_wait`, and its sibling with `SET` | The loader's close arrived over 250 ms after it had connected, which is a timeout. The proxy's start counted too. | The proxy is ready first. The scene is set again unless the loader had sent all within 10 ms, and its close was acknowledged within 230 ms. The rival waits until the node has the older write. | 4 of 20 | 1 of 29 with only the second check. [See below](#with-single-threads-held-still) |
| `a_client_does_not_give_up_by_waiting_for_a_loaders_input` | Each client ended its input only after all eight had made a round trip. After 20 ms, that is giving up. | Each ends its input straight after its own reply, and the scene is set again if one took 10 ms. The verdict had five tries, and now has one. | 10 of 20 | 0 of 20 |
| `the_flush_of_a_client_that_has_closed_at_once_deletes_only_what_is_older` | A slow reading of the node's clock dated the close before the older write. | It waits for a reading that took under 100 ms. So does `a_client_that_closes_at_once_after_a_lull_loses_no_large_value`, which had not failed. | 3 of 20 | 0 of 20 |
| `a_departed_clients_slow_script_is_not_stopped_while_others_wait_out_an_outage` | Its node was silent for over 5 s, after which a link counts as failed. | The node sends its reply bit by bit, for as long as before. | 1 of 20 | 0 of 20 |
| `nothing_that_waits_for_a_killed_clients_write_goes_ahead_of_it` | The other client's `BLPOP jobs 3` went on with 2.99 s left, and was taken for the forbidden `BLPOP jobs 2.5`. | The other's number is 30. | 1 of 20 | 0 of 20 |
| `a_client_can_end_its_input_while_a_command_runs_alone` | The proxy's start counted toward the scene's 200 ms. | The proxy is ready first, and it uses `set_scene`. | 5 of 7, in overload | 0 of 20 |
| `a_large_value_whose_end_comes_after_the_pause_replaces_no_newer_one` | Probably the proxy had no turn between its pause and the value's end. | It waits until the proxy has read the start. So does `a_loader_that_gives_up_just_as_its_last_input_is_read_adds_nothing_to_a_newer_value`. | 1 of 7, in overload | 0 of 20 |
| `nobody_is_evicted_from_a_line_behind_input_that_is_not_taken` | Up to three writes were missing. Probably making the line took the proxy's whole timeout of 10 s: a pause across that moment drops them too. | The scene is set again if it took 8 s. | 2 of 7, in overload | 0 of 9 |
| All that pause the proxy, such as `nor_does_one_whose_client_has_timed_out_while_the_proxy_was_paused` | Nothing showed that the pause had begun, or that the proxy had started. | The rig waits for both. | 1 of 7, in overload | 0 of 20 |
| Five tests of moves that an older proxy has left | The scripted node passed 16,384 reads to another thread one by one. | It passes on together those that have arrived. | 1 of 2, in overload | 0 of 5 |
| Reads with a timeout in the proxy's rig, and polls in three of the runtime's unit tests | They end with `EINTR` when the process is stopped and continued. | They are repeated after that error alone. | up to 32 of 39 | 0 of 20, and 0 of 36 for the runtime |

## Two tests that had become weaker

| test | change |
|---|---|
| `the_flush_of_a_client_that_has_closed_at_once_deletes_only_what_is_older` | The newer write follows the close at once again, and the first pipeline, `GET old;FLUSHALL`, is back. The 200 ms now come after that write and before the fault ends, since [no write yields in its first 20 ms](../bugs/unseen-wait.md#what-is-left). |
| `nor_does_it_run_a_write_that_may_be_abandoned` | It demands an error again, and accepts no closed connection in its place. It looks at the first reply when that is released, before the later ones use up the node's memory. |

## With single threads held still

A preloaded library held a thread still for up to 60, 100 or 120 ms at some of its system calls, as a busy host does. Up to four test programs ran at once on seven cores.

| test | cause | change | failed before | after |
|---|---|---|---|---|
| `loaders_that_write_the_same_keys_in_opposite_orders_all_get_their_replies` | [A bug of the proxy](../bugs/starved-proxy-refuses-loaders.md) | None to the test | 1 of 34 | 0 of 30 |
| The two of a loader that ends its input at once | The loader's kernel sends its close again in about half of all scenes. A proxy that looks 20 ms late [takes that for a wait](../bugs/unread-addition-dropped.md), which is an open bug with its own expected failure. Lagging ticks were not needed. | The scene is set again if the loader's kernel has repeated a packet. | 16 of 309, with the proxy held after its reads. None of the 99 without a repeat failed. | 0 of 185 |
| `nor_does_a_pipeline_whose_close_got_stuck_while_the_proxy_was_paused` | The newer client got `-LATE`. It sent its write and its close in two packets, so a stall between them, or a repeat of the close, is a wait. | Its close leaves with its write. | 3 of 34 | 0 of 30 |
| `a_clients_own_once_runs_once_through_any_proxy` | Its watched transaction got nil. The node had refused it as late, for the test's own write to that key from just before the `WATCH`, and a watched transaction cannot be sent again. | The transaction counts in another key of the slot. Both counts are checked. | 1 of 34, and 1 of 225 by itself | 0 of 30 |
| `known_bug_a_pipeline_of_slow_writes_holds_up_other_deep_pipelines` | The bug did not show. Probably the quick reads were slow, which keeps a client's pipeline shallow. | It demands the right outcome in ten scenes in a row. | 1 of 34 | 0 of 30 |
| `a_client_that_shuts_down_its_sending_side_at_once_rides_out_a_fault` | A stall between its write and its close is a wait. | The close leaves with the write. | 22 of 157 | 0 of 147 |
| `a_client_that_half_closes_at_once_gets_every_reply_after_an_outage_and_nothing_else` | The deep pipeline takes two packets. In the two failures that were traced, the second came over 60 ms after the first. | The scene is set again unless the client has sent all within 10 ms. | 2 of 1,177 | 0 of 311 |
| `a_waiter_that_is_refused_as_late_waits_on_in_its_place_and_is_vouched_for` | It took the second request with the waiter's name for `CLIENT VOUCH`. By reading, that goes on another link, and can arrive first. | It waits for a `CLIENT VOUCH` with that name. | 3 of 16, and 1 of 157 by itself | 0 of 11, and 0 of 147 |
| `a_worker_that_has_hung_up_during_an_outage_takes_no_later_job` | The scripted node came to an attempt from before the close only after the outage had ended. | The outage ends once the node has answered all that had reached it when the proxy saw the close. | 8 of 212 | 0 of 337 |
| `on_a_contested_key_it_is_refused_only_until_it_has_taken_a_reply` | Its second write got `-LATE` too. That yields to what is written after the first reply, and the rival's write could lie within [the gap](../../docs/known-issues.md) before it. The proxy then repeats the write for only 20 ms. | The fault ends 200 ms after the rival's write. | 6 of 4,303 | 0 of 6,400 |

## What is left

With threads held for up to 300 ms, three tests each failed in 1 of 22 runs of the whole program.
- The kernel holds a request back for its close for only 200 ms, so a longer stall between the two is still a wait. One of 300 ms failed `a_client_that_shuts_down_its_sending_side_at_once_rides_out_a_fault` and `a_client_that_half_closes_and_reads_late_replaces_no_newer_write` in 17 of 17 runs.
- `a_client_can_end_its_input_while_a_command_runs_alone` got `-LATE`, for a cause that is not known. By itself it failed in 2 of 236 such runs, and in none of 754 with stalls of up to 100 ms.

In overload, tests whose proxy has a timeout of 0.5 to 10 s still fail when a healthy request misses that. The most frequent was `a_write_in_doubt_replaces_no_later_one_of_its_own_connection` (4 of 7). Their limits are unchanged.

`a_loader_whose_close_lagged_is_not_stopped_at_the_end_of_its_input` and `a_blocking_pop_is_not_sent_again_once_its_client_has_left` still give their verdicts several tries.

## The independent check

A model that had not written the changes read their diffs. It also ran ten of the new tests against 17 faults in the proxy and the flush. They caught twelve, and the old tests missed the other five too.

| test | was it wrong? | verdict |
|---|---|---|
| The two of a loader that ends its input at once: the check of 230 ms | Yes. A later close counts as a timeout. | As strict. The one with `APPEND` fails if a loader that has ended in time gets no excuse. |
| The same: the check of 10 ms | **Not shown.** Without it, loaders that paused on purpose, for 1 to 30 ms at a time, passed 55 of 55 runs. The test also still fails with it. | **Weaker than needed.** It only narrowed the scene, and has been removed since. |
| `a_client_does_not_give_up_by_waiting_for_a_loaders_input` | Yes. Its clients could wait long enough to have given up. | Stricter, with one try. It fails if a prompt close earns no patience, or if waiting clients are dismissed. |
| The flush, and the large value after a lull: the wait for a quick reading | **No.** The guarantees let a flush leave only what was written since the close, and it left a key from 200 ms before. | **Weaker.** The wait avoids a real limit of the proxy, which needs a known issue and an expected failure. |
| The flush: the newer write follows at once | It had become weaker. | Stricter. A close that is dated 100 ms late fails only the new test. A flush that spares all keys, or none, fails it too. |
| `a_departed_clients_slow_script_is_not_stopped_while_others_wait_out_an_outage` | Yes. A silent link is an outage. | As strict. It fails if any client that stands still has to give way. |
| The two that wait until a large value's start is read | Plausibly. The cause is not confirmed. | As strict. Old and new fail alike if the proxy trusts a full socket after a pause. |
| `nobody_is_evicted_from_a_line_behind_input_that_is_not_taken` | Plausibly. The cause is not confirmed. | As strict by reading, but for a scene of 8 to 10 s. It usually takes 0.12 s. |
| `nor_does_it_run_a_write_that_may_be_abandoned` | It had become weaker. | Stricter, by reading. |
| The killed client's `BLPOP`, the command that runs alone, the pauses, the moves and `EINTR` | Yes. | As strict, by reading. |

The times that `set_scene` checks include the proxy's own replies and reads. So a proxy that is always too slow fails after two minutes, and one that is only sometimes too slow passes.

## The second independent check

A model that had not written the changes checked those [with single threads held still](#with-single-threads-held-still), and some others of that time. It put faults into the proxy, and ran the old and the new tests against them, mostly once each. It did not repeat the runs with stalls.

| test | was it wrong? | verdict |
|---|---|---|
| `a_clients_own_once_runs_once_through_any_proxy` | **No.** Nothing had changed its key since the `WATCH`. | **Weaker. It avoids a real bug**, which is now a [known issue](../../testing/expected-failures.md#a-request-can-be-refused-needlessly) and still lacks an expected failure. Only the old test fails if the node's clock is read 100 ms too early. Both fail if the proxy drops the name of every `ONCE`, or only of a watched one. |
| `on_a_contested_key_it_is_refused_only_until_it_has_taken_a_reply` | **No.** It met the gap, which is a known issue. | **Weaker.** It allows a gap of 200 ms, so only the old test fails with that early clock. Both fail if a reply that was taken counts for nothing. |
| The two of a loader that ends its input at once | **No.** They met a known issue. | **Weaker.** They leave out every scene with a repeated packet, for whatever cause. With `APPEND`, old and new fail if a loader that has ended in time gets no excuse. |
| `nor_does_a_pipeline_whose_close_got_stuck_while_the_proxy_was_paused` | Yes. A client that stalls before its close has waited. | As strict. Both fail if the proxy trusts a full socket, or takes every close for one after a wait. |
| `a_client_that_shuts_down_its_sending_side_at_once_rides_out_a_fault`, and the one that half-closes at once | Yes, for the same reason. | As strict. Old and new fail if a prompt close counts as giving up. The first no longer sends its close apart, but the old one also missed a fault for that case, in 12 of 12 runs. |
| `a_waiter_that_is_refused_as_late_waits_on_in_its_place_and_is_vouched_for` | Yes. Two links have no order. | As strict. Both fail if the proxy vouches for nobody, or for the wrong name. |
| `a_worker_that_has_hung_up_during_an_outage_takes_no_later_job` | Yes. An attempt from before the close may run. | As strict. Both fail if the proxy goes on for 100 ms after the close and vouches for ever. Neither fails with only one of those faults. |
| `known_bug_a_pipeline_of_slow_writes_holds_up_other_deep_pipelines` | Plausibly. The cause is not confirmed. | By reading, it asks more of a fix. It would not show a partial one. |
| Three pairs that now share a scene, in the port's `holding.rs`, `known_bugs.rs` and `trade_outcomes.rs`, and the simulator's `late.rs` | No. | The same steps and assertions, by reading. One also checks for `-TRYAGAIN` now. |
| The jury model's power cuts | Yes. Later heads' files always survived. | Stricter. By reading, every state that broke `KEPT_UNSYNCED` still does. Each flaw has a counterexample, and so has the new `CloseIsUnsynced`. |
| The fencing model's proof for a head without writes | Yes. It had no second machine of one name. | Stricter. It has one more step and the same properties, and `NamesakeFences` breaks `ONE_OWNER`. Its namesake always has an empty disk, so it does not check the rule for used disks. `PROVABLE` asks for nothing once a namesake has answered. |

**The nil.** The scripted node sent each reading of its clock 60 ms late, and the proxy had no fault. One connection wrote a key, and another then watched it and ran a transaction. That got nil in 5 of 5 runs, and had no effect. It never did with readings that were 15 ms late, with 300 ms between the write and the `WATCH`, or on one connection.

**We undid the four changes that were judged weaker**, since those tests had not been wrong. So on a machine that stalls, they can still fail by the known issues that they met.
