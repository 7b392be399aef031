# More threads for sockets, and fewer that poll

**Summary.** A node cannot turn cores into requests, and at the target load it keeps nearly three busy. We tried a cure
for each, and kept neither. Sharing sends and reads among up to six threads nearly doubled unpipelined `GET`s, but
pipelined ones lost a fifth. Each thread that stopped polling made reads slower. **No run was quiet**: the host kept the
virtual machine's cores waiting for up to as long as they ran. So the first design deserves another measurement.

## Threads for sends and reads

556ad204 makes a pool of [the send thread](send-thread.md).

- A thread waits awake for 150 µs after its last work, and a further one is woken when six sends are waiting.
- The serving thread asks whether a send is done, which saves an `epoll_ctl` and an event for each.
- Reads are offered in batches of 32. The serving thread takes them from the front, and awake threads from the back. It
  has the whole batch before it looks for closes again, so the rule against [late writes](late-writes.md) needs no change.

Commands still run on one thread, so a hot slot gains too, and the simulator is untouched. One master had 4 or 12 cores,
values of 100 bytes, and 256 connections. The table has thousands of requests a second, from runs of 1.5 s of release builds.

| cores | | `GET`, twice | on 48 connections | 16 pipelined | `SET` | 16 pipelined |
|---|---|---|---|---|---|---|
| 4 | one send thread | 19, 19 | 11 | 222 | 18 | 232 |
| 4 | several | 35, 42 | 17 | 207 | 26 | 144 |
| 4 | which also read | 32, 34 | 13 | 180 | 28 | 159 |
| 4 | plain Valkey 9.1, 4 I/O threads | 64, 97 | 49 | 740 | 84 | 409 |
| 12 | one send thread | 54, 50 | 56 | 588 | 50 | 302 |
| 12 | several | 61, 56 | 47 | 339 | 70 | 292 |
| 12 | which also read | 109, 101 | 79 | 465 | 86 | 344 |
| 12 | plain Valkey 9.1, 8 I/O threads | 266, 338 | 282 | 908 | 185 | 413 |

A starved host makes it slow to wake a core. Valkey's threads never sleep, while ours wake each other and three backups.
We guessed that pipelines lose because each burst of replies wakes every thread. 338ee7f3 wakes one only beside another that hardly
rests. On a busy machine it was slower than the first version in both of two runs, where identical runs differed twofold.
4ca3f898 removes both.

With the pool, three fifths of the serving thread's time was our own code, in a development build, and no function had
over 3%. So more gain needs reads that are answered on other threads. We built neither that nor several masters in one process.

## Fewer threads that poll

Four nodes each had 18,750 requests a second, a fifth of them writes of 500 bytes. a1cf0cf7 can make any of
[the three polling threads](replication-thread.md) sleep, and f5d60651 removes that. Times are in µs, from two windows of 5 s.

| who sleeps | cores a node | reads, p50 | their p99 | writes, p50 |
|---|---|---|---|---|
| nobody | 2.9 | 157, 173 | 475, 557 | 888, 927 |
| the disk's worker | 2.2 | 322, 236 | 1,098, 865 | 3,063, 1,504 |
| that and the replication thread | 1.9 | 396, 753 | 2,093, 4,624 | 2,528, 5,431 |
| that and the serving thread | 2.1 | 289, 302 | 1,552, 1,416 | 1,804, 1,980 |

**Our wrong guess** was that the time is nearly all polling. A second thread that sleeps saves only 0.1 to 0.3 of a core. Since each
direct read [asks three backups](hidden-pauses.md), a node sends and receives up to 90,000 datagrams a second, by calculation. To come
near one core, that must shrink first.
