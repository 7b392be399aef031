# An `LMOVE` between slots left its element in neither list

**State:** partly fixed.

**How it showed.** `proxy/stranded_job`: each worker that hung up during a move lost one job. A destination that was out of reach for longer than `--timeout` did the same.

**Cause.** The move ran inside the session's future, which is dropped with the connection, and each of its steps was given up at the timeout.

**Fix.** The move is a task of its own. A step that is in doubt at its timeout gets the client `-INDOUBT`, and goes on under the same name until it has its reply. If the user's password changes meanwhile, it goes on once a client has brought the new one. If three masters die under a step, the proxy asks for its receipt, and goes on from there. If the destination certainly did not take the element, the element is put back and the client gets the refusal.

**Test.** `a_move_is_finished_although_its_client_is_gone`, `a_move_that_is_in_doubt_at_its_timeout_is_finished_later`, `a_move_is_finished_under_its_users_new_password`, `a_move_under_which_three_masters_die_strands_no_element` and `an_element_that_its_destination_refuses_is_put_back`, in [doubts.rs](../../crates/proxy/tests/doubts.rs).

**Cost.** An unfinished move keeps its element in the proxy's memory, and its client counts toward the limit of clients until it ends.

**What remains.** The element stays in its `-moving-` key if the proxy dies, as the manual has always said. It also stays if a step is in doubt for over ten minutes, and the node has by then dropped the receipts of that time. Nothing can then tell whether the element was pushed, and pushing it again could double it. So the proxy logs the key. `known_bug_a_move_whose_receipt_is_forgotten_leaves_its_element_in_transit` shows that.
