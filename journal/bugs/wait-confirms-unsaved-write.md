# At the proxy, `WAIT` confirmed a write that was not saved

**State:** fixed

**Found by** an independent test with a recorded load, with the script `wait_confirms_unsaved_write`.

**How it showed.** An outage outlasted `--timeout`, and a loader with its replies off got 3 from `WAIT 3 0`. Its key still had the old value.

**Cause.** A node's `WAIT` relies on the order of replies on its own connection. The proxy waited until the client's writes were *answered*, and `-INDOUBT` is an answer.

**Fix.** The proxy remembers that a request of the connection has ended in doubt. `WAIT` and `WAITAOF` then give an error, and close the connection. A `PUBLISH` or `SPUBLISH` that the proxy had read before the doubt arose is refused.

Answering 0 once would mislead a client that asks again. Answering 0 for ever would spoil a pooled connection for good.

**Cost.** A new connection. The messages of a *script or transaction* behind a write in doubt still go out, as do its writes.

**Test.** `neither_wait_nor_a_message_vouches_for_a_write_that_is_in_doubt` in the proxy's `safeguards/messages.rs`.
