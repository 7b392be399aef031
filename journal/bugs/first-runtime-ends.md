# A Rust client that outlived its first runtime followed no failover

**State:** fixed.

**How it showed.** An independent test of 88878fe3 found it (`rust_first_runtime_ends`). The client worked on a second runtime until a node crashed. That node's keys then failed for good.

**Cause.** The task that follows the map and the clock was started once, and ended with its runtime. Connections were opened again, so nothing showed it.

**Fix.** The task holds the only permit of a semaphore. A request that finds the permit free starts the task on its own runtime. One that waits does so as soon as the permit is free.

**What remains.** A runtime with one thread that exists and is not run still holds up its tasks. The manual says so.

**Test.** `a_client_that_outlives_its_first_runtime_follows_a_failover`, in [connections.rs](../../crates/client/tests/outcomes/connections.rs).

**Cost.** One atomic load for each request.
