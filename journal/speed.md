# Speed: where the time goes, and what we miss

The aims are in the tables, and the misses in bold. Everything ran over loopback in virtual machines of 32 cores, where a send
costs a node about 8 µs, 3 of them for waking the client. There were two kinds, with Intel and with AMD processors. Identical runs
differed by 10% and more. *Before* is 258e71f and *now* is 452c9f5; on AMD they ran in turn, with nothing beside them.

## Against Valkey 9

One master with three backups (`--durability memory`), and Valkey with none. `redis-benchmark`, a million keys of 100 B.
Each figure is ours over Valkey's in the same round, three rounds.

| | aim | Intel, now | AMD, now | AMD, before |
|---|---|---|---|---|
| lone `GET`, p50 | at most 0.6 | 0.55, 0.55, 0.55 | 0.33, 0.42, 0.46 | 0.35, 0.43, 0.53 |
| its p99 | at most 0.8 | **0.89**, 0.50, 0.53 | 0.52, 0.52, 0.52 | 0.50, 0.57, 0.57 |
| `GET`s a second, 50 connections | 1.2 | 1.73, 2.10, 1.47 | 1.87, 2.50, 2.36 | 1.14, 1.21, 1.17 |
| `GET`s, pipelines of 16 | 2 | 2.27, 2.82, 2.36 | **1.84, 1.95, 1.81** | 1.24, 1.28, 1.33 |
| `SET`s, pipelines of 16 | 1 | 1.08, 1.00, 1.08 | **0.93, 0.94, 0.97** | 0.65, 0.64, 0.70 |

So by the medians every aim is met on Intel, and two are just missed on AMD. **Most of the gain in throughput comes from a
[second thread](send-thread.md), and needs a spare core.** For each second of CPU we serve about 1.1 times Valkey's pipelined `GET`s, and
0.6 of its `SET`s. Those pay for three copies and for cleaning: under even overwrites, keeping the disk's garbage to 20% writes each
byte 3.2 times ([cleaning.md](cleaning.md)). What is left of the serving thread's profile is copying, hashing, and misses in the index.

## The other aims

`bench limits` and `bench traffic --rate 112500 --overwrite`, six nodes, on AMD. Times in µs.

| | aim | now | before |
|---|---|---|---|
| lone `SET`, memory | | 127, 123, 108 | 105, 99, 101 |
| in lone `GET`s | 3 | **3.6**, 2.7, 2.8 | 2.7, 2.5, 2.6 |
| lone `SET`, disk | 3 `GET`s and 1.5 syncs: 379, 321, 398 | **596, 453, 516** | 476, 574, 475 |
| 18,750 requests a second a node, cleaner running: reads' p50 | | 53, 60, 66 | 41, 59, 73 |
| in bare round trips | 1.5 | 1.4, 1.3, 1.4 | 1.2, 1.5, 1.5 |
| their p99 | | 308, 340, 308 | 327, 386, 497 |
| in bare round trips | 5 | **8.2, 7.2, 6.7** | 9.4, 9.6, 10.5 |
| a `GET` beside `SET`s of 1 MB: p99 | no wait | **763, 835, 756** | 1,455, 1,345, 1,471 |
| a `GET` beside `GET`s of 1 MB: p50 | no wait | **128, 124, 100** | 93, 98, 92 |
| a `GET` beside a flood of `SET`s: p50 | no wait | **251, 250, 214** | 245, 256, 282 |
| 10,000 connections against 50 | half | 1.2, 1.2, 1.3 | 1.2, 1.1, 1.1 |
| clients that send as fast as they can write, against the best depth | 90%, nobody dead | 97%, 100%, 100% | 100%, 98%, 100% |
| that best, millions a second | | 6.8, 6.9, 6.5 | 7.4, 7.5, 7.3 |

Three things have got 10 to 25% worse, and we have not found out why: a lone `SET`, a `GET` beside large ones, and the throughput of
one deep pipeline a node. On Intel, with the disks in memory, a lone `SET` was 3.3 to 3.7 `GET`s of 20 µs.

