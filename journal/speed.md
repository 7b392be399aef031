# Speed: where the time goes, and the aims that we miss

**Summary.** This entry compares one master's speed with Valkey 9's, and lists every optimization that we tried. A lone
`GET` takes 0.33 to 0.55 of Valkey's time. Pipelined `GET`s reach 1.8 to 2.8 times its rate, and pipelined `SET`s run
about as fast as Valkey's, although each of ours waits for three copies on other nodes. Nearly all of the time is spent
in the kernel, so the gains came from not sleeping between requests and from a second thread for sends, and both need
spare cores. We miss the aims for a lone `SET` that is synced to disk, for the p99 of reads under load, and for reads
beside large values.

The aims are in the tables, and the misses are in bold. Everything ran over loopback in virtual machines of 32 cores,
where a send costs a node about 8 µs, 3 of them for waking the client. Some machines had Intel processors and some AMD.
Identical runs differed by 10% and more. *Before* is 258e71f and *now* is 452c9f5. On AMD the two ran in turn, with
nothing beside them.

## Against Valkey 9

Our master had three backups (`--durability memory`), and Valkey had no replica. The client was `redis-benchmark`, on a
million keys of 100 B. Each figure is ours divided by Valkey's in the same pair of runs, and there were three pairs.

| | aim | Intel, now | AMD, now | AMD, before |
|---|---|---|---|---|
| lone `GET`, p50 | at most 0.6 | 0.55, 0.55, 0.55 | 0.33, 0.42, 0.46 | 0.35, 0.43, 0.53 |
| its p99 | at most 0.8 | **0.89**, 0.50, 0.53 | 0.52, 0.52, 0.52 | 0.50, 0.57, 0.57 |
| `GET`s a second, 50 connections | 1.2 | 1.73, 2.10, 1.47 | 1.87, 2.50, 2.36 | 1.14, 1.21, 1.17 |
| `GET`s, pipelines of 16 | 2 | 2.27, 2.82, 2.36 | **1.84, 1.95, 1.81** | 1.24, 1.28, 1.33 |
| `SET`s, pipelines of 16 | 1 | 1.08, 1.00, 1.08 | **0.93, 0.94, 0.97** | 0.65, 0.64, 0.70 |

By the medians, every aim is met on Intel, and two are just missed on AMD. **Most of the gain in throughput comes from
[a second thread for sends](send-thread.md), and needs a spare core.** For each second of CPU we serve about 1.1 times
Valkey's pipelined `GET`s, and 0.6 of its `SET`s. Our `SET`s pay for three copies and for cleaning: under uniform
overwrites, keeping the disk's garbage to 20% writes each byte 3.2 times ([cleaning.md](cleaning.md)). What is left in
the serving thread's profile is copying, hashing, and cache misses in the index.

## The other aims

[data/speed.txt](data/speed.txt) has the runs of `bench limits` and `bench traffic --rate 112500 --overwrite`, on six
nodes on AMD. We meet the aims for the median of reads under load, for 10,000 connections, and for clients that send as
fast as they can write. We miss these:

- **A lone `SET` with `--durability memory`** should take at most 3 lone `GET`s, and took 3.6, 2.7 and 2.8. It needs
  eight sends where a `GET` needs two, and the master makes three of them in a row. Our own work is a few µs. On Intel,
  with the disks in memory, a lone `SET` took as long as 3.3 to 3.7 `GET`s of 20 µs.
- **A lone `SET` with `--durability disk`** took 596, 453 and 516 µs, against aims of 379, 321 and 398. The three
  backups share one device here. Three syncs at once took 250 to 320 µs, and a write waits for the slowest.
- **The p99 of reads** at 18,750 requests a second for each node should be 5 bare round trips, and was 8.2, 7.2 and 6.7.
  The cause is queueing. A node at that load is half busy, about a third of it as a backup, in steps of 3 to 6 µs that
  add up to event-loop turns of over 40 µs. The bare round trip's own p99 was 280 to 510 µs. The backup has since got [a
  thread of its own](replication-thread.md).
- **A read beside a large value or a flood of writes** should not wait at all. It waits for one turn of the event loop,
  though never for the whole transfer or for that write's backups ([greedy-clients.md](greedy-clients.md)).

## Three losses of 10 to 25%

Three things seemed to get 10 to 25% worse between the two commits, each in three runs. We later ran both commits six or
seven times in turn, on a noisy virtual machine of 8 cores. We also ran 452c9f5 without e140c7d, which sends a turn's
first replies early. The table has medians and ranges.

| | 258e71f | 452c9f5 | without e140c7d |
|---|---|---|---|
| a lone `SET`, µs | 80 (65 to 87) | 77 (64 to 85) | 78 (73 to 90) |
| a `GET` beside `GET`s of 1 MB, µs | 64 (61 to 78) | 78 (64 to 100) | 63 (58 to 78) |
| 8,192 requests in flight to each node, millions a second | 7.0 (5.8 to 8.8) | 6.7 (3.9 to 7.7) | 7.1 (5.6 to 7.9) |

**Only the second loss came back**, and e140c7d accounts for it. With that change a turn sends replies twice, so a large
value got two sends of 64 KiB in each turn, and the small `GET` waited for both. Since d3ce8b9 only short replies go
early. We did not measure that fix by itself. The other two losses are within the noise.

## The figures at 2d35e24

These are from a quiet machine with 32 Intel cores, as ours divided by Valkey's, and the median of three pairs. The rows
for one master were measured with this commit's changes to the runtime, just before large writes got their own lane.

