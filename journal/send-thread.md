# A second thread for sends

**Summary.** Pipelined `GET`s ran at 1.2 to 1.6 times Valkey's rate, against an aim of 2, and half of the serving
thread's time was in the `send` system call. A send needs nothing of the node's state, so a second thread can make it.
That raised pipelined `GET`s to 2.2 times Valkey's rate, where they had reached 1.5 times without it. The hard part was
deciding when to use that thread, because waking it takes longer than a send, and our first two rules made things worse.
It gives more requests for each node and not more for each core, so it is used only while the computer has cores to
spare.

## The problem

A send took 8 µs for each 16 replies, 3 of them for waking the client. [io_uring](epoll-or-io-uring.md) had not helped,
since the kernel does the same work either way. Huge pages gave a tenth at most, and the rest of the profile was flat.

## The design

The *send thread* (`send_thread.rs`, until [port threads](port-threads.md) replaced it in f71e2d07) sits below TLS. To the code that owns a
socket, a write that was given to it looks like a write that would block, so that code hardly changed.

It would have been simpler to split each turn's sends between two threads, and wait for both. We did not build that. It
saves at most half of the time, and the serving thread would stall whenever the other thread lost its core.

## When to use it

| the send thread gets the sends | commit | result |
|---|---|---|
| of any turn that has run for 60 µs | 9fd0b2e | Good on the machine where we tuned it. On a slower one ordinary turns ran that long, and it did harm: see below |
| of all turns, for 10 ms after 16 connections had replies waiting | 1005f10 | The send thread became the bottleneck: with 50 connections 120, 120, 120 thousand requests a second, against 120, 133, 171 |
| **only when both hold**, or if a send is 256 KiB or more | 861af3c | kept; the figures are in [speed.md](speed.md) |

The first rule made the writes' median at [the target load](workloads.md#the-target-deployment) 1,573, 417 and 387 µs,
against 299, 190 and 217 without the thread. [data/send-thread.txt](data/send-thread.txt) has the other measures that it
harmed. We saw that only because we timed the old and new code on everything, and not just on what we had set out to
improve.

## What it costs

The table has the CPU time of the master's whole process for each request, in µs, in four runs.

| | before | with the send thread and the [page thread](replay.md) | Valkey |
|---|---|---|---|
| pipelined `GET` | 1.06, 0.89, 0.97, 0.83 | 1.59, 1.18, 1.07, 1.08 | 1.45, 1.25, 1.30, 1.29 |
| pipelined `SET`, ours to three backups | 2.48, 2.58, 2.22, 2.48 | 3.11, 3.11, 2.93, 3.37 | 1.68, 1.96, 2.75, 1.60 |

So a node uses the thread only while the computer has spare cores, by the same rule as for [busy
polling](busy-polling.md), and `--spin off` turns it off. Valkey has I/O threads too. They are off by default, and were
off here.

## Bugs that a review found

**The thread could fall behind by a whole lease.** Its queue held at most one send for each socket, and we had taken
that for a bound. But a turn's writes are limited so that lease renewals and acknowledgements never wait long, and those
now queued behind a reply for every client. With 10,000 clients they waited for up to 213 ms, and the master kept
replacing its backups. Since 6673177 the thread may be 4 MB or about 250 sends behind, and the serving thread makes the
other sends itself. The longest wait then fell to between 14 and 31 ms ([the runs](data/send-thread.txt)).

Two smaller faults were fixed with it, and each of the three has a test that failed first.

- A socket reports its error only once. So when the send thread made the first write on a new connection, a refusal
  looked like a close, and a node that was checking on a suspect would wait out its deadline.
- Two payloads that overlap in memory would have caused a panic, though no message had such payloads yet.

One race is left. If the send thread's write is the one that learns that a connection timed out, the peer is reported as
having closed the connection. That report is only a hint, and the simulator gives false ones too.

The tests on real processes were run once with every send forced through the thread, and they passed.
