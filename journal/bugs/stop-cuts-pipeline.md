# A proxy that stopped cut a pipeline in two

**State:** fixed.

**Found by** an independent test of the clients, `stop_cuts_pipeline`.

**How it showed.** In six clean restarts of a proxy, redis-py applied 31 to 38 increments twice, against 2 or 3 with 0.4.0. It sends a whole pipeline again if only a part is answered.

**The cause.** A session took no further request once the proxy was stopping. [Since scripts hold back what follows them](script-overtaken.md), a session is often in the middle of what it has read.

**The fix.** A stop lets a session finish what it has read, unless a blocked command has been left unanswered. `QUIT` and the other ends still act at once.
An independent test then cut pipelines of over one read, and those with a pop that had not blocked. So a session now also reads on for half a second, while it need not wait for input. A slower pipeline can still be cut, as by any broken connection, and at times one with `BLPOP`.

**The tests** include `a_proxy_that_stops_finishes_a_pipeline_that_it_has_read`. We saw no cost.
