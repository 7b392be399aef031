# The proxy's limit on memory bounded nothing during an outage

**State:** fixed.

**How it showed.** With a limit of 32 MiB, clients that sent 1 MB and gave up took the proxy to 608 MiB (`proxy/proxy_memory`).

**The cause.** An evicted client stopped counting at once, but its requests stayed until their timeout.

**The fix.** They count until they end. While they keep the sum above the limit, the proxy reads nothing more from clients that hold more than a small share.

**The tests.** `the_requests_of_evicted_clients_count_against_the_limit_on_memory` in `crates/proxy/tests/proxy`.

**The cost.** Once the limit is reached in an outage, large requests wait, also those for healthy nodes. Small ones go on.

**Attacked.** On real processes, with thirteen kinds of request and a limit of 32 MiB. Two gaps were found, and each has a test that fails without its fix.

- A command such as `SCRIPT LOAD` or `SUBSCRIBE` ends with its evicted client, but its bytes stay in the buffer of a shared link. That took the proxy to 576 MiB. Clients that hold more than their share now also wait while the links have more than the limit unsent
  (`what_evicted_clients_have_left_on_a_link_counts_against_the_limit_on_memory`).
- A short request counted only for its own bytes, so pipelines of `INCR` took the proxy to 217 MiB. Each request now counts for 512 more bytes in each of its slots (`a_short_request_counts_for_more_than_its_bytes`).
  So a client can have fewer commands under way if they span thousands of slots.

The highest peak is now 136 MiB, of which the idle proxy takes 13. The limit counts each request once, and the proxy holds copies.

In a second attack, `what_evicted_clients_have_left_on_a_link_counts_against_the_limit_on_memory` failed with the links' bytes left out. By reading only, we found that every way for a link to end gives its bytes back.
