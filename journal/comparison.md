# Comparing with Valkey Cluster and with the baseline

**Summary.** The README compares Scatterback with Valkey 9 Cluster and with our *baseline*, an early commit that
recovers a dead master as RAMCloud does. The first such table came from tools outside this repository, so nobody could
repeat it. Now one command, `scatterback-bench compare`, runs the same client and the same checks against all three.
This entry gives its method, what is unfair to whom, and every run. The clearest differences are that a partitioned
Valkey master lost 3,308 to 3,867 acknowledged writes where we lost none, and that Valkey with two replicas takes 4.71
bytes of memory for each byte of data where we take 1.32 to 1.36.

## The problem and the choice

Besides being unrepeatable, the first table came from separate runs. It also counted "keys with wrong answers", which
included the tool's own probes and was no count of lost writes.

`bench compare` knows a cluster only from outside: through `local up --detach`, `cluster.json` and the client port. The
alternative was to teach `bench recovery` about Valkey, but that would have blanked half of its report, which comes from
our coordinator. So the two commands share only the traffic and the probes.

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

Each run starts a fresh cluster and loads one master. No write is sent with `ONCE`, our wrapper for exactly-once writes.

- **`freeze`** starts 21 masters, of which one holds 3 GB in values of 0.5 to 2 kB. After 5 s of skewed traffic at
  15,000 requests a second, that master gets SIGKILL. *Recent* keys, which the older table times
  separately, are those written in the 5 s. The clock stops when
  [the probes of `bench recovery`](measuring-the-freeze.md) have answered. Then all 2.9 million values are read, and a
  wrong one fails the run.
- **`loss`** starts six masters. One gets 5,000 writes a second, each to a new key, from a second before the fault to a
  second after its end. The fault ends a second after the master has been replaced. Then every key is read.
- **`memory`** loads eight million keys of 24 B with values of 100 B, and counts resident memory without the pages of
  files. Its first figure is the master's growth, and its second is all that every process holds.
- **`speed`** runs `redis-benchmark` on a million such keys, first with one connection, and then with 50 and pipelines
  of 16. It prints each command line. That tool does not check values, so every key is checked afterwards.

## What is unfair to whom

These points are unfair to Valkey:

- The client is ours, and reads the slot map every 10 ms while a request is in trouble. That serves both systems, but
  was tuned for us.
- The client does not send `WAIT`. One that did could know which writes had reached a replica, at a cost in speed.
- The build of Valkey that `scripts/install` brings uses libc's allocator, not jemalloc. We have not measured the
  difference.
- Valkey's 63 servers gossip on the same cores as the client, where we have 21 nodes and three coordinators.
- Our three copies are on disks. The table counts neither those, nor the page cache in front of them.
- Small values are Valkey's worst case for memory. With large ones, Valkey would approach 3 bytes for each byte of data,
  and we 1.
- Our memory is that of a log without garbage. Under overwrites a node grows to its `--memory`, and
  [cleaning](cleaning.md) gets dearer the closer that limit is to the data.
- In `speed`, one of our masters has its backups' cores to itself, as Valkey's master has its replicas'. In an evenly
  loaded cluster each of our nodes is both master and backup. And `speed` does not wait for disks, which `local up` does
  by default ([speed.md](speed.md) has both).
- Our time until all is in memory grows with the data that each disk must read, which is 150 MB here. Valkey's failover
  does not depend on size.

These points are unfair to us:

- Valkey writes nothing to disk here, so a power cut would lose everything. It answers a `SET` before any replica has
  it.
- Valkey's node timeout is 0.5 s here, far below its default. `--node-timeout 15000` shows the default.
- Eight million keys suit Valkey's hash tables: it took 69 bytes a key, and 87 with five million. We took 35 and 36 in those runs, and take 37 in the table below.
- All our backups share one real disk, which hurts the baseline most.

Some limits affect all three. The runs use one machine and loopback. `redis-benchmark` gives latencies in steps of 8 µs,
and with threads it times a run in steps of 250 ms, which is why the figure 666 recurs. A lone `GET` is mostly the
kernel waking the two sides, so on a busy machine both we and Valkey have had runs of 15 µs.

## Runs

The README's table gives the medians and ranges of these runs, which were on machines of 32 cores. Each cell lists its
three runs in order.

