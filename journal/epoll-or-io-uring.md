# epoll or io_uring

With 50 connections, 89% of a node's time is in the kernel, and each request makes two system calls. io_uring can
do without both. So we built it (57e4cc8): multishot receives into a ring of buffers, with deferred task work, and
all of a turn's replies in one call. Peers and TLS stayed on epoll, which the ring watched.

Virtual machines of 8 cores, one binary, the variants in turn. The first four rows are medians, with ranges, of five
runs of `redis-benchmark` on a million keys. The others are two runs each of `bench traffic` and `bench limits`.

| | epoll | io_uring |
|---|---|---|
| lone `GET`, mean µs | 48 | 51 |
| `GET`, 50 connections, CPU µs each | 12.5 (12.0-14.8) | 12.9 (11.3-13.7) |
| `GET`, 1,000 connections | 17.1 (15.7-17.7) | 15.7 (14.4-16.2) |
| `GET`, pipelines of 16 | 1.21 (0.95-1.54) | 1.15 (1.10-1.36) |
| game mix, reads' p50 µs | 30; 21 | 34; 26 |
| their p99 | 268; 125 | 218; 124 |
| 50 connections, a fifth writes, thousands a second | 82; 86 | 87; 82 |
| 10,000 connections | 93; 105 | 62; 69 |

It wins 8% at 1,000 connections, loses a third at 10,000, and is otherwise the same. The loss may be our own doing,
as the ring had only 1,024 buffers. But there is little to win: entering the kernel was 1 to 2% of the profile. The
time goes to TCP itself, and 29% to waking the client, and io_uring does both just the same. Against that stood 250
lines with `unsafe`, and a second path to keep, since containers often forbid io_uring. It was removed in 4781f5d.

**The first comparison was worthless.** It chose the variant by an environment variable, which `local up` does not
pass on, so it compared epoll with itself, and found "io_uring" 2 to 5% ahead in three cases of four. That is the
noise of these machines. We noticed only when "no spinning" still took four whole cores. The message of 4781f5d
rests on that run; the table is from a second one.
