# Late writes: one rule at the master

*[abandoned-writes.md](abandoned-writes.md) has replaced this design, and its model.*

## The problem

A client sends a write, gives up, closes, and writes the key again. The first write must not run last. An audit saw that happen at the end of a failover, and a script then replaced 121 of 576 newer values.

Up to 72ec694d, nodes and proxies each tried to keep such writes in order, with claims that lapsed, waits for resets, and the kernel's dates of packets ([the history](bugs/precedence.md)).
That took about 3,400 lines and 18 timers. Each fix bred new cases, 24 tests were expected to fail, and healthy loaders were refused.

## What no server can do

Linearizability lets an unanswered write take effect once, at any later time, so none of these cases breaks it. Valkey 9.1 brought back the older value in 20 of 20 tries behind 40 kB of pipeline.

A server sees only packets and their times. In each row, two clients cause the same packets at the same times, and need opposite results. So any server fails one of them.

| the packets | one client | the other | we serve |
|---|---|---|---|
| `SET k new`, and later `SET k old` and a close on another connection | It sent `old` first, and the network delayed it. | A stranger who writes last, and wants no reply. | the stranger |
| `SET k old` and a close at one proxy, and then `SET k new` at another, which runs first | It closed at once, and wrote again. | One who wants no reply, and a stranger. With `INCR`, dropping the first would lose a count. | the one who wants no reply |
| A write, 100 ms of silence, and a close. Then another's write of the key. | It timed out, and wrote again. | It has only ended its input, and still reads. | the first, unless a reply's acknowledgement tells them apart |

`ONCE` makes the packets differ, and so closes the first two rows exactly: a name's later write bars its earlier ones in that slot.

## The options

| option | result |
|---|---|
| Keep the order of all departed clients' writes (72ec694d) | 121 of 576 replaced at a failover, and 60 of 60 at a paused proxy. It cannot reach across proxies. |
| Nothing | 259 of 578. |
| A deadline on each write | Its whole length is a window, and every write in a backlog is refused. The model's `DeadlineAlone` shows the second. |
| A fence by the client's name | A pool's connections share a name, and would fence each other. |
| **A stamp that counts only in a conflict** | 0 of 525 and 0 of 60, in a prototype with one clock. It lost the client that closes at once and writes again at the same proxy (41 of 60). |
| **That, and a line of departed clients** (602549fa) | This is the choice. |

## The design at the node

