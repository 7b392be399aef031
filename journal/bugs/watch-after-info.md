# go-redis 8 reported success for a transaction that never ran

**State:** fixed. We had [left it open](../refused-watches.md#success-for-a-transaction-that-never-ran) for connections that begin with a bare `info`.

**How it showed.** With go-redis 8.11.5, an outdated map, no redirects and `info` on each new connection, 163 of 200 `Watch`es returned nil without having run. Now none does.

**The cause.** That library loses the error of a `WATCH` that gets `-MOVED`. ioredis 5 sends the same bytes and needs a redirection, so such a connection got one.

**The fix.** It gets `-CLUSTERDOWN`. go-redis keeps that error. ioredis reads the map again for it, and repeats the command. We had only looked for a way to tell the two apart, and not for an answer that suits both.

**The cost.** A `WATCH` of ioredis before 5.8 for a slot that has moved waits for its `retryDelayOnClusterDown`, which is 100 ms, and fails if that is set to 0. With ioredis 5.4.1 and a map that was made wrong each time, 20 of 20 succeeded, in 9.7 s on an overloaded machine where `-MOVED` had taken 0.1 s.

**The test** is `so_is_a_nameless_client_that_greets_as_go_redis_does`.
