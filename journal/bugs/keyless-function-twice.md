# An `FCALL` without keys ran twice

**State:** fixed

**Found by** an independent test of the clients, with the script `keyless_function_twice`.

**How it showed.** A call's reply was lost, and its library was replaced before the retry. It paid 100 coins in place of 50. If the library was deleted, it paid and answered "Function not found".

**Cause.** The receipt lay in the slot of the first key that the code touched. [For scripts](script-twice.md), that slot depends on the request alone. A function's code is no part of its request.

**Fix.** Within `ONCE`, a node refuses to run a function in a request that has no slot yet, alone or in a transaction. The proxy and the Rust client then send it across slots, with a fixed home.
`SETTLE` still runs the code to find the slot, since an attempt at a node of 0.4.0 may have left a receipt there.

| option | verdict |
|---|---|
| The node itself goes across slots, with the slot of the function's name as the home. | Not built. It would spare a direct client's own `ONCE` the error. But a retry that spans the upgrade would not find the old receipt, and would run twice with no change of code. |
| Refuse only if the libraries have changed since `sent-ms`. | Not built. A clock would then decide whether a request runs twice. |

**Cost.** Such a call takes one more round trip, and is a trade. A direct client that wraps it in `ONCE` itself must declare a key. The proxy never allowed that form.

**Test.** `no_receipt_lies_where_the_code_of_a_function_has_put_it` in the client port's `functions.rs`.

## A bug in the fix

An independent test of the upgrade, `old_proxy_fcall`, crashed a node while the proxy was still that of 0.4.0. Such calls got `-INDOUBT`, or an error about a `ONCE` that their client had not sent, in 5 of 5 runs.
We had assumed that 0.4.0 answers the refusal with a trade. It drops the `ONCE` instead.
That also lost data: in `old_proxy_fcall_late`, abandoned calls replaced 28 to 36 of 360 newer values after a brief cut. Both scripts now behave.

A connection with `CLIENT NO-HOLD ON` now gets the error for a script that strays to another slot, which every release answers with a trade. Refusing only from level 8 would have left old Rust clients exposed from then on.
The cost: 0.4.0's proxy ends a watched transaction with such a call with nil once, as after any first stray. And at level 6, where no function exists, the call gets that error in place of "Function not found".
`our_own_clients_are_told_to_send_a_call_without_keys_across_slots` failed without the change.
