# Cleaning a log that is 90% full

Memory is what a customer pays for, so the log must run at 90% live. Garbage on disk is time in a recovery, so
the log there should stay within 1.3 times the live entries. And a backup, at one server's 3,750 writes a second
of 500 B, should write no more than 30 MB/s. The last two pull against each other.

Unless it says otherwise, a figure is from `crates/log/examples/measure.rs`, which runs the log alone. Byte
counts do not depend on the machine. Times do, and the 32-core machine was shared: its load is given with them.

## No reserve for the cleaner

RAMCloud copies survivors into a reserved pool and cuts segments into seglets. With our defaults a log has 32
segments and 3 of them are not live, so a pool would have taken most of the cleaner's room. It was not built.
Instead (ec0de07) compaction slides entries forward in place, and a merge gives its victims' pages back as it
reads them. Neither needs memory in order to free some, so a full log cannot deadlock on a reserve.
`tests/full.rs` overwrites at capacity with the memory as small as two segments.

## The curve

1 GiB, 4 MiB segments, 90% live, 500 B values, at ec0de07 with `DISK_GARBAGE_PERCENT` varied. Amplification is
the bytes that go to one replica over the bytes appended. MB/s is that times 6.15: three copies of 3,750 entries
of 547 B.

| garbage allowed | disk / live | Zipf 0.99: amplification | MB/s | even keys: amplification | MB/s |
|---|---|---|---|---|---|
| 10% | 1.10 | 3.34 | 20.5 | 5.49 | 33.8 |
| 15% | 1.15 | 2.62 | 16.1 | 4.01 | 24.7 |
| **20%** | 1.20 | 2.25 | 13.8 | 3.20 | 19.7 |
| 25% | 1.25 | 2.03 | 12.5 | 2.71 | 16.7 |
| 30% | 1.30 | 1.87 | 11.5 | 2.38 | 14.6 |
| 50% | 1.49 | 1.57 | 9.7 | 1.73 | 10.6 |

It began at 25%, and is 20% since 4c042a7. That leaves room under 1.3 for revisions that are still being copied,
and under 30 MB/s for traffic with no skew at all. Real processes agree: 14.5 MB/s with the disk at 1.20 at most,
and 19.1 MB/s under `--durability disk`, whose journal writes small appends twice.

## Choosing victims

The score is garbage / live x age^n. Amplification at 25% garbage, 256 MiB, 2 MiB segments, 500 B:

| | even | Zipf 0.7 | Zipf 0.99 |
|---|---|---|---|
| n = 0, greedy | 2.72 | 2.86 | 2.33 |
| **n = 0.5** | 2.72 | 2.76 | 2.10 |
| n = 1, as in RAMCloud | 2.72 | 2.78 | 2.17 |
| n = 0.5, one survivor a merge instead of four | 2.70 | 2.75 | 2.19 |

It matters less than I expected. I also feared that merges would spread fresh entries over cold segments, which a
recovery that reads newest first would then have to read. With survivors sorted by age they hardly do: the
segments that hold any of the last 37,500 writes (20.5 MB) came to 21 to 23 MB, at 256 MiB and at 1 GiB alike.

## Turns

The log has no clock, so a turn is metered in estimated nanoseconds. My estimates were for a quiet machine. With
memory contended, a turn took several times as long, and 24% of the turns of a flooded, full master took over
1 ms (load 60 to 190). The longest turn went from 200 to 60 µs for each job (4c042a7).

That showed a second mistake. A flooded master polls seldom, and one short turn a poll is then too little. A half
full master, which never runs out of memory to slow it, let garbage pile up until it used all of its 256 MiB.
Now writes are paced by the merge's progress while it is far behind (40ea112), and the same master peaks at 192 to
197 MiB. Writes are not paced by the backups' copying, which a recovery may hold up for seconds, until the disk
log reaches 1.5 times the memory.

## On real processes

`scatterback-bench churn` at 40ea112: one master of 256 MiB with 8 MiB segments, five backups on a RAM disk, ten
times the memory overwritten. No request failed and every value was right. **The machine's load was 100 to 240**,
so the times are those of a process that is often not running.

