# A second thread for sends

**The problem.** Pipelined `GET`s ran at 1.2 to 1.6 times Valkey's, against an aim of 2. Half of the serving thread's time was in
`send`: 8 µs for each 16 replies, 3 of them for waking the client. [io_uring](epoll-or-io-uring.md) had not helped, since the
kernel does the same work either way. Huge pages gave a tenth at most, and the rest of the profile was flat.

A send needs nothing of the node's state, so another thread can make it ([courier.rs](../crates/runtime/src/send_thread.rs)). It
sits below TLS, and to a socket's owner its writes look like writes that would block, so the owners hardly changed.
Splitting a turn's sends between two threads and waiting for both would have been simpler. It was not built: it saves at
most half, and the serving thread would stall whenever the other lost its core.

**The real question was when.** Waking the courier takes longer than a send.

| it gets the sends | commit | result |
|---|---|---|
| of any turn that has run for 60 µs | 9fd0b2e | Good on the machine where we tuned it. On a slower one ordinary turns ran that long, and it did harm: see below |
| of all turns, for 10 ms after 16 connections had replies waiting | 1005f10 | The courier became the bottleneck: with 50 connections 120, 120, 120 thousand a second, against 120, 133, 171 |
| **only when both hold**, or if one is 256 KiB or more | 861af3c | kept; the figures are in [speed.md](speed.md) |

The harm of the first rule, three runs of each in turn (the first pair on a disturbed host):

| | 258e71f, no courier | 7cd51ce |
|---|---|---|
| customer's load: writes' p50, µs | 299, 190, 217 | 1,573, 417, 387 |
| reads' p99 | 607, 368, 413 | 5,816, 682, 587 |
| lone `SET` with `--durability disk` | 483, 480, 489 | 612, 640, 587 |
| one connection a node, 512 in flight: millions a second | 4.6, 4.3, 4.2 | 3.4, 3.4, 3.0 |

We saw that only because old and new were timed on everything, and not just on what we had set out to improve.

**It is more requests a node, and not more a core.** CPU time of the master's whole process for each request, in µs, four runs:

| | before | with the courier and the [page thread](replay.md) | Valkey |
|---|---|---|---|
| pipelined `GET` | 1.06, 0.89, 0.97, 0.83 | 1.59, 1.18, 1.07, 1.08 | 1.45, 1.25, 1.30, 1.29 |
| pipelined `SET`, ours to three backups | 2.48, 2.58, 2.22, 2.48 | 3.11, 3.11, 2.93, 3.37 | 1.68, 1.96, 2.75, 1.60 |

So it works only while the computer has spare cores, by the rule for [waiting awake](busy-polling.md), and `--no-spin` turns it
off. Valkey has I/O threads too; they are off by default, and were off here.

**A bug that review found.** Its queue was bounded by one send for each socket. With 10,000 clients, lease renewals waited
behind them for up to 213 ms, and the master kept leaving its heads. The backlog is now limited to about 250 sends (6673177).

The real tests were run once with every send forced through it, and passed.
