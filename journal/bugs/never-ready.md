# A proxy with a short timeout never said that it was ready

**State:** fixed.

**How it showed.** With `--timeout 500ms`, `/ready` answered 503 for ever (`proxy/never_ready`).

**The cause.** The links that wait for the next map were closed as silent before the nodes' periodic answer.

**The fix.** Those links may be silent for as long as a node may hold the request.

**The tests.** `a_proxy_with_a_short_timeout_stays_ready` in `crates/proxy/tests/proxy`.

**The cost.** None.

**Attacked.** On real processes, with timeouts of 100 ms to 1.9 s. Each proxy was ready throughout 10 s, not ready after all nodes had been silent for 12 s, and ready again once they answered.
