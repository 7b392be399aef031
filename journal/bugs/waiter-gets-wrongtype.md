# A waiter across slots fails if one of its keys gets another type

**State:** fixed in 0.6.0, across slots.

**Found by** an independent test of the clients, `waiter_gets_wrongtype`. It needs no fault, and 0.4.0 has it too.

**How it shows.** A client is blocked in `BZPOPMIN`, `BLMPOP` or `XREAD` of two slots, and another sets one of the keys to a string. The first gets `-WRONGTYPE`. Valkey goes on waiting, and so does a node within one slot.

**The cause.** The proxy polls with the whole command, and each poll checks the types as a new command does.

**The fix.** To ignore the error would be worse: every later poll could fail too, so the client would silently miss the elements of its other keys. So a waiter that meets it polls on with `ACROSS ... RESUMED`, which passes over such keys as a node's own waiter does.

**What is left.** Within one slot, the proxy sends a blocking command anew each minute and after a failover, and that checks the types again.

**The test** is `a_waiter_across_slots_waits_on_while_one_of_its_keys_has_another_type`.
