# A client that had blocked for a minute at the proxy lost its turn

**State:** fixed, from feature level 8 on

**Found by** an independent test of the proxy, with the script `long_wait_loses_turn`.

**How it showed.** A client that had waited in `BLPOP` for 63 s was served after one that had waited for 53 s.

**Cause.** The proxy cuts a wait into requests of 60 s, since receipts expire, and each queued anew.

**Fix.** [`CLIENT WAITER`](closed-waiter-pops.md) says how long the client has waited, and the node orders its line by that. One request for the whole wait was not built: after ten minutes, a failover would leave it in doubt.

**What remains.** Between two requests, the client is out of the line for one round trip. A later client can get an element that comes just then.

**Test.** `a_proxys_waiter_stands_in_line_by_all_the_time_that_it_has_waited`. It replaces an expected failure, which demanded that the wait not be cut.
