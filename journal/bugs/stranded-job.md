# An `LMOVE` between slots left its element in neither list

**State:** partly fixed.

**How it showed.** `proxy/stranded_job`: each worker that hung up during a move lost one job. A destination that was out of reach for longer than `--timeout` did the same.

**Cause.** The move ran inside the session's future, which is dropped with the connection, and each of its steps was given up at the timeout.

**Fix.** The move is a task of its own. A step that is in doubt at its timeout gets the client `-INDOUBT`, and goes on under the same name until it has its reply. If the user's password changes meanwhile, it goes on once a client has brought the new one. If three masters die under a step, the proxy asks for its receipt, and goes on from there. If the destination certainly did not take the element, the element is put back and the client gets the refusal.

**Test.** `a_move_is_finished_although_its_client_is_gone`, `a_move_that_is_in_doubt_at_its_timeout_is_finished_later`, `a_move_is_finished_under_its_users_new_password`, `a_move_under_which_three_masters_die_strands_no_element` and `an_element_that_its_destination_refuses_is_put_back`, in [doubts.rs](../../crates/proxy/tests/doubts.rs).

**Cost.** An unfinished move keeps its element in the proxy's memory, and its client counts toward the limit of clients until it ends.

**Second fix.** The element was still stranded if the node had forgotten a step's receipt, if the user lost the right to write during the move, or if a node of the last release refused the push after a lost reply. The push is now a script that also leaves a mark, named like the `-moving-` key
but ending in `-arrived`. The mark is deleted last. When no receipt settles the push, the proxy looks for the mark under the same sender's next number, which also keeps a lost attempt from running later. A forgotten first step is settled by looking at the `-moving-` key, and the other steps may be repeated.
That costs a fourth write for each move. The tests are `a_move_whose_receipt_is_forgotten_goes_on_from_what_the_keys_hold`, `an_element_is_put_back_although_an_old_node_cannot_settle_its_push` and `a_move_is_finished_once_its_user_may_write_again`.

**What remains.** The element stays in its `-moving-` key if the proxy dies, as the manual has always said, or is stopped before it can finish. In that second case the proxy logs the key. No order of steps avoids this, since two slots cannot be written at once: pushing first would double the element instead.
Another proxy could finish the move only if it could find such keys, and knew that the first proxy was gone for good. Proxies know nothing of each other. `known_bug_a_proxy_that_dies_during_a_move_leaves_its_element_in_transit` shows it.

**What an operator can do.** Find the keys with `SCAN 0 MATCH *-moving-*`, and take those that stay. If another key has the same 32 digits and ends in `-arrived`, the element is at its destination, so delete both. Otherwise move the element back to its source, which is in the same slot.

**Attacked.** Five clients moved 50 elements on real nodes, while some 400 connections were cut before or after the node had the request, and two nodes were killed. On new nodes nothing was stranded. On nodes of 3f21284, 25 elements were, because those nodes do not know `SETTLE`. After the second fix none was. The forgotten receipt and the lost role were tried only against scripted nodes.

**Attacked again.** Moves with the mark were run on real nodes with empty and binary elements, and with sizes up to the largest, which is refused and stays in its list. On nodes of 3f21284, about 1,000 moves met cut connections and two kills. No element was lost, doubled or left in transit.
