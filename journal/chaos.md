# Chaos on real processes: what it finds, and what it misses

The simulator replays any failure, but runs none of the real sockets, files and threads. `bench chaos` does.

## Staying within the promises
A random test that breaks three copies proves nothing by failing. So faults come in rounds, the cluster must
be whole within 30 s of each, and disks are damaged on the same two nodes throughout, since a flipped bit
can lie unnoticed until the scrubber comes by.

## Can it fail?
I built the simulator's mutants into the real program, with a throw-away patch, and ran 45 to 60 s of each.

| planted bug | runs that caught it, at 64095c9 |
|---|---|
| `ServeBeforeFinal`, `DuplicateRunsAgain`, `ServeWhileLending` | 1 of 1 each |
| `ReplyBeforeSaved` | 2 of 3 |
| `ReadWithoutLease` | 0 of 3 |
| `ReplayOtherTenures` | 0 of 1 |

Some clients stay with an old master, and I had thought that enough to catch a read without a lease. But at a
cut-off master the hot keys have unsaved writes, so reads of them hang and block their connection, and cold keys
are not rewritten in time. More cuts, and 32 connections for those clients, made it 1 of 3. Reading each key at
the old master as soon as its heir has saved it made it 2 of 3 (44976bb). A slot that returns to an earlier
owner with a deleted key is too rare here; that is left to the simulator.

## Runs
Each began faults for 90 s at 5,000 requests a second, with `--partitions`, several side by side on a busy
machine, and on 13 builds from d79f931 to 7d61415, as the work went.

| clean runs | runs | minutes | faults | writes saved | increments (held up by a fault) | transfers |
|---|---|---|---|---|---|---|
| all | 102 | 156 | 6,186 | 27.6 M | 16.6 M (715,000) | 3.3 M |
| since drains, clean stops and rebalancing came in (64095c9) | 57 | 87 | 2,838 | 15.5 M | 9.3 M (328,000) | 1.8 M |

34 of them used etcd. 25 had their data on a real disk, and the rest on tmpfs. The slowest healing took 15 s.

**Three runs failed** (seeds 101, 201 and 301 at d79f931; later commits draw other faults from a seed). None saw a
wrong answer. All were on the real disk while a cluster of 1,000 nodes saturated it, and none healed within 30 s.
- In one, two nodes panicked. When a write stays unsaved for too long its connection is aborted, and that could
  leave the output buffer's cursor beyond its end. Fixed in d6128be.
- In the other two, recovery and repair went on, but slowly: one backup made about seven replicas a second, and
  with every disk slow the masters kept changing heads. That is not fixed.

At 7086c37, six more runs of 150 s (seeds 901 to 906) were clean, with 2.7 M writes saved and 1.6 M exact increments.

At a240a67, four of 150 s (seeds 1101 to 1104, on tmpfs, one with etcd) were clean, with 1.8 M writes saved and 1.1 M exact
increments. The slowest healing took 3.4 s. [saturated-disks.md](saturated-disks.md) has more on slow disks.

## Not covered
Power loss (a killed process's writes survive in the page cache), clock jumps, full or failing disks, and several
nodes on one machine.
