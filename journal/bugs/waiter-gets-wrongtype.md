# A waiter across slots fails if one of its keys gets another type

**State:** open.

**Found by** an independent test of the clients, `waiter_gets_wrongtype`. It needs no fault, and 0.4.0 has it too.

**How it shows.** A client is blocked in `BZPOPMIN`, `BLMPOP` or `XREAD` of two slots, and another sets one of the keys to a string. The first gets `-WRONGTYPE`. Valkey goes on waiting, and so does a node within one slot.

**The cause.** The proxy polls with the whole command, and each poll checks the types as a new command does.

**Why it is open.** We tried no fix. To ignore the error would be worse: every later poll could fail too, so the client would silently miss the elements of its other keys. The polls would have to leave out the key for as long as it has the wrong type.

**The expected failure** is `known_bug_a_waiter_across_slots_fails_if_one_of_its_keys_gets_another_type`.
