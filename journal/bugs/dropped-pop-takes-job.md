# A dropped `BLPOP` of the Rust client took a job that was pushed later

**State:** fixed.

**How it showed.** An independent test of 88878fe3 found it (`rust_dropped_pop_takes_job`). With a timeout around the pop and no fault, 38 to 48 of 200 confirmed jobs were lost. If the thread did other work after the drop, 20 of 20 were.

**Cause.** The drop only told the link's task, which closed the socket when it next ran. The node popped meanwhile. Even a prompt close can be lost on its way.

**Fix.** Dropping a connection that a caller has to itself resets the socket there and then. That covers `call_node`, Redis and Valkey too. A pop under `ONCE` also [gets an offer in place of the element](../waits-of-the-rust-client.md), and so needs no close at all.
The proxy had offers already. All four forms of the script now lose none.

**Test.** `a_dropped_pop_ends_at_once` and `an_element_is_popped_only_for_a_caller_that_is_still_there`, in [rust_giving_up.rs](../../crates/scatterback/tests/real/rust_giving_up.rs).

**Cost.** One more round trip for a pop that has waited. A `watch` that is dropped during its commit is settled by a question, where its own answer was awaited before.
