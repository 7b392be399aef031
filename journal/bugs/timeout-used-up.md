# A command that was pipelined behind a long blocking pop got no retries

**State:** fixed.

**How it showed.** `proxy/timeout_used_up`: after a `BLPOP` that blocked for longer than `--timeout`, `SUBSCRIBE` got `-UNAVAILABLE` from a healthy cluster, and one lost reply gave `-INDOUBT`.

**Cause.** The timeout of all the commands in a buffer began when the proxy read that buffer.

**Fix.** It begins anew after a blocking command, and after a wait for the client to read its replies.

**Test.** `a_command_behind_a_long_pop_has_its_whole_timeout`, in [doubts.rs](../../crates/proxy/tests/proxy/doubts.rs).

**Cost.** None.

**Attacked.** On real processes, behind `XREAD BLOCK`, `BZPOPMIN`, `BLMOVE`, `BLMPOP`, a `BLPOP` on two slots, and four short pops in a row. An `INCR` whose reply was lost was repeated and counted once, and a `SUBSCRIBE` succeeded.
