# Tests of late writes and of refused pipelines, at a node

[The rule for late writes](../late-writes.md) replaced the claims, the wait for a reset and the order of closes in 602549fa, and [refusals](../refused-pipelines.md) changed with it.
Many old tests drove calls that no longer exist (`defer`, `note_neglect`), or pinned the old machinery's times. The new ones are in the port's `late.rs` unless a file is named.

## The seven known bugs

| `known_bug_...` | now |
|---|---|
| `a_write_runs_late_if_a_close_stays_on_the_clients_machine_for_under_100_ms` | Fixed: `a_close_that_is_stuck_on_the_clients_machine_is_found_by_reading_on`, at 21, 99, 900 and 5,000 ms. The newer write now runs first, which is the harder order. |
| `a_loader_is_refused_if_its_node_is_paused_just_before_it_sees_the_close` | Fixed: `nor_does_one_whose_node_is_paused_just_before_it_sees_the_close`. |
| `a_slow_loaders_write_is_refused_if_another_client_has_since_changed_its_key` | Fixed: `a_slow_loader_that_acknowledges_its_replies_loses_no_write_to_a_key_that_others_change`. |
| `a_write_waits_for_seconds_behind_several_slow_clients_that_have_hung_up` | Fixed, with the same 50 turns: `the_waits_for_several_slow_clients_that_have_hung_up_do_not_add_up`. The first client's input now ends, as it does under a real driver. |
| `a_write_waits_until_the_crowd_of_connections_ahead_of_it_is_accepted` | Fixed: the runtime's `a_write_does_not_wait_until_the_crowd_of_connections_ahead_of_it_is_accepted`. |
| `a_step_of_the_clock_reverses_two_closes_at_a_node` | Deleted with its cause. No wall clock orders closes now. The kernel's ticks do, so two closes within one tick of a pause can still change places. |
| `a_closed_clients_write_that_reaches_a_node_late_replaces_a_newer_one` | [Impossible](../late-writes.md#what-no-server-can-do). Its twin is `once_keeps_a_write_that_reaches_a_node_late_from_replacing_a_newer_one`, which also runs the stranger who needs the opposite. |

## Passing tests that were replaced

| old | what it required | new |
|---|---|---|
| `precedence.rs`: `a_write_waits_for_all_the_input...`, `so_does_a_write_that_would_change_nothing...`, `a_line_of_clients...`, `nor_for_one_that_cannot_go_on`, the two on later hang-ups | The order of a client that closes at once. | Kept, the last two as one. |
| The four on input "that takes over a second", and `nor_does_the_input_of_a_client_that_reads_its_replies_late` | Once a claim had lapsed, an overtaken write was refused, **although its client had not waited**. | `a_client_that_has_given_up_undoes_no_later_change_and_its_other_writes_run` and `nor_a_write_that_has_changed_nothing`, with the same commands, for a client that has waited. One that has not is the slow loader above, whose packets are the same and whose write must run. |
| The six on clients "behind a loader" and on being urged, `clients_that_hang_up_write_in_turn...`, `a_client_that_has_hung_up_too_waits_ten_seconds...`, `a_pause_of_the_node_does_not_use_up...`, `a_script_that_reads_and_a_pop...` | No short client is refused for having waited in line, and the line's times. | The line has no times, and a client that has not waited is never refused. `departures.rs` checks that for all such clients, not only lone requests. |
| The three on waiting for a reset; in `blocking.rs`, the two on silences and `a_client_that_has_left_its_replies_unread...` | A stuck close lets no write run late, and a live loader loses none. | The first row above, `if_there_is_none_the_loader_loses_no_write` and `nor_is_it_read_on_without_end`. |
| `blocking.rs`: the eight on held writes, busy nodes and large replies | The newer value stays. The older write had to be *refused*. | The newer value stays in `held_writes_run_in_the_order_of_their_arrival_whatever_they_were_held_for` and `no_write_runs_late_behind_large_replies_that_waited_to_be_saved`. The older write may now run first. The variant behind an undelivered message is gone, since the reason for a kept reply no longer matters. |
| `a_client_that_has_hung_up_waits_neither_for_a_slot_nor_to_pop` | No blocking pop, and no held request at all. | The first half stays. A plain request of such a client is now held, and is not lost. |
| `a_deep_pipeline_that_is_held_delays_no_write_to_another_slot` | | `a_departed_client_that_is_held_for_a_key_delays_only_the_writes_to_its_own_slots`. An open client delays nobody now. |
| `a_client_that_may_only_read_holds_up_no_write` | | **Given up.** A reader that hangs up can delay writes by the line's bound, about 20,000 requests' work. That bound was a second or more. |
| The two on deferral, and five of the runtime's on closes behind a crowd or in the middle of a turn | A close that is still in the listener's queue, or that comes between a poll and a read, is told first. | **Weaker.** That was the wait for the crowd, which was itself a known bug. Such a client is still protected if it has waited 20 ms, but not if it closed at once. A pause in the middle of a turn is followed by a second poll, which no test forces. `closes_are_told_in_one_turn_and_in_their_order...` remains. |
| `departures.rs` | Random clients: no write after a later one. | The same property. Its clients now close at once in the gentle trials, and have given up in the others. Their unread input takes up to 50 and 500 ms a request, not 1.2 and 5 s, since the line is bounded by work and a real driver reads it at once. |
| The script `master/connection_flood` | A client that closes at once, behind a flood of connections, keeps its order. | **Weaker,** as two rows above. Unchanged, it had 9 of 18 values replaced. Its client now waits 40 ms before it closes. |
| `hanging_up.rs`: `no_write_runs_after_a_close_that_is_behind_unread_requests` | 6,404 writes of a half-closed client to its own key were refused. | The same scene, and all must run. The file's other eleven tests are unchanged. |

## Refusals

| test | change |
|---|---|
| `a_held_request_keeps_no_other_waiting_for_more_than_100_ms`, `hold.rs`'s table, and one assertion in `prices.rs` | They required the early refusal that lost writes. `holding.rs` has four tests of the opposite. |
| `a_refused_write_leaves_nothing_and_reads_go_on`, `a_transaction_does_not_run_unguarded_because_its_watch_was_refused` | The client now reads the refusal before it goes on. Pipelined behind it, the next request is refused too. |

## Review

A second reader compared `departures.rs`, `holding.rs`, `prices.rs`, `hanging_up.rs` and the runtime's tests with release 0.1.0's. Of the deleted `precedence.rs` and `blocking.rs`, it compared the names and five tests with `late.rs`.

- The tests of known bugs that now pass, of held writes and of refusals are as strict about the newer value. Where a refusal was demanded, dropping that is sound.
- **The tests of input "that takes over a second" are not replaced by ones as strict.** Their clients closed at once, and the new ones have waited.
  `departures.rs` avoids the same case: its clients that close at once now have only quick input. The scene is back as an expected failure, `known_bug_a_client_that_has_closed_at_once_with_much_left_to_run_replaces_a_later_write`.
- The rows marked "given up" and "weaker" are as they say, and are not approved as equal. No test is left for them.

## After the review

The expected failure that the review added now passes with its scene unchanged, as `a_client_that_has_closed_at_once_with_much_left_to_run_replaces_no_later_write`.
Beyond the line's bound, the slots that a departed client has yet to write go on waiting. So the three tests that need a client to be passed now fill its output for that, where they gave it much work.

The port's `ordering.rs` now also takes the `-UNAVAILABLE` behind a refusal for a write without effect, which its count then checks.

The simulator's clients did not know `-LATE`, so 3 of 300 wide seeds failed on it. They now take it for a refusal, whose write must have no effect, and fail if it comes without a hang-up.

Every turn that reads now polls again, so a close between a poll and a read is told first once more. That still has no test.

## Second review

A third reader compared each change of the last section, and `connection_flood.py`, with what it replaced.

- The former expected failure keeps its scene and demands the newer value. The tests that pass a client change only how it falls behind. Approved.
- `ordering.rs` still demands the exact count after each refusal. The simulator's clients gain a check, that `-LATE` needs a hang-up. Approved.
- **`connection_flood.py` is not approved as equal.** The old script was right, release 0.1.0 promised what it checked, and it was changed after it had failed. The new one is sound, but checks only a client that has waited.
  What the old one checked is now a known issue, and stands in the changelog. It has no expected failure.

After this review, `connection_flood.py` was put back as it was in release 0.1.0. It fails, and is the reproduction of that known issue.
