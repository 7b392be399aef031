# A long wait of the Rust client failed because of an old crash

**State:** fixed.

**How it showed.** An independent test of 88878fe3 found it (`rust_long_pop_forgotten`). A `BLPOP q 0` outlived a crash. When a job came 12 minutes later, the worker got `Unknown(FORGOTTEN)`.

**Cause.** The request kept its first `sent-ms` and stayed in doubt, until the slot's watermark had passed it. A crash after a wait of 12 minutes would have done the same.

**Fix.** The client [waits in slices of a minute](../waits-of-the-rust-client.md), as the proxy does. The nil at the end of one is a receipt, which ends any doubt. The next has a new name and time, and counts its masters' deaths anew.

**Test.** `a_long_wait_takes_a_new_name_every_minute_and_so_outlives_a_doubt`, in [connections.rs](../../crates/client/tests/outcomes/connections.rs).

**Cost.** One small write a minute for each waiter. `CLIENT UNBLOCK` without `ERROR` passes for the end of a slice.