| | command | Scatterback | its [baseline](baseline.md), RAMCloud's plain recovery | Valkey 9 Cluster, two replicas |
|---|---|---|---|---|
| a master of 3 GB among 21 is killed: any key answers, s | `freeze` | 0.039, 0.048, 0.046 | 12.6, 13.1, 13.3 | 0.93, 0.82, 0.96 |
| thousands have answered, in every slot, s | `freeze` | 0.076, 0.082, 0.082 | 12.6, 13.1, 13.3 | 0.93, 0.82, 0.96 |
| all is in memory again, s (our disks need 1.5 to read the log) | `freeze` | 1.84, 1.86, 1.83 | 12.6, 13.1, 13.3 | it always is |
| a master is cut off, at 5,000 writes a second: writes lost after OK | `loss` | 0, 0, 0 | 0, 0, 0 | 3,867, 3,308, 3,797 |
| a master is paused: the same | `loss --fault pause` | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| master's bytes a key, beyond its 124 of key and value | `memory` | 37, 37, 37 | 35, 35, 35 | 69, 69, 69 |
| cluster's memory for each byte of data | `memory` | 1.32, 1.35, 1.36 | 1.29, 1.30, 1.29 | 4.71, 4.71, 4.71 |
| a lone `GET`, median µs | `speed` | 39, 39, 39 | 71, 87, 79 | 71, 87, 79 |
| pipelined `GET`s, thousands a second | `speed` | 1,332, 1,199, 1,199 | 666, 545, 631 | 705, 631, 666 |
| pipelined `SET`s, thousands a second | `speed` | 599, 666, 599 | 363, 342, 363 | 479, 399, 413 |
| the same, Valkey without replicas | `speed --replicas 0` | | | 631, 521, 571 |

Our figures for `freeze` and `speed` are three runs at be3bba2, on our own quiet machine. Before that, `freeze` gave 0.04,
0.14 and 0.06 s at dd9e0f3, on a rented machine whose host withheld processor time in the second run. At 9c362b3, `speed`
gave 1,332, 1,332 and 1,713 thousand `GET`s a second, and 545, 521 and 545 thousand `SET`s. Our runs of `freeze` use the probes of cold and absent keys, whereas the other systems' columns were timed with earlier probes,
of recently written keys and of all keys. The first row is therefore not quite like for like, but neither of those
systems answers one kind of key sooner than another. At 9c362b3 our recent keys took 0.28 to 0.30 s, and every key 1.63
s.

The baseline and Valkey have the same three figures for a lone `GET`. That is how they were first recorded, and the
steps of 8 µs make it possible, but we have not ruled out a mistake in copying. The rest of the table is three runs of
each system in turn at 9c362b3, on 32 quiet cores. Our pipelined `SET`s were lower then than in the older table below, so we then ran the
old and new code alternately. They made 631, 665, 749 and 665 thousand a second at 452c9f5, and 666, 705, 666 and 571 at
109db1a, so the difference is noise.

This was the table before:

| | command | Scatterback | baseline | Valkey 9 Cluster, two replicas |
|---|---|---|---|---|
| a master of 3 GB among 21 is killed: recent keys back, s | `freeze` | 0.29, 0.28, 0.29 | 18.3, 25.9, 17.3 | 0.79, 0.94, 0.95 |
| every key back, s (our disks need 1.5 to read the log) | `freeze` | 1.64, 1.67, 1.68 | 18.3, 25.9, 17.3 | 0.79, 0.94, 0.95 |
| a master is cut off, at 5,000 writes a second: writes lost after OK | `loss` | 0, 0, 0 | 0, 0, 0 | 2,703, 2,873, 3,839 |
| a master is paused: the same | `loss --fault pause` | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| master's bytes a key, beyond its 124 of key and value | `memory` | 35, 35, 35 | 35, 35, 35 | 69, 69, 69 |
| cluster's memory for each byte of data | `memory` | 1.36, 1.34, 1.36 | 1.29, 1.29, 1.29 | 4.71, 4.71, 4.71 |
| a lone `GET`, median µs | `speed` | 39, 39, 39 | 23, 63, 71 | 71, 71, 71 |
| pipelined `GET`s, thousands a second | `speed` | 1,713, 1,713, 1,332 | 544, 665, 666 | 705, 666, 599 |
| pipelined `SET`s, thousands a second | `speed` | 666, 599, 545 | 307, 307, 352 | 443, 333, 444 |
| the same, Valkey without replicas | `speed --replicas 0` | | | 570, 571, 499 |

In that table, the times for us and for Valkey with replicas were three runs in turn at 452c9f5, on 32 quiet cores. The
other figures were three runs of each system in turn at 803c844, on cores 16 to 31 of 32. Builds and tests ran on the
same cores, so that the load was 35 to 70 during `freeze`, and 16 to 30 during `speed`. The runs of `loss` and `memory`
ran side by side. [data/comparison.txt](data/comparison.txt) has the times from that busy machine which the quiet runs
replaced, and one earlier trial.

Valkey lost nothing to a pause, because our client had left the old master by the time that it woke. A client that is
still waiting there may fare worse. In a partition Valkey answered OK to every write, and lost those of the 0.5 to 0.8 s
before it gave way.

## `bench traffic` against Valkey

`bench traffic` needed no change to talk to a Valkey Cluster, but it counted only the masters' CPU. It now counts the
replicas' too, and `--valkey PATH` starts six masters with two replicas each. We made one run of [the game
mix](workloads.md#the-target-deployment) at 30,000 requests a second, on the busy machine. The p50 and p99 of Valkey's
reads were 55 and 153 µs, those of its writes were 89 and 196 µs, and its servers took 38 µs of CPU a request.
