# A close that cannot be dated

**The kernel's ticks can show that a client has waited, but never that it has not.** Only the server's own clock shows that. Where neither decides, the write keeps its place, and is refused if it could replace another sender's.

## The problem

An audit lost 4 of about 26,000 newer values to clients that had given up after 22 ms. The ticks had stood still during their waits, so they seemed to have closed at once, and such a client's writes were never late.
[The first answer](interrupted-looks.md) lowered the threshold to 8 ms of ticks. That only made the case rarer.

## What a server can know

| source | what it gives |
|---|---|
| `TCP_INFO` | The tick of the last data and of the last packet. Ticks are never early, so each is a lower bound on the real time, and no upper one. |
| `SO_TIMESTAMPNS` | An exact date, but only with data. A close has none. |
| The order of events in epoll, beside timers | That the close came before a timer *fired*. A withheld processor delays that as it does a tick. |
| The server's own look | That the close had come by then. |

So the look is the only upper bound. Take a proxy that is paused from 0 to 100 ms, on a machine whose ticks stand from 0 to 30 ms. At 40 ms, someone writes the key at another proxy.

| | `SET` arrives | close arrives | what the proxy finds | needs |
|---|---|---|---|---|
| One client times out, and makes that other write. | 1 ms | 25 ms | both in tick 0 | a refusal |
| Another wants no reply, and the other write is a stranger's. | 1 ms | 1 ms | both in tick 0 | its write |

No server can serve both. Release 0.3.0 served the second, and lost an acknowledged value. We now serve the first, and refuse a write that nobody was told of. The second is an expected failure.

## The options

| option | verdict |
|---|---|
| A lower threshold | Any stall that is long enough passes it. |
| A thread that notes when each tick came | It is paused with its process. |
| Every close that is seen late counts as giving up | Two clients that close at once at one paused server would make each other late, and the *older* value would stay. Counts would be lost too. |
| Skip only what others have overwritten, as split transactions did | It does not cover scripts or trades, and makes up replies. |
| **Keep the client's place in line, and refuse only what could replace another sender's write** | Chosen. |

The line already orders the write with all that pass through the same sender. A writer's id has its sender in the upper half, so a lower half of all ones asks the master to count only other senders. No message changes, and trades carry it too.
At a node every write passes the line, so only an earlier owner counts there.

A command that only adds replaces nothing, and dropping it would lose a count whenever a proxy is 10 ms late. So it runs. That is the one case in which a stalled tick still decides: an `INCR` that was given up can land on a newer value.

Three more dates leaned on a fixed allowance of 10 ms for ticks, or on none: when a request was sent, until when its client was there, and when it connected. They now allow for the measured lag of the coarse clock, and for one tick.
With 100 ticks a second that alone can exceed 20 ms, so a proxy there is often unsure although it is prompt.

Nodes of 0.3.0 would take the new id for a stranger's, and refuse a client because of its own writes. So a proxy believes the ticks below feature level 7.

## Evidence

A unit test tries 9,050 stalls against three waits. A real test sends each request with its close to a paused proxy, which is what a stall looks like. Before, the older value came back. Now it gets `-LATE`, two `INCR`s both count, and two `SET`s keep their order.
