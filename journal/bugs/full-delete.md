# At `-OOM`, commands that added nothing failed through the proxy

**State:** fixed.

**How it showed.** `proxy/full_delete`: `LPOP` of an empty list and a reading `EVAL` got `-OOM`, and a `DEL` of several keys waited for the timeout.

**Cause.** A record that held only a receipt counted as growth.

**Fix.** Such a record draws on [the allowance for receipts](receipts-fill-reserve.md).

**Test.** `a_full_node_answers_requests_that_add_nothing_but_their_receipts`, in [exactly_once.rs](../../crates/port/tests/port/exactly_once.rs).

**Cost.** A full node may hold up to 0.5% more.

**Attacked.** On a full cluster of real nodes, with eleven other commands that add nothing, through the proxy. All were answered. After a direct client had used up the allowance with 30,000 new ids, `DEL` still worked, directly and through the proxy.
