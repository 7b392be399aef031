# A pop of the Rust client failed if it was polled late

**State:** fixed before any release. An independent test of b6ccead2 found it (`rust`, mode `late`).

**How it showed.** `BLPOP k 1` had an element pushed in time, and its future was next polled 6.5 s later. It returned `NoEffect("LATE …")` in 3 of 3 runs. The element stayed in the list.

**The cause.** A node [only offers the element](dropped-pop-takes-job.md), and the client took up an offer only before the request's deadline.

**The fix.** An offer that ends a wait leaves the request its whole `timeout`, from when it is read. An attempt that has no wait left renews nothing, so the request still ends.

**The cost.** Such a pop can take an element after its own time is up. Its caller is there to get it.

**The test** is `a_pop_that_is_polled_after_its_deadline_takes_up_its_offer`.
