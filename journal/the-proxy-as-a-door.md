# The proxy as a door

Up to release 0.5.0 the proxy judged why each client had closed, and told the master how careful to be. Each repair added a state or a timer, and a dozen known issues remained.
Now it dates each write, looks once after `-LATE`, and keeps the order of closed clients ([the rule](../docs/rules.md#no-late-writes)). The logic is [`Visitor`](../crates/protocol/src/door.rs), which the node shares.
The order is not shared, since the node's line is by slots and the proxy's by keys.

## Input without a date

A Unix socket has none, nor has any socket under gVisor. Release 0.5.0 only warned. Refusing to start for that alone would shut out a common sandbox.

- *The date of the read* lets a write that has lain in the socket during a pause replace a newer one.
- *The date of the last empty poll, always,* makes every write after a stall late once.
- **Chosen:** the date of the read, once a later poll has shown no close, and otherwise that of the last poll before the close. It costs a poll for each read, only on such sockets, and an idle proxy polls every 5 ms.

That needs `POLLRDHUP`. We took it for granted, and under the gVisor of 2022, which lacks it, 50 of 50 newer values were still replaced. There a proxy or node refuses to start. A gVisor that has it is known to us only as the tests' fake.

What remains errs toward leaving an unread write out. Under gVisor, two TCP clients that both hang up during one pause cannot be put in order if one is not yet accepted.
Making each late for the other would lose the newer write of every client that connects, writes and closes, so they go in the order of connection.

## A full socket

A close can be stuck behind it, and the rest of the input then arrives with fresh dates. So such input is `seen` only as of the last sign of life: a reply that is acknowledged, or a socket that has stayed open with room.
Its date stays that of its arrival. With the earlier one, a loader that is there would get `+OK` for a write that an older one could then replace.

## Other choices

- **One offset for each span of time.** With only the latest, a correction would reorder two dates of one door, which the master compares exactly. After a hidden pause it would also move old dates forward.
  The simulator found the exception: a first answer that took 800 ms put dates 400 ms late for good. So an offset that may be off by over 20 ms gives way to a better one, and until then signs of life count from the earliest time that they can mean. That exception was a bug, and [is gone](clocks-that-lag.md).
- **The 20 ms for unknown keys count in polls as well as in time.** Otherwise a pause of the proxy would use them up before the closed client's input was looked through.
- **Known keys are held for as long as it takes**, but after a second only at the masters that hold the client up. Otherwise one dead master would stop a loader's keys everywhere.
- **A flush has two passes.** It cannot be refused whole, since it is not atomic. The first leaves newer keys, and only a client that is still there gets a second.
- **Messages and settings still depend on whether the client had waited.** They have no keys to be late by. The same test picks whom a proxy drops when closed clients crowd it, so those that close at once lose nothing.
- **`link_clock.rs` stays** while clusters at level 8 must be served, since they have no common clock. It is idle from level 9 on.
