# `restore` reported success and left out live keys, if its machine's clock was fast

**State:** fixed.

**How it showed.** With a clock that was four minutes fast, a key with under four minutes to live was counted as expired, and not loaded. By reading, with a slow clock `--replace` sent keys that had expired, which deleted the live keys of those names.

**The cause.** `restore` compared each key's expiry with its own machine's wall clock.

**The fix.** It asks a node for the cluster's time before it loads, and counts on from there with its monotonic clock.

**The test.** `the_clusters_clock_says_what_has_expired_and_not_that_of_the_machine_that_restores`, on real processes.

**The cost.** One `TIME` for each node.

**Attacked.** On real processes, with `--replace` and a clock two hours wrong. With a slow one, the live keys were loaded with the right expiry, and the expired one deleted nothing. With a fast one the nodes refused its writes, which [is now fixed](restore-fast-clock.md).