- **A lone `SET`** is eight sends where a `GET` is two, and the master makes three of them in a row. Our own work is a few µs.
- **With `disk`**, the three backups share one device here. Three syncs at once took 250 to 320 µs, and a write waits for the slowest.
- **The reads' p99** is queueing. A node at that load is half busy, about a third of it as a backup, in steps of 3 to 6 µs that add up to turns
  of over 40. The bare round trip's own p99 was 280 to 510. The backup has since got [a thread of its own](replication-thread.md).
- **Beside a large value or a flood**, a read waits for one turn, never for the whole transfer or for its backups.

**What later features cost**, as shares of the nodes' processor time in one profile of a flood (bb8f465; four nodes on four cores, values of 100 B,
pipelines of 16). The checksum that a `GET` verifies is 3.4%. Key directories are 2.3% of a `SET`, half of it for sorting, or 3.1% if the
virtual machine's slow supply of fresh pages is left out. Checksums of single entries were 2% more, of which the directories had a part: a backup no longer
checks an append's entries again. With a replication thread, none of the directories' work is on the serving thread.

## Memory or disk

The game mix (80% reads, Zipf 0.99, exactly-once writes) at that load. All nodes shared one disk, which is unfair to `disk`.

| µs, three runs | reads' p50 | their p99 | writes' p50 | their p99 |
|---|---|---|---|---|
| memory, 452c9f5 | 53, 60, 66 | 308, 340, 308 | 219, 245, 279 | 762, 935, 781 |
| disk, 7cd51ce | 42, 51, 57 | 355, 446, 528 | 1,599, 2,045, 1,953 | 6,152, 7,598, 8,782 |

So `disk` costs a write about 1.7 ms, and a read next to nothing. It used to put 4 to 5 ms into the reads' p99 too.

## What was tried

| change | effect | |
|---|---|---|
| [waiting awake](busy-polling.md) | a lone `GET` from 84 to 48 µs | 76f40b7 |
| a backup writes small appends on its serving thread | writes' p50 / p99 from 177 / 1,381 to 84 / 300 | 2df4fc1 |
| prefetching across connections | nothing at 50 connections; 13.3 to 11.9 µs at 1,000 | ea93867 |
| one loop for a short request, since the parser stalled on reloading its own state | from 10% of a pipelined `GET` to 2% | 95bb2a7 |
| [io_uring](epoll-or-io-uring.md) | none | removed |
| one append in flight at a time, for larger batches | within the noise, for throughput and latency | not committed |
| huge pages for the log, taken on the serving thread | prefetching fell from 9% to 3% of a `GET`, but zeroing took 11% of a `SET`; no clear gain | not committed |
| [reads of the last saved value](saved-reads.md) | reads' p99 with `disk` from 4,400 µs and more to about 450 | 3c9f319 |
| a turn's first replies go before its messages to peers | reads' p99 at the customer's load 103, 145, 98 against 191, 174, 118 | e140c7d |
| [a second thread for sends](send-thread.md) | pipelined `GET`s from 1.5 to 2.2 times Valkey's, `SET`s from 0.78 to 0.8 | 9fd0b2e |
| prefetches issued back to back, and ahead of a merge | not told from the noise, which was 10% between two copies of one program | 55b52ea, 35f486c |
| huge pages for the log, [taken on another thread](replay.md) | with the two rows above, pipelined `SET`s from 0.74 to 1.05 of Valkey's | ec04b62 |
| huge pages for the heap, and so the index | perhaps a tenth of a `SET`; it needs a setting of the C library's | not committed |
| allowing the disks 100% garbage, not 20% | a `SET` from 2.1-2.7 to 1.3-2.3 µs; but garbage is time in a recovery | not committed |
| higher thresholds for `malloc` to return memory | perhaps a tenth of a `SET`, but a setting that should not matter showed as much | not committed |

Replication was already batched by the turn and pipelined. Changes of head were left alone, and their cost was not
measured by itself. A read allocates nothing: a million pipelined `GET`s came with 213 calls to `malloc`.

Writing on the serving thread has a risk. The page cache can block, and ext4 cannot be asked not to. After one slow
write the worker takes over for a hundred times as long, but a disk that hangs for good in that one write gets its
node declared dead, where before only its heads would have moved.
