# A proxy that stops cuts a pipeline at a command that could block

**State:** fixed in 0.6.0.

**Found by** an independent test of the proxy's fixes.

**How it showed.** Clients repeated `RPUSH`, `BLPOP` and `INCR`, or `XADD`, `XREAD` without `BLOCK` and `INCR`, while the proxy got SIGTERM. Some had only a part answered. A library that sends such a pipeline again repeats its first write.

**Cause.** A stop ends a blocked command without a reply, so the input behind it must be dropped. The session does that after every command that has a form with a timeout, and ends a `BLPOP` without trying it once.

**Fix.** Only a wait that was really ended drops the input, and it first gets 100 ms to find what is there. If it came with other requests, it gets `-UNAVAILABLE` and the rest runs.
A lone one still gets no reply, since workers reconnect after a close but may exit on an error. An early nil would have been a wrong answer.

**Test.** `so_it_does_if_that_has_a_command_that_could_block`.
