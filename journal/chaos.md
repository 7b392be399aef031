# Random faults on real processes: what they find, and what they miss

**Summary.** Our simulator can repeat any failure, but it runs none of the real sockets, files and threads.
`scatterback-bench chaos` does: it kills, pauses and partitions real processes and damages their disks, under a load
whose every answer it checks. In 102 clean runs with 6,186 faults it saw no wrong answer. Three other runs, on a
saturated disk, saw no wrong answer either, but failed because the cluster did not heal within 30 s. One of them found a
panic. To learn what the test can see, we planted six bugs in the real program. It caught four of them as it stood, a
fifth only after we had strengthened it, and missed the sixth in its one run, so it does not replace the simulator.

## Staying within the promises

A random test that breaks all three copies of some data proves nothing by failing. So faults come in bursts, and the
cluster must be whole within 30 s of each. Disks are damaged on the same two nodes throughout, since a flipped bit can
lie unnoticed until the scrubber comes by.

## Can it fail?

With a throw-away patch, we built some of [the simulator's](simulator.md) *mutants* (deliberate bugs) into the real
program, and ran each for 45 to 60 s.

| planted bug | runs that caught it, at 64095c9 |
|---|---|
| `ServeBeforeFinal`, `DuplicateRunsAgain`, `ServeWhileMigrating` | 1 of 1 each |
| `ReplyBeforeSaved` | 2 of 3 |
| `ReadWithoutLease` | 0 of 3 |
| `ReplayOtherAssignments` | 0 of 1 |

`ReadWithoutLease` lets a master that was replaced go on answering reads. Some of the test's clients stay with an old
master, and we had thought that enough to catch it. But at a master that is cut off, the hot keys have writes that
cannot be saved, so reads of them hung and blocked their connection. And cold keys are not rewritten in time. With more
partitions, and 32 connections for those clients, the test caught that bug in 1 run of 3. It now also reads each key at
the old master as soon as the new owner has saved a write to it, which made it 2 of 3 (44976bb).

`ReplayOtherAssignments` shows only when a slot with a deleted key returns to an earlier owner. That is too rare here,
and is left to the simulator.

The test once let something pass. On the keys that only fill memory, it took any error for a missing answer, even
`-ERR`. It now fails on an error that it does not expect, and it still passes.

## Runs

Each run made faults for 90 s, at 5,000 requests a second and with `--partitions`. Several ran side by side on a busy
machine, on 13 builds from d79f931 to 7d61415.

| clean runs | runs | minutes | faults | writes saved | increments (held up by a fault) | transfers |
|---|---|---|---|---|---|---|
| all | 102 | 156 | 6,186 | 27.6 M | 16.6 M (715,000) | 3.3 M |
| since drains, clean stops and rebalancing came in (64095c9) | 57 | 87 | 2,838 | 15.5 M | 9.3 M (328,000) | 1.8 M |

Of those runs, 34 used etcd. 25 had their data on a real disk, and the rest on tmpfs. The slowest healing took 15 s.

**Three runs failed.** They were seeds 101, 201 and 301 at d79f931; later commits draw other faults from the same seed.
None saw a wrong answer. All three were on the real disk while a cluster of 1,000 nodes saturated it, and none healed
within 30 s.

- In one, two nodes panicked. A connection is aborted when its write stays unsaved for too long, and that could leave
  the cursor of its output buffer beyond the buffer's end. d6128be fixes that.
- In the other two, recovery and repair went on, but slowly. One backup made about seven replicas a second, and with
  every disk slow, the masters kept changing their backups. That is not fixed. [saturated-disks.md](saturated-disks.md)
  has more on slow disks.

At 7086c37, six more runs of 150 s (seeds 901 to 906) were clean, with 2.7 M writes saved and 1.6 M exact increments. At
a240a67, four runs of 150 s (seeds 1101 to 1104, on tmpfs, one with etcd) were clean, with 1.8 M writes saved and 1.1 M
exact increments. Their slowest healing took 3.4 s.

## What it does not cover

It does not cut power, since a killed process's writes survive in the page cache. Nor does it make clocks jump, fill or
fail disks, or put several nodes on one machine.
