# The proxy's limit on memory bounded nothing during an outage

**State:** fixed.

**How it showed.** With a limit of 32 MiB, clients that sent 1 MB and gave up took the proxy to 608 MiB (`proxy/proxy_memory`).

**The cause.** An evicted client stopped counting at once, but its requests stayed until their timeout.

**The fix.** They count until they end. While they keep the sum above the limit, the proxy reads nothing more from clients that hold more than a small share.

**The tests.** `the_requests_of_evicted_clients_count_against_the_limit_on_memory` in `crates/proxy/tests/safeguards`.

**The cost.** Once the limit is reached in an outage, large requests wait, also those for healthy nodes. Small ones go on.
