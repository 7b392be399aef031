# Comparing with the baseline and with Valkey

**Problem.** The README's first table came from tools outside this repository, in separate runs, so nobody could repeat
it. It also counted "keys with wrong answers", which included the tool's own probes and was no count of lost writes.

**Choice.** One command, `bench compare`, with the same client and the same checks for all three. It knows a cluster only
from outside: `local up --detach`, `cluster.json` and the client port. Teaching `bench recovery` about Valkey would have
blanked half its report, which comes from our coordinator. So the two share only the traffic and the probes.

```sh
git worktree add ../baseline d79f931022dee146b17b5fd09fbceb2ac7cb7294 && (cd ../baseline && cargo build --release)
scripts/install                    # leaves Valkey in target/tools
scatterback-bench compare freeze   # or loss, memory, speed
scatterback-bench compare freeze --scatterback ../baseline/target/release/scatterback
scatterback-bench compare freeze --valkey target/tools/valkey-server
```

`freeze` needs about 12 GB of disk, or of memory for Valkey. `loss` needs the right to use `nft`, and `speed` needs
`redis-benchmark`.

## Method

Each run starts a fresh cluster and loads one master. No write is sent with `ONCE`.

- **`freeze`.** 21 masters; one holds 3 GB in values of 0.5 to 2 kB. After 5 s of skewed traffic, 15,000 requests a
  second, it gets SIGKILL. Recent keys are those written in the 5 s. The clock stops on
  [the probes of `bench recovery`](measuring-the-freeze.md). Then all 2.9 million values are read, and a wrong one fails the run.
- **`loss`.** Six masters. One gets 5,000 writes a second, each to a new key, from a second before the fault to a second
  after its end. The fault ends a second after the master has been replaced. Then every key is read.
- **`memory`.** Eight million keys of 24 B with values of 100 B. It counts resident memory, less pages of files: the
  master's growth for the first figure, and all that every process holds for the second.
- **`speed`.** `redis-benchmark` on a million such keys: one connection, and then 50 with pipelines of 16. It prints each
  command line. That tool reads no values, so every key is checked afterwards.

## What is unfair to whom

To Valkey:
- The client is ours, and reads the map every 10 ms while a request is in trouble. That serves both, but was tuned for us.
- Its client does not send `WAIT`. One that did could know which writes had reached a replica, at a cost in speed.
- The build that `scripts/install` brings uses libc's allocator, not jemalloc. We have not measured the difference.
- Its 63 servers gossip on the same cores as the client, where we have 21 and three coordinators.
- Our three copies are on disks, which the table does not count, nor the page cache in front of them.
- Small values are its worst case for memory. With large ones the two would near 3 and 1 bytes for each byte of data.
- Our memory is that of a log without garbage. Under overwrites a node grows to its `--memory`, and
  [cleaning](cleaning.md) gets dearer the closer that is to the data.
- One of our masters has its backups' cores to itself in `speed`, as Valkey's has its replicas'. In a cluster that is loaded
  evenly each of our nodes is both. And `speed` does not wait for disks, which `local up` does by default
  ([speed.md](speed.md) has both).
- Our time until all is in memory grows with the data that each disk must read, here 150 MB. Its time does not depend on size.

To us:
- Valkey writes nothing to disk here, so a power cut would lose everything. It answers a `SET` before any replica has it.
- A node timeout of 0.5 s is far below its default. `--node-timeout 15000` shows that.
- Eight million keys suit its tables: it took 69 bytes a key, and 87 with five million. We took 35 and 36.
- All our backups share one real disk, which hurts the baseline most.

To nobody in particular: it is one machine, and loopback. `redis-benchmark` gives latencies in steps of 8 µs, and with
threads it times a run in steps of 250 ms, which is why 666 recurs. A lone `GET` is mostly the kernel waking the two sides:
on a busy machine both we and Valkey have had runs of 15 µs.

## Runs

Our rows for `freeze` in the README are three runs at dd9e0f3, on a rented machine whose host withheld processor time in the second. They use the probes of cold and
absent keys, where the other columns used the earlier ones. At 9c362b3 our recent keys took 0.28 to 0.30 s, and every key 1.63.

