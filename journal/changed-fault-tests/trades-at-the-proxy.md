# The proxy's tests, once requests span slots

The proxy's three protocols for split writes are gone, and so are the steps that these tests interrupted. A review found four of the replacements weaker, and the last paragraph says what was added then. That has not been reviewed.

| test | change | why |
|---|---|---|
| `known_bug_the_rest_of_a_split_transaction_pushes_after_a_newer_push`, `a_late_part_of_a_split_transaction…` | Replaced by `a_trade_that_was_given_up_has_no_effect…`, with the known bug's pushes, and by four tests of late trades in the port's `trades.rs`. | No proxy of this release finishes a late part. Nodes still take such parts from proxies of 0.3.0, bug included, and the port's other tests of that stay. |
| `a_split_transaction_whose_every_part_is_late…` | Renamed. | |
| `a_split_transaction_holds_up_no_write_to_a_slot_that_it_has_written` | Replaced by `a_departed_clients_trade_holds_up_only_the_keys_that_it_writes`. | No slot is written before the others any more, so a write to `a` must now wait too. |
| `nor_does_a_watched_transaction_that_has_left_just_before_the_close` | It delays any command that ends in its `WATCH`. | That is wrapped in `ACROSS`, so the delay had gone. |
| `a_clients_own_once_runs_once…` | Its two cases of `-CROSSSLOT` are gone. | They now run, as the real `a_clients_own_once_runs_a_trade_once…` checks. |
| `giving_up.rs`, `left_behind.rs` | Their scripted nodes claim level 7. One case looks for the move in place of its `LLEN`, and one is new. | Their writes across slots would be refused. |
| Four tests of a split transaction's messages, in `messages.rs` | Replaced by the real `the_messages_of_a_trade_come_in_order_and_after_its_writes`. | The proxy sends one request, so a scripted node has no order to see. |
| In `doubts/moves.rs`, the tests that lose a proxy, a master or a reply at one step of a move or a renaming, and `a_second_copy_of_a_renamed_key…` | Replaced by `a_move_or_a_renaming_is_whole_or_undone_if_its_proxy_dies` and `a_move_under_which_masters_die_moves_one_element`. | There is one step, and `doubts.rs` covers the doubts of one write. |
| The tests there of settling abandoned moves | Replaced by two that begin from the keys that an old proxy leaves at each step. | No proxy of this release leaves any. |
| The tests there of workers that hang up, of refusals, and of blocked moves | They stall or count the trade in place of a step or of `LLEN`. | A move sends neither. |
| The real tests that expect a refusal across slots | Their proxy has `--split-writes=off`. A `WATCH` of two slots is accepted, and its `EXEC` refused. `MSETNX` works with the flag. | The default has changed. |

The pop of several slots now runs with and without the flag. `a_move_that_stays_in_doubt…` has the three deaths, `-FORGOTTEN` and the timeout again, and accepts `-INDOUBT` as for any one write, where the old steps could look at the transit list.
Settling has tests under a client's login and for a newer list's expiry, and the port's `a_trade_publishes_only_once_its_verdict_is_saved…` holds the saves back. No test has an old proxy's slow step after a new proxy has settled its move.