| values, keys | writes/s at 50% | at 90% | ratio | turns under 1 ms at 90% | longest | peak resident MiB |
|---|---|---|---|---|---|---|
| 100 B, even | 313,590 | 210,931 | 0.67 | 98.4% | 19 ms | 268 |
| 100 B, Zipf | 343,809 | 256,967 | 0.75 | 99.2% | 24 ms | 269 |
| 1 kB, even | 95,639 | 83,893 | 0.88 | 98.9% | 12 ms | 267 |
| 1 kB, Zipf | 128,238 | 101,076 | 0.79 | 99.3% | 16 ms | 268 |
| shifting, even | 302,217 | 144,916 | **0.48** | 98.0% | 43 ms | 281 |
| shifting, Zipf | 154,406 | 154,150 | 1.00 | 98.9% | 64 ms | 283 |

The 0.48 misses the aim of a half, and the 1.00 is just as unlikely: the two masters ran one after the other while
the load changed. They now take turns, and shifting with even keys then gave 0.91 (load 90 to 140).

The aim of 99.9% of turns under 1 ms was missed at that load. With the thread's CPU clock lent to the stopwatch
instead (05ee14e, load 100, even keys, three times the memory), 99.997% were under 1 ms with 100 B values and all
with 1 kB, and the longest were 6.9 and 0.6 ms. So it is mostly waiting for a core.

In the quietest run (9fcd9c7, the steady case, load 40 to 80), 99.98% were under 1 ms by the wall clock, and the
longest took 4.1 ms.

The p99 of reads while cleaning was 1.03, 2.35, 1.05, 1.08 and 1.07 times that at rest in five runs, and while the
index grew 0.85, 0.87, 2.69, 0.88 and 0.83 times. At rest it was already 4.8 ms or more, so these say little either
way. They need repeating on a quiet machine.

Again at eb8b853, after the cleaner began to keep room for heirs. Two cases ran at a time, on four cores each, at a load of
35 to 90. No request failed and every value was right.

| values, keys | writes/s at 50% | at 90% | ratio | disk / live | turns under 1 ms at 90% | longest | peak resident MiB |
|---|---|---|---|---|---|---|---|
| 100 B, even | 362,724 | 271,584 | 0.75 | 1.22 | 99.88% | 6.0 ms | 269 |
| 100 B, Zipf | 367,095 | 343,404 | 0.94 | 1.21 | 99.95% | 9.1 ms | 269 |
| 1 kB, even | 106,222 | 76,732 | 0.72 | 1.32 | 99.54% | 6.3 ms | 268 |
| 1 kB, Zipf | 103,088 | 85,166 | 0.83 | 1.30 | 99.34% | 12 ms | 268 |
| shifting, even | 297,134 | 241,899 | 0.81 | 1.36 | 99.98% | 3.0 ms | 282 |
| shifting, Zipf | 305,859 | 268,317 | 0.88 | 1.31 | 99.97% | 4.3 ms | 282 |
| 1 kB, even, alone on eight cores (a240a67) | 135,767 | 92,461 | 0.68 | 1.34 | 99.86% | 2.8 ms | 268 |

In the steady case, run both ways, a backup wrote 14.7 and 15.3 MB/s, and the disk log was 1.20 at most. The p99 of reads was
1.04 and 1.24 times that at rest while cleaning, and 1.00 and 0.97 times while the index grew. But only 99.74% and 99.70% of
the turns were under 1 ms, against 99.98% at 9fcd9c7. **So that aim is missed on a busy machine.** On a quiet one, at 9c362b3,
all were, and the longest took 0.5 ms. All the cases together take eleven minutes.

Twenty nodes, 70% full, were sent 120,000 requests a second by an outside checker, and one was killed. No answer
was wrong in four runs, but only the last one met its aims of keeping up and of recovering within 2 s:

| commit | the machine | requests a second | all keys back | memory / data |
|---|---|---|---|---|
| 45076dc | load up to 700, disk saturated | 77,632 | 25.2 s | 1.21 |
| ea93867 | load 120 to 150 | 70,327 | 1.4 s | 1.54 |
| 9fcd9c7 | load 55 to 85, disk filled up by other work | 71,706 | 24.4 s | 1.51 |
| 9fcd9c7 | load 40 to 70 | 114,153 | 0.32 s | 1.51 |

The logs of the two long freezes were not kept, so the disk is their likely cause, not a proven one. In the last run
the backups' files peaked at about 1.7 times three copies of the data.

A node stays within `--memory` plus 13 MiB, its program included, with one exception. When a million small keys
give way to fewer large ones, the heap keeps what the index gave up, and the peak is 27 MiB over. Under a flood
the disk log reaches 1.44 times the live entries, because of the revisions that are still being copied.
