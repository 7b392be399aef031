# No write passes a client that has left

Release 0.2.0 [replaced the machinery for departed clients](late-writes.md) by a stamp and a line. Three holes were left outside the proxy, and the first had been closed in release 0.1.0.

## Connections that wait to be accepted

A client connects, writes, closes at once, and writes again over a connection that it had. Behind a flood, the node accepted the first connection some turns after it had run the second write.
`master/connection_flood` had 27 of 36 newer values replaced. And closes were ordered by the kernel's ticks, so two within one tick of a pause could change places.

Only accepting a connection shows whether it has a write. So either that write can be overtaken, or later ones wait for the listener's queue.

| option | verdict |
|---|---|
| Accept the whole queue in one turn | The queue holds up to 16,384, and no turn may be that long. Not built. |
| Read nothing while there is a queue | Reads would wait too, and a flood never ends. [Tried before](bugs/precedence.md). |
| The driver keeps its news back in batches (release 0.1.0) | Right, but it took a file of its own, and three calls into the port for each read. |
| **Places in the line are times** (3f0c2967) | Chosen. |

A close gets the kernel's date of the connection's last data, and a write the time at which the port first sees it. The driver tells of each close at once, and says up to which time it has accepted all connections.
A write with a later number waits. Without a queue, that is one store in each turn. The dates are by the wall clock, and a step of it reversed two closes in release 0.1.0. The kernel's ticks now say on which side of a step a date lies, which settles any step of over two ticks.
After a smaller one, both orders give the same dates and ticks.

| flood, on a busy machine | replaced | median `GET` | median `INCR` |
|---|---|---|---|
| release 0.2.0 | 27 of 36 | 19 ms | 32 ms |
| now | 0 of 31 | 19 ms | 181 ms |
| now, with resets | 0 of 54 | 15 ms | 108 ms |
| now, beside 300 pipelining clients | 0 of 28 | 19 ms | 276 ms |

A connection that has hung up without a byte is now dropped as it is accepted, and never reaches the port.

Reading the old tests showed a fourth hole. After a pause, a full socket behind more than a turn's reads or accepts was dated by the turn before its read, when the newer write had run already. The driver now remembers since when each socket has waited.

## A departed client with much left to do

The line gave up in three cases, since otherwise one client could stop others' writes for ever.

| case | before | now |
|---|---|---|
| It leaves 8 MiB of replies unread. | Later writes passed it. | The slots that it has yet to write wait. If it takes no reply for a second while a write waits, the rest runs without replies. |
| A script without keys, or a flush, lies beyond the line's bound. | It was passed, and had to prove that it still read. | All writes wait until that request has run. |
| The node lacks the memory to read the rest. | Only what had been read counted. | All writes wait until the rest has been read. |

Dropping the rest of a stalled client would lose the writes of one that wants no replies. Muting it loses only replies that it has not come for. With nobody ever passed, the demand for an acknowledgement is gone.

**A wrong guess.** We let every script without keys hold up all writes. `master/hang_up_chain` then failed: its median wait rose from 26 to 1,586 ms, behind scripts that only count.
A script can run a command only by naming `redis`, `server`, `_G`, `load` or `loadstring`. One that names none now holds up nobody, and the median is 21 ms. For the others no test can exist, since a script may compute its key from the data.

## The Rust client

Its connections are shared, so no close shows that a write was given up. On one connection the order held anyway. After a broken one, or from the connection of a `WATCH`, the older write could run last.

| option | verdict |
|---|---|
| The next write takes over the sender's name, and so bars the older one | It is free, but bars only one write, and only for the one that took the name. |
| Settle in the background at once | A task would outlive its caller, and send a fatal script to master after master. |
| Stamps, as the proxy has | They need the master's clock, and leave 20 ms open. |
| **The next write to the slot first settles the abandoned ones** | Chosen. It is exact, and costs one load while there are none. |

That makes the next write take two round trips. Callers that give up after one and a half would then never succeed again, so the abandoned attempt's own answer is awaited first, and usually makes the question needless.
A write that had not left the queue is still never sent. Another client's write is not ordered with the abandoned one, which to the node is a write that the network has delayed.
