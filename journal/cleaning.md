# Cleaning a log that is 90% full

**Summary.** A master keeps its data as a log, so every overwrite leaves garbage that a *cleaner* must remove, in memory
and on the disks of three backups. We had three aims. The log must run with 90% of its memory live, because memory is
what costs money. The log on disk should stay within 1.3 times the live entries, because a recovery has to read it. And
a backup should write at most 30 MB/s at 3,750 client writes a second of 500 B. The last two pull against each other,
and we settled on allowing 20% garbage on disk, at which a backup writes 13.8 to 19.7 MB/s. Unlike RAMCloud's, our
cleaner needs no reserve of memory.

The cleaner has two jobs. *Compaction* squeezes the garbage out of one buffer in memory, and leaves its replicas on disk
alone. A *merge* copies the live entries of several buffers (its *victims*) into new segments, which replace the old
ones on disk.

Unless a section says otherwise, its figures are from `crates/log/examples/measure.rs`, which runs the log alone. Byte
counts do not depend on the machine. Times do, and the machine's 32 cores were shared, so we give its load with them.

## No reserve for the cleaner

RAMCloud copies live entries into a reserved pool, and cuts its segments into smaller units. With our defaults a log has
32 segments, and only 3 segments' worth is not live, so a pool would have taken most of the cleaner's room. We did not
build one.

Instead, compaction slides entries forward in place, and a merge gives its victims' pages back as it reads them
(ec0de07). Neither needs memory in order to free some, so a full log cannot deadlock on a reserve. `tests/log/full.rs`
overwrites a log at its capacity, with a memory as small as two segments.

## How much garbage to allow on disk

