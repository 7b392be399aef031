# epoll or io_uring

**Summary.** With 50 connections, 89% of a node's time is in the kernel, and each request makes two system calls.
io_uring can do without both calls, so we built it beside epoll and measured the two. It won 8% at 1,000 connections,
lost a third at 10,000, and was otherwise the same. The time goes to TCP itself and to waking the client, and io_uring
does those just the same. We removed it.

## The measurements

Our io_uring version (57e4cc8) used multishot receives into a ring of buffers, with deferred task work, and sent all of
a turn's replies in one call. Peers and TLS stayed on epoll, which the ring watched.

One binary ran the two variants in turn, on virtual machines of 8 cores. The first four rows are medians, with ranges,
of five runs of `redis-benchmark` on a million keys. The other rows are two runs each of `bench traffic` and `bench
limits`.

| | epoll | io_uring |
|---|---|---|
| lone `GET`, mean µs | 48 | 51 |
| `GET`, 50 connections, CPU µs each | 12.5 (12.0-14.8) | 12.9 (11.3-13.7) |
| the same, 1,000 connections | 17.1 (15.7-17.7) | 15.7 (14.4-16.2) |
| the same, pipelines of 16 | 1.21 (0.95-1.54) | 1.15 (1.10-1.36) |
| [the game mix](workloads.md#the-target-deployment), reads' p50 µs | 30; 21 | 34; 26 |
| their p99 | 268; 125 | 218; 124 |
| 50 connections, a fifth writes, thousands a second | 82; 86 | 87; 82 |
| the same, 10,000 connections | 93; 105 | 62; 69 |

The loss at 10,000 connections may be our own doing, as the ring had only 1,024 buffers. But there is little to win.
Entering the kernel was 1 to 2% of the profile, whereas waking the client was 29%. Against that small gain stood 250
lines with `unsafe`, and a second code path to maintain, since containers often forbid io_uring. It was removed in
4781f5d.

## The first comparison was worthless

It chose the variant by an environment variable, which `local up` does not pass on to the nodes. So it compared epoll
with itself, and found "io_uring" 2 to 5% ahead in three cases of four. That is the noise of these machines. We noticed
only when a run "without busy polling" still took four whole cores. The commit message of 4781f5d rests on that
comparison, and the table above is from a second one.
