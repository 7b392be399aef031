# A write that had been applied was answered with an error of its retry

**State:** fixed.

**How it showed.** `proxy/password_change`: writes that got `-NOAUTH` during a change of password had been applied. The audit's `clocks` saw the same with `-ERR sent-ms is too far ahead`.

**Cause.** While an earlier attempt was in doubt, the proxy and the Rust client passed on any error that was not among the known refusals. They could not tell a saved reply from an error that has no receipt.

**Fix.** While a write is in doubt, only a receipt settles it. After an error reply, the request is sent again with `SETTLE` in place of `acked`. The node then does not run it, and answers with an array: of the saved reply, or empty once it has saved a receipt that keeps the request from ever running. Anything else, a refused login included, is `-INDOUBT`.

**Test.** `after_a_lost_answer_only_a_receipt_settles_a_write`, in [doubts.rs](../../crates/proxy/tests/proxy/doubts.rs) and in [the client's outcomes.rs](../../crates/client/tests/outcomes.rs); `a_refused_login_says_nothing_about_a_write_that_was_sent_before`; and `settling_finds_the_saved_reply_or_keeps_the_request_from_ever_running`, in [exactly_once.rs](../../crates/port/tests/port/exactly_once.rs).

**Cost.** `ONCE` has a new form, and an error after a lost reply takes one more round trip. An older node refuses that form, so during an upgrade such an error [can become `-INDOUBT`](old-node-cannot-settle.md).

**What would not do.** Sending `EXISTS` under the write's name, as is done for transactions, cannot tell its own reply from a saved number, nor a saved error from one without a receipt.

**Attacked.** `SETTLE` was read, and run through errors after cut connections on real nodes, where it always gave the right error. Nodes of 3f21284 refuse it, and the client gets `-INDOUBT`. That [stranded the elements of moves](stranded-job.md), which is fixed. No password was changed in these runs.

**Attacked again.** On real processes, a user's password and role were set anew 35 times while nodes failed. Of 180,000 increments through the proxy, none was repeated, and none was applied after an error other than `-INDOUBT`.
