# Speed: where the time goes, and what we miss

The aims are in the tables. Several are missed. Everything ran over loopback in virtual machines, where a send
costs a node about 8 µs, 3 of them for waking the client. Identical runs differed by 10% and more.

## Against Valkey 9

One master with three backups (`--durability memory`), and Valkey with none. `redis-benchmark`, a million keys of
100 B, three rounds in turn, at b07ed3a on 32 quiet cores.

| | ours | Valkey | median ratio | aim |
|---|---|---|---|---|
| lone `GET`, p50 µs | 39, 47, 47 | 119, 111, 111 | 0.42 | at most 0.6 |
| its p99 | 103, 103, 103 | 183, 183, 199 | 0.56 | at most 0.8 |
| `GET`, 50 connections, thousands a second | 83, 74, 87 | 69, 71, 71 | 1.21 | 1.2, barely met |
| `GET`, pipelines of 16 | 773, 826, 666 | 631, 599, 666 | **1.23** | 2 |
| `SET`, pipelines of 16 | 363, 355, 371 | 551, 532, 533 | **0.67** | 1 |

**Pipelined `GET`s** were 1.2 to 1.6 times Valkey's on 8-core machines too. Nearly 60% of our time is in the kernel, almost
all in the one send for each 16 replies, and about a seventh in cache and TLB misses. Twice Valkey would leave next
to nothing for the rest. A second thread for sends might get there, but would not be more requests *a core*.

**Pipelined `SET`s** pay for cleaning. Under even overwrites, keeping the disk's garbage to 20% writes each byte 3.2
times ([cleaning.md](cleaning.md)). With 100% allowed, a `SET` took 1.3 to 2.3 µs of the master (median 1.4), against
2.1 to 2.7 with 20% and Valkey's 1.4 to 1.8. But garbage is time in a recovery, so the bound stays.

## The other aims

`bench limits` and `bench traffic` at b07ed3a, six nodes on 32 cores, one run each. During `limits` the host withheld
about a tenth of the CPU time that was asked for. Times in µs.

| | measured | aim |
|---|---|---|
| lone `SET`, memory | 96, **3.3** lone `GET`s (2.6 to 3.2 on 8 cores) | 3 |
| lone `SET`, disk | **971** (330 to 370 on 8 cores) | 3 `GET`s and 1.5 syncs: 364 (230 to 290) |
| 10,000 connections against 50 | 97,000 a second against 77,000 | half |
| clients that send as fast as they can write | the best throughput of all depths; nobody declared dead | 90% |
| 18,750 requests a second a node, cleaner running: reads' p50 | 69, **1.7** bare round trips | 1.5 |
| their p99 | 421, **10** bare round trips (whose own p99 was 652) | 5 |

At half that load a node, on 8 cores, reads took 0.7 to 1.1 bare round trips and their p99 4 to 10. A write is six
messages between nodes, so we think that the full load queues behind those; it was not profiled. With `disk`, the
three backups shared one device, where three syncs at once take twice as long as one.

## Memory or disk

The game mix (80% reads, Zipf 0.99, exactly-once writes) with the cleaner running. p50 / p99 in µs, one run each.

| | reads | writes |
|---|---|---|
| 4 nodes on 8 cores, 37,500 a second, memory | 26 / 148 | 84 / 300 |
| the same, disk | 77 / 2,122 | 853 / 3,476 |
| 6 nodes on 32 cores, 112,500 a second, memory | 89 / 16,507 | 355 / 18,858 |
| the same, disk | 2,937 / 140,640 | 5,243 / 140,116 |

In the last two rows the host withheld a fifth of the CPU time. A quiet repeat with memory gave 69 / 421 and 240 / 776;
disk was not repeated. All nodes shared one disk, which is unfair to `disk`. Still, *reads* pay for it too: a popular key
nearly always has a write on its way to the disks, a read of it must wait, and so must those behind it on its connection.

## What was tried

| change | effect | |
|---|---|---|
| [waiting awake](waiting-awake.md) | a lone `GET` from 84 to 48 µs | 76f40b7 |
| a backup writes small appends on its serving thread | writes' p50 / p99 from 177 / 1,381 to 84 / 300 | 2df4fc1 |
| prefetching across connections | nothing at 50 connections; 13.3 to 11.9 µs at 1,000 | ea93867 |
| one loop for a short request, since the parser stalled on reloading its own state | from 10% of a pipelined `GET` to 2% | 95bb2a7 |
| [io_uring](epoll-or-io-uring.md) | none | removed |
| one append in flight at a time, for larger batches | within the noise, for throughput and latency | not committed |
| huge pages for the log | prefetching fell from 9% to 3% of a `GET`, but zeroing took 11% of a `SET`; no clear gain | not committed |
| higher thresholds for `malloc` to return memory | perhaps a tenth of a `SET`, but a setting that should not matter showed as much | not committed |

Replication was already batched by the turn and pipelined. Changes of head were left alone, and their cost was not
measured by itself. A read allocates nothing: a million pipelined `GET`s came with 213 calls to `malloc`.

Writing on the serving thread has a risk. The page cache can block, and ext4 cannot be asked not to. After one slow
write the worker takes over for a hundred times as long, but a disk that hangs for good in that one write gets its
node declared dead, where before only its heads would have moved.
