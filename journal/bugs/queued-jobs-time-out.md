# A healthy cluster refused the tail of a pipeline of long requests

**State:** fixed

**Found by** an independent test of the proxy, with the script `queued_jobs_time_out`.

**How it showed.** Of 100 pipelined `ZUNIONSTORE`s, those that had queued for over `--timeout` got `-UNAVAILABLE`.

**Cause.** A long request's first attempt is always refused, so that it comes again on a connection of its own. The proxy took that for a failure after the deadline.

**Fix.** That refusal always earns the next attempt, with 500 ms for redirections. It costs nothing. A real failure of a request that has queued so long still ends it, since the timeout counts from its arrival.

**Test.** `a_long_request_runs_although_it_has_queued_beyond_the_timeout` in the proxy's `safeguards/limits.rs`.
