# A proxy that stops cuts a pipeline at a command that could block

**State:** open. No fix was tried.

**Found by** an independent test of the proxy's fixes.

**How it showed.** Clients repeated `RPUSH`, `BLPOP` and `INCR`, or `XADD`, `XREAD` without `BLOCK` and `INCR`, while the proxy got SIGTERM. Some had only a part answered. A library that sends such a pipeline again repeats its first write.

**Cause.** A stop ends a blocked command without a reply, so the input behind it must be dropped. The session does that after every command that has a form with a timeout, and ends a `BLPOP` without trying it once.

**Test.** `known_bug_a_proxy_that_stops_cuts_a_pipeline_at_a_command_that_could_block`.
