# A message went out behind a write that was in doubt

**State:** fixed

**Found by** an independent test of [the guard against that](wait-confirms-unsaved-write.md), with the script `deep_publish_passes_doubt`.

**How it showed.** A `PUBLISH` behind 1,000 pipelined `SET`s went out although one got `-INDOUBT`. Scripts and transactions had no guard at all.

**Cause.** The guard compared the time of the doubt with the time at which the proxy read the `PUBLISH`. In a long pipeline, that is long after it was sent.

**Fix.** No times are compared. A doubt counts until new input comes after its reply, on a connection whose input had run dry between two requests. Until then, whatever looks as if it publishes is refused.
Any other script runs with its messages withheld. If it has some, they are dropped, and it gets `-INDOUBT`. A lone script within a client's own `ONCE` cannot withhold them, so it is refused.

**What remains.** A client that pauses within its pipeline until the doubt is reported looks like one that has read the reply.

**Tests.** `no_message_goes_out_behind_a_write_in_doubt_however_long_the_pipeline` and the one after it.

**On a busy connection the doubt never ended**, as an independent test of this fix found (`doubt_never_ends`). Its input never ran dry, and each dropped message counted as a new doubt. Those no longer count. A doubt now also ends once the session has taken all the input that had come by then, and 8 MiB more if the socket may have been full. The test is `a_doubt_ends_on_a_connection_that_is_never_idle`.