The rest of the README's table is three rounds at 9c362b3, the systems in turn, on 32 quiet cores. Our pipelined `SET`s are lower there than in the
table below, so we then ran old and new alternately: 631, 665, 749 and 665 thousand at 452c9f5, and 666, 705, 666 and 571 at 109db1a. It is noise.

This was the table before:

| | command | Scatterback | baseline | Valkey 9 Cluster, two replicas |
|---|---|---|---|---|
| a master of 3 GB among 21 is killed: recent keys back, s | `freeze` | 0.29, 0.28, 0.29 | 18.3, 25.9, 17.3 | 0.79, 0.94, 0.95 |
| every key back, s (our disks' floor is 1.5) | `freeze` | 1.64, 1.67, 1.68 | 18.3, 25.9, 17.3 | 0.79, 0.94, 0.95 |
| a master is cut off, at 5,000 writes a second: writes lost after OK | `loss` | 0, 0, 0 | 0, 0, 0 | 2,703, 2,873, 3,839 |
| a master is paused: the same | `loss --fault pause` | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| master's bytes a key, beyond its 124 of key and value | `memory` | 35, 35, 35 | 35, 35, 35 | 69, 69, 69 |
| cluster's memory for each byte of data | `memory` | 1.36, 1.34, 1.36 | 1.29, 1.29, 1.29 | 4.71, 4.71, 4.71 |
| a lone `GET`, median µs | `speed` | 39, 39, 39 | 23, 63, 71 | 71, 71, 71 |
| pipelined `GET`s, thousands a second | `speed` | 1,713, 1,713, 1,332 | 544, 665, 666 | 705, 666, 599 |
| pipelined `SET`s, thousands a second | `speed` | 666, 599, 545 | 307, 307, 352 | 443, 333, 444 |
| the same, Valkey without replicas | `speed --replicas 0` | | | 570, 571, 499 |

Its times for us and for Valkey with replicas were three rounds in turn at 452c9f5, on 32 quiet cores. Its other
figures were three rounds at 803c844, the systems in turn, on cores 16 to 31 of 32. Builds and tests ran on the
same cores: the load was 35 to 70 during `freeze`, and 16 to 30 during `speed`. The runs of `loss` and `memory` ran side by side.

The times that the quiet rounds replaced were:

| | ours | Valkey |
|---|---|---|
| a master of 3 GB among 21 is killed: recent keys back, s | 0.45, 0.41, 0.43 | 1.52, 1.07, 0.96 |
| every key back, s (our disks' floor is 1.5) | 3.80, 2.28, 2.45 | 1.60, 1.07, 0.96 |
| a lone `GET`, median µs | 15, 39, 47 | 71, 79, 71 |
| pipelined `GET`s, thousands a second | 797, 1,090, 999 | 499, 666, 666 |
| pipelined `SET`s, thousands a second | 386, 413, 399 | 413, 461, 444 |

There was one trial before, at a load of 20 to 33, with five million keys for `memory`:

| | ours | baseline | Valkey |
|---|---|---|---|
| recent keys back, and every key, s | 0.31, 1.66 | 11.05, 11.06 | 0.99, 0.99 |
| writes lost: cut off, paused | 0, 0 | 0, 0 | 3,820, 0 |
| bytes a key, and for each byte of data | 36, 1.32 | 36, 1.30 | 87, 5.16 |
| lone `GET`, µs | 31 | 95 | 15 |
| pipelined `GET`s and `SET`s, thousands a second | 922, 399 | 545, 250 | 460, 299 |

Valkey lost nothing to a pause, since our client had left the old master by the time it woke. A client that is still
waiting there may fare worse. In a cut it answered OK to every write, and lost those of the 0.5 to 0.8 s before it gave way.

## `bench traffic`

It needed no change to talk to a Valkey Cluster, but counted only the masters' CPU. It now counts the replicas' too, and
`--valkey PATH` starts six masters with two replicas each. One run of the game mix at 30,000 requests a second, on the busy
machine: reads' p50 and p99 were 55 and 153 µs, writes' 89 and 196, and the servers took 38 µs of CPU a request.
