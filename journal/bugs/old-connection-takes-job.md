# After a cut, a worker's old connection took its job

**State:** fixed.

**How it showed.** An independent test of 88878fe3 found it (`rust_pop_after_cut_strands_job`). After a cut of 12 s, a job was popped while its worker went on waiting. If no second job came within the receipts' time, the first was lost.

**Cause.** The client had given its connection up, and the node had not. So two waiters had one name in `ONCE`. The old one popped. The new one would have found the receipt, but was run again only while its key existed. The test of such twins had pushed two elements, which hid that.

**Fix.** When a blocking request with a name ends, the node runs all other waiters of that name again. That serves every client that uses `ONCE`. The Rust client's old connection now [pops nothing](../waits-of-the-rust-client.md) in the first place, even at a node of 0.6.0.

**Not chosen.** To close the older waiter when the newer comes: the node cannot tell which connection is the dead one, since the first attempt may arrive last. To wake waiters on each write of their sender's receipts: a sender with many waiters in one slot would wake them all each time.

**Test.** `twins_in_once_both_get_the_only_element`, in [blocking.rs](../../crates/port/tests/port/blocking.rs).

**Cost.** One entry in a set for each waiter in `ONCE`.