The log had 1 GiB, segments of 4 MiB and values of 500 B, and was 90% live. We ran ec0de07 with `DISK_GARBAGE_PERCENT`
varied. *Amplification* is the bytes that go to one replica, divided by the bytes that clients appended. *MB/s* is what
a backup writes at [the target load](workloads.md#the-target-deployment). It is the amplification times 6.15, which is
three copies of 3,750 entries of 547 B.

| garbage allowed | disk / live | Zipf 0.99: amplification | MB/s | uniform keys: amplification | MB/s |
|---|---|---|---|---|---|
| 10% | 1.10 | 3.34 | 20.5 | 5.49 | 33.8 |
| 15% | 1.15 | 2.62 | 16.1 | 4.01 | 24.7 |
| **20%** | 1.20 | 2.25 | 13.8 | 3.20 | 19.7 |
| 25% | 1.25 | 2.03 | 12.5 | 2.71 | 16.7 |
| 30% | 1.30 | 1.87 | 11.5 | 2.38 | 14.6 |
| 50% | 1.49 | 1.57 | 9.7 | 1.73 | 10.6 |

The bound began at 25%, and was 20% from 4c042a7 until it [became 27%](bytes-written.md) (rule: garbage-is-bounded). That leaves room under 1.3 for a
merge's output that is still being copied, and stays under 30 MB/s for traffic with no skew at all. Real processes
agree. A backup wrote 14.5 MB/s with the log on disk at 1.20 at most, and 19.1 MB/s under `--durability disk`, whose
[journal](head-journal.md) writes small appends twice.

## Choosing victims

A buffer's score is its garbage, divided by its live bytes, times its age to the power n. The table has the
amplification at 25% garbage, with 256 MiB, segments of 2 MiB and values of 500 B.

| | uniform keys | Zipf 0.7 | Zipf 0.99 |
|---|---|---|---|
| n = 0, greedy | 2.72 | 2.86 | 2.33 |
| **n = 0.5** | 2.72 | 2.76 | 2.10 |
| n = 1, as in RAMCloud | 2.72 | 2.78 | 2.17 |
| n = 0.5, one new segment for each merge instead of four | 2.70 | 2.75 | 2.19 |

The choice matters less than we had expected. We had also feared that merges would spread fresh entries over cold
segments, which a recovery that reads the newest segments first would then have to read. When a merge sorts its entries
by age, that hardly happens. The segments that hold any of the last 37,500 writes (20.5 MB) came to 21 to 23 MB, in logs
of 256 MiB and of 1 GiB alike.

## How long the cleaner may run at a time

The cleaner runs on the serving thread, in short *turns* between requests. The log has no clock, so a turn is metered in
estimated nanoseconds. Our estimates were for a quiet machine. When memory bandwidth was contended, a turn took several
times as long, and 24% of the turns of a flooded, full master took over 1 ms (at a load of 60 to 190). So we cut the
longest turn from 200 to 60 µs for each job (4c042a7).

That showed a second mistake. A flooded master seldom gets round to its cleaner, and one short turn each time is then
too little. A half full master, which never runs out of memory to slow it down, let garbage pile up until it used all of
its 256 MiB. Now writes are paced by the merge's progress while the merge is far behind (40ea112), and the same master
peaks at 192 to 197 MiB. Writes are not paced by the backups' copying, which a recovery may hold up for seconds, until
the log on disk reaches 1.5 times the memory.

## On real processes

`scatterback-bench churn` runs one master of 256 MiB with segments of 8 MiB, and five backups on a RAM disk. It
overwrites ten times the memory, once at 50% live and once at 90%. The aims were that the full master takes at least
half as many writes as the half full one, and that 99.9% of the serving thread's turns take under 1 ms. In all runs no
request failed, and every value was right. [data/cleaning.txt](data/cleaning.txt) has the tables.

**Throughput.** At 40ea112 the full master took 0.48 to 1.00 times as many writes. **The machine's load was 100 to
240**, so those are the times of a process that is often not running. The 0.48 misses the aim, and the 1.00 is just as
unlikely: the two masters ran one after the other while the load changed. They now take turns, and the case that had
missed then gave 0.91 (at a load of 90 to 140). At eb8b853, after the cleaner began to [keep memory free for
recoveries](replay.md), the ratio was 0.72 to 0.94, and one case that ran alone at a240a67 gave 0.68.

**Turns.** The aim was missed at the load of the first runs. We then timed turns by the thread's CPU clock instead
(05ee14e, at a load of 100, with uniform keys, overwriting three times the memory). By that clock 99.997% were under
1 ms with values of 100 B, and all were with 1 kB. The longest were 6.9 and 0.6 ms. So long turns are mostly waits for a
core.

The benchmark also has a steady case at the target load. In its quietest early run (9fcd9c7, at a load of 40 to 80),
99.98% of the turns were under 1 ms by the wall clock, and the longest took 4.1 ms. In two runs at eb8b853, only 99.74%
and 99.70% were. **So that aim is missed on a busy machine.** On a quiet one, at 9c362b3, all turns were under 1 ms, and
the longest took 0.5 ms. In the two runs at eb8b853 a backup wrote 14.7 and 15.3 MB/s, and the log on disk was at most
1.20 times the live entries. All of the benchmark's cases together take eleven minutes.

**Reads.** In five early runs, the p99 of reads while cleaning was 1.03, 2.35, 1.05, 1.08 and 1.07 times that at rest.
While the index grew, it was 0.85, 0.87, 2.69, 0.88 and 0.83 times. At rest it was already 4.8 ms or more, so these runs
say little either way. At eb8b853 it was 1.04 and 1.24 times while cleaning, and 1.00 and 0.97 times while the index
grew.

**With a crash.** An independent load generator sent 120,000 requests a second to twenty nodes that were 70% full, and
killed one (the [*churn* workload](workloads.md)). No answer was wrong in four runs, but only the last met its aims of
keeping up with the load and of recovering within 2 s. Two of the others took 25.2 and 24.4 s, on a disk that was
saturated or full ([the runs](data/cleaning.txt)). Their logs were not kept, so the disk is the likely cause, and not a
proven one. In the last run the backups' files peaked at about 1.7 times three copies of the data.

**Memory.** A node stays within `--memory` plus 13 MiB, its program included, with one exception. When a million small
keys give way to fewer large ones, the heap keeps what the index gave up, and the peak is 27 MiB over. Preparing pages
and the index for a replay later raised the peak a little: from 268-270 to 272-273 MiB in `bench churn --live 80` with
256 MiB, and from 586-598 to 601-613 MiB for four masters of 600 MiB that a recovery filled to 91%. Under a flood, the
log on disk reaches 1.44 times the live entries, because of the merges' output that is still being copied.

## Under a flood

A backup serves heads first, and leaves copies a tenth of its disk. So a flood starved the merges that it made necessary, and the log on disk grew to its only bound, 1.5 times the *memory*. A recovery has to read all of that.

| option | verdict |
|---|---|
| Give merges' copies most of the disk | They need 60 to 70% of it (calculated from the amplification above), at the cost of other masters' heads. Not built. |
| Hold writes at 1.3 times the live entries | Deleting half of the keys would then stop all writes until the cleaner had caught up. So would every recovery, which holds the copies up. Not built. |
| **Hold writes at a bound that only merges tighten** | Chosen ([the code](../crates/log/src/disk_bound.rs)). It is lifted while any dead log is a source, and while a node leaves: merges near the bound are urgent, and kept a stopping node's move waiting for 11 s in the simulator. However stuck the copies are, writes may add a segment in 2 s. |

Four nodes of 160 MiB were 87% full, with segments of 1 MiB and disks limited to 100 MB/s, and keys were drawn evenly. Each cell is one run of 7 s on a busy machine, after 7 s of the same flood. The figures are for one node.

| flood | log / live before | now | writes a second before | now |
|---|---|---|---|---|
| `SET` of 500 B | 1.77 | 1.27 | 37,800 | 19,700 |
| `ZADD` to sets of 5,000 | 1.68 | 1.30 | 11,500 | 10,700 |

**The price is half of the flood's rate** where the disk is the limit, since fuller segments cost more to clean: 5,033 bytes on the disks for each `SET`, against 2,624. At 3,750 writes a second, nothing changed.

## Garbage that never reaches a disk

When slots went home uncopied, their heir counted its replayed buffers as garbage on disk, and merged its own segments to make up for them. In one simulated failback, that was 69 kB for each of three backups, and the cluster wrote 4.5 times the node's data.
We first suspected the bound above, but no write had waited and no copy was urgent. Replayed buffers now count as garbage only once they are offered for copying.