[The rule](../docs/rules.md#no-late-writes) has three parts, and [a model](../testing/model/src/late.rs) with nine planted flaws.

- **The ring** has the hashes of the last 131,072 keys that write commands have named. A prompt write adds to it and compares one time. Only an expired stamp has the ring indexed, from that stamp on.
- **Its start at a change of owner.** Saving a write renews the lease, so a dead master ran no saved write later than one lease before its lease ended. Backups now say how long ago that was, and the manifest passes it on.
  With the manifest's own arrival as the start, a client that half-closed during an outage lost the write to its own key. A move starts the ring at its first chunk.
  The start is one time for the whole node, since a needless conflict costs only a round trip. Beside a backup or a coordinator of release 0.1.0 it is merely later.
- **The node as a sender.** The driver tells of each hang-up before a turn, so an open socket that is not full needs no stamp and no system call. Only a loader's socket is looked at.
- **The line.** A client that hangs up gets a number, and later writes wait for it. The bound is 20,000 small requests' work and no time, so a pause cannot use it up. Beyond that bound, or once it waits for a key, the rest of its input is read and scouted, and only the slots that it has yet to write wait.
  A client that has given way must also acknowledge a reply before a contested write runs, which covers scripts that name no key.

The stamp travels in a word of `ONCE`. A command of its own would cost a parse for each write, and a stamp in the sender's clock would become *later* with each delay, which is the unsafe side.

## A master whose clock has stood still

After a hidden pause, an abandoned write's stamp had not expired by the master's clock, and it replaced a newer value in 2 of 1,500 seeds. Nothing in that write shows the pause, but the newer write can.
So a stamp also says when it was sent. One from the future tells the master how much time it has lost, which it takes off all stamps and adds to its readings. That costs 8 bytes and one comparison.

| version | first of the script's twelve seeds to fail | why |
|---|---|---|
| The master takes the lost time from stamps. | 7 | By reading, a proxy set its idea of the clock back at the next reading, and then had nothing to show. |
| A proxy never sets it back. | 3 | The lost time was too short by the write's time on the way. |
| **The master adds 20 ms to each pause that it learns of.** | none | An early stamp costs only a round trip. |

A newer write that comes from a direct client, or over a link that is newer than the pause, has no clock to show. To the master, that is a write which the network has delayed.

## Wrong guesses

- **That only the slot of the held request need wait.** Random clients in `departures.rs` showed a write passing one that lay behind the held request, for another slot. The line now parses ahead for those slots.
- **That the order could simply end at the bound.** A review of the changed tests showed that release 0.1.0 had kept it. Scouting keeps it for the price of the named slots' waits.
- **That a client which awaits an acknowledgement may leave the line.** It was then passed, proved alive, and ran last.
- **That a client still in line needs no check.** That would spare some half-closed clients their `-LATE`. But it would lean on every close being told in time, so it was not built.
- **That a stuck close is best found by reading on.** That alone would keep 16 MiB for each loader of a hot key. An acknowledged reply vouches for a full socket for nothing, so reading on is the last resort.
- **That the kernel's dates say how long a client has waited.** When a paused node reads a full socket, the rest and the close arrive together, so a client that had given up passed for one that closed at once.
  `master/paused_node` found that. Such a wait now counts from the last sign of the client.
- **That a late write which is held always wants a look.** After a reset none can tell more, and the port asked for ever. The real driver was unharmed, but one wide seed in 600 never ended.
- **That a second poll is needed only after a pause.** An audit under hidden pauses lost one newer value among 3,382 clients that gave up. By reading, a pause between a poll and its reads lets the newer write in ahead of the close,
  and a clock that stands still does not show it. So every turn that reads polls again, as release 0.1.0 did. That cause is not proven, and no test forces it.

## The cost

Nine timers went and one came. In the port's benchmark, a pipelined `SET` took 1,215 to 1,690 ns before, and 1,081 to 1,565 ns after, in three alternating runs.
The machine was too busy to show a difference. Behind clients that keep hanging up on slow scripts, `master/hang_up_chain` had a median wait of 24 ms for a write, and 816 ms at most.

## What is left

This was so in release 0.2.0. [A later entry](late-repeats.md) deals with the grace and the loaders.

- After a `-LATE`, an open client gets 20 ms more, or a hot key could starve it. A client that gives up and writes again within those can be overtaken. The model states that exception.
- A client that closes at once is not ordered if it is behind over 128 connections in the listener's queue. Keeping that made every write wait for a flood of connections.
- A client that only ends its input loses its place if it leaves 8 MiB of replies unread, or for a script that names no key beyond the bound. Otherwise it could stop others' writes for ever.
- A node that is short of buffer memory stops reading on. It then runs a write whose close may be stuck, and scouts only what it has.
- On a machine with a load of about 75 on 32 cores, half-closing loaders of a hot key lost 1 write of 160,000 through the proxy, in 2 of 23 runs at 9f9bfffc. That was not traced. A loader's first write has no reply to vouch for it.
- A relay that acknowledges data for a closed client makes it look alive.

## A second reader's attacks

These ran against real processes, at a node and at the proxy.

**Healthy writes were dropped, with no fault at all.** After one value of 40 kB, a connection stayed in doubt about a full socket for good. A later `INCR` with a close then counted as given up long ago, and was lost in 20 of 20 tries if anyone had written its key since.
At the proxy, so was a large value or 2,000 commands on an idle connection. Release 0.1.0 lost none. Now the doubt ends once the socket has had room for 10 ms (06d75d60).
And after a lull the proxy looks at a pile of input *before* it reads, since a read lets in the rest and spoils the kernel's dates. That costs one `ioctl` for a request after a lull, and one for each read of 1 kB or more. We did not measure it.

| remedy at the proxy | healthy writes | 900 kB given up at a paused proxy |
|---|---|---|
| None | 20 of 20 lost | 0 of 10 replaced |
| Forget the doubt when all is answered and the socket is empty (718e50df) | lost after a lull of over 250 ms | 10 of 10, since that also holds in the middle of a request |
| Look before the read, and end the doubt by time | 0 of 180 | 0 of 10 |

A short read of TLS does not show that the socket is empty, so the kernel is asked. Some values are still replaced over TLS, 37 of 120 in the worst scene. Their number matched the sockets whose last data the kernel dated after the close, about 220 ms after the rest.
We take that for a retransmission into a full socket, and so for a write that the network has delayed.

**A paused proxy cannot always see a wait.** The kernel dates only a socket's last data, and nothing on a Unix socket. With `QUIT`, the farewell of TLS or a Unix socket, 10 of 10 values that were written at another proxy were replaced.
Taking every close in a pause for a timeout would drop the writes of those who want no reply. So this stands in the guarantees.

**What held.** Ten kinds of client appended to lists beside a rival, through 13 deaths and many pauses of nodes and proxies. They were redis-py with and without TLS, a loader like `redis-cli --pipe`, one with replies off, a client's own `ONCE`, split transactions, and loaders that half-close: by TCP, a Unix socket, a relay and a proxy of 0.1.0.
Of 856 lists, five had a `-LATE`, all from loaders that half-close, and the rest were exact. With nodes of 0.1.0, all 540 were exact.
Such a loader got no `-LATE` without faults or during orderly stops, and 12 in 58 runs with a proxy that was paused for up to 700 ms. Its close is then stuck behind a full socket, like that of one who has given up.
A flush, or 140,000 other keys, while a proxy was paused cost no client its write, whether it stayed or closed at once. The writes of those who had given up did not run.