| | aim | result |
|---|---|---|
| one master: a lone `GET`, p50 and p99 | at most 0.6 and 0.8 | 0.55 and 0.55 |
| `GET`s a second, 50 connections | 1.2 | 1.84 |
| `GET`s, pipelines of 16 | 2 | **1.88** |
| `SET`s, pipelines of 16 | 1 | 1.13 |
| eight nodes on eight cores, against eight Valkey servers: `GET`s | 0.95 | 0.95 |
| `GET`s, pipelines of 16 | 1.05 | 1.22 |
| `SET`s | 0.5 | **0.39** |
| `SET`s, pipelines of 16 | 0.37 | **0.31** |
| bytes of memory for each key, beyond its own | at most 40 | 36 (Valkey 71) |

- **Pipelined `GET`s** run as fast as at 39f1c40. The send thread is nine tenths busy, nearly all of it in the kernel, so
  little is to be gained on the serving thread. Prefetching a fourth cache line of each entry halved the checksum's share
  of the profile and left the rate as it was, so we did not commit it.
- **Pipelined `SET`s** lost 7% of the serving thread to page faults, because the C library kept shrinking the heap and
  growing it again. Higher thresholds removed nine tenths of those faults, and 9f2a89e raises them.
- **Nodes that share their cores** left a quarter of them idle under a flood of `SET`s, at 39f1c40 too. The kernel seems
  to put nodes that wake each other on one core. Binding each of four nodes to a core raised pipelined `SET`s from 790
  thousand a second to 1,050, and did nothing for plain ones, where the one shared disk was also near its limit. With
  eight nodes it gave only 8%. We did not build it in, since real nodes do not share a computer. The misses are not new:
  in one run each, 39f1c40 made 253 and 1,514 thousand `SET`s a second, plain and pipelined, and this code 268 and 1,466.

## What later features cost

These are shares of the nodes' processor time in one profile of a flood (bb8f465, with four nodes on four cores, values
of 100 B and pipelines of 16).

- [The checksum that a `GET` verifies](damaged-memory.md) is 3.4%.
- [Key directories](on-demand.md) are 2.3% of a `SET`, half of it for sorting. They are 3.1% if the virtual machine's
  slow supply of fresh pages is left out. With a replication thread, none of that work is on the serving thread.
- Checksums of single entries were 2% more, and the directories had a part in that. A backup now no longer checks an
  append's entries a second time.

## Memory or disk

These runs used [the game mix](workloads.md#the-target-deployment) at 18,750 requests a second for each node. All nodes
shared one disk, which is unfair to `--durability disk`.

| µs, three runs | reads' p50 | their p99 | writes' p50 | their p99 |
|---|---|---|---|---|
| memory, 452c9f5 | 53, 60, 66 | 308, 340, 308 | 219, 245, 279 | 762, 935, 781 |
| disk, 7cd51ce | 42, 51, 57 | 355, 446, 528 | 1,599, 2,045, 1,953 | 6,152, 7,598, 8,782 |

So syncing costs a write about 1.7 ms, and a read next to nothing. Before [reads stopped waiting for other clients'
writes](saved-reads.md), it put 4 to 5 ms into the reads' p99 too.

## What was tried

| change | effect | commit |
|---|---|---|
| [busy polling](busy-polling.md) | a lone `GET` from 84 to 48 µs | 76f40b7 |
| a backup writes small appends on its serving thread, and not on a worker | writes' p50 / p99 from 177 / 1,381 to 84 / 300 µs | 2df4fc1 |
| prefetching across connections | nothing at 50 connections; 13.3 to 11.9 µs at 1,000 | ea93867 |
| the parser reads a short request in one loop, since it stalled on reloading its own state | parsing fell from 10% of a pipelined `GET` to 2% | 95bb2a7 |
| [io_uring](epoll-or-io-uring.md) | none | removed |
| one append in flight at a time, for larger batches | within the noise, for throughput and latency | not committed |
| huge pages for the log, faulted in on the serving thread | prefetching fell from 9% to 3% of a `GET`, but zeroing took 11% of a `SET`; no clear gain | not committed |
| [reads of the last saved value](saved-reads.md) | reads' p99 with `disk` from 4,400 µs and more to about 450 | 3c9f319 |
| a turn's first replies go before its messages to peers | reads' p99 at the target load 103, 145, 98 against 191, 174, 118 | e140c7d |
| [a second thread for sends](send-thread.md) | pipelined `GET`s from 1.5 to 2.2 times Valkey's, `SET`s from 0.78 to 0.8 | 9fd0b2e |
| prefetches are issued back to back, and ahead of the cleaner's merges | could not be told from the noise, which was 10% between two copies of one program | 55b52ea, 35f486c |
| huge pages for the log, [faulted in on another thread](replay.md) | with the two rows above, pipelined `SET`s from 0.74 to 1.05 of Valkey's | ec04b62 |
| huge pages for the heap, and so the index | perhaps a tenth of a `SET`; it needs a setting of the C library's | not committed |
| allowing the disks 100% garbage, not 20% | a `SET` from 2.1-2.7 to 1.3-2.3 µs; but garbage is time in a recovery | not committed |
| higher thresholds for `malloc` to return memory | perhaps a tenth of a `SET`, but a setting that should not matter showed as much | later, 9f2a89e |

Replication was already batched for each turn, and pipelined. We left changes of head alone, and did not measure their
cost by itself. A read allocates nothing: a million pipelined `GET`s came with 213 calls to `malloc`.

The second row, writing small appends on the serving thread, has a risk. The page cache can block, and ext4 cannot be
asked not to. After one slow write, a worker thread takes over for a hundred times as long as that write took. But a
disk that hangs for good in that one write gets its node declared dead, where before the masters would only have chosen
other backups.
