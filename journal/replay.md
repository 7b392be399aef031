# The speed of replay

**Summary.** When a master dies, other masters (its *recovery masters*) each replay a share of its log into their own
memory. In a cluster of 400 masters of 60 GB, one share is 1.5 GB or more. We had taken the speed of replay for
875 MB/s, but that was into an empty log. **A master that has run for a while, with 89% of its memory live, managed
about 340 MB/s**, because only 1% of its memory was free, and it had to compact the garbage in the rest during the
replay. Now masters keep memory free in advance, another thread faults in the pages, and cache misses overlap. Replay
runs at 1,640 MB/s.

When this work was done, keys waited for the replay, so its speed set the time for which they were unavailable
([full-size-replay.md](full-size-replay.md)). Since [keys are answered on demand](on-demand.md), it sets only the time
until all is in memory.

## The first set of changes

The figures are from the example `measure` in the log crate, in MB/s, with entries of 590 B unless the row says
otherwise. The old code (de74d62) and the new (088febe) ran alternately on one machine, whose host withheld 3 to 10% of
the CPU. The last four rows ran at the same time. A *worn* master is 89% live, and the rest of its memory has filled
with garbage.

| | `measure ...` | old | new |
|---|---|---|---|
| into an empty log | `replay 1600 8192 1 540` | 209, 800, 751 | 1,562, 1,987, 1,380 |
| the same, with one core | under `taskset` | 305, 768, 807 | 809, 899, 785 |
| entries of 150 B | `replay 800 8192 1 100` | 147, 387, 386 | 595, 585, 602 |
| a worn master, with its share among 400 nodes | `inherit 8192 8192 89 540 2.2` | 285, 458, 342 | 1,280, 1,875, 1,215 |
| a worn master, with its share among 1,000 | `inherit 8192 8192 89 540 5.4` | 287, 291, 253 | 927, 1,218, 941 |

Those figures leave out the sockets. With them, `bench recovery --nodes 5 --size 2GB --segment-size 8MiB --disk-rate
10GB` had every key back in 1,583, 1,530 and 1,541 ms before, and in 1,262, 1,173 and 1,370 ms after. That is far from
twice as fast. In so small a cluster each recovery master, as a backup, also checks, splits and sends as much as it
replays, and none of that was changed.

## Each change by itself

The versions ran side by side on a busy machine, three times unless only one figure is given. Figures are MB/s, and
compare only within a row.

| change | without | with | verdict |
|---|---|---|---|
| half of the memory that is not live is kept free (aa239fd); worn masters among 400 and 1,000 | 511; 330 | 821; 801 | kept |
| another thread faults in the pages, and cache misses in the index and the buffer overlap (ec04b62) | 959 to 1,127 | 1,508 to 1,974 | kept |
| the index is sized at once (fe4b15c) | 1,508 to 1,974 | 2,345 to 2,620 | removed: it held the serving thread for 16 ms, or 60 with small entries |
| the index grows towards that size in few steps (35707f9) | 1,638 to 2,112 | 1,800 to 2,524 | kept; costs 1.1 bytes a key |
| batches of 32 entries, not 16 | 1,508 to 1,974 | 1,503 to 1,963 | not committed |

**Keeping memory free** makes cleaning dearer: a write costs 2.6 to 3.3 µs, against 1.9. At first it also slowed a flood
of writes by 15 to 19%. So the cleaner works towards it only in turns of the event loop that have no writes, and then
the flood lost nothing (3,373 and 3,326 ns a write).

**The page thread** faults pages in by touching each. With one `madvise` call for many pages the replay made 1,027 to
1,416 MB/s, against 1,007 to 2,196, because that call holds a lock which the serving thread needs in order to map
anything. This virtual machine took 1.7 to 2.6 s to supply a gigabyte of huge pages, and 0.4 to 0.5 s for small ones. So
a replay gets small pages. A large log's buffers for new writes and for the cleaner's output are in no hurry, and get
huge pages. We did not measure here what their reads gain.

**A surprise.** With the pages ready, the hottest instruction was one that read back the header which had just been
copied. Pages that a thread faults in itself arrive freshly zeroed, and so in its cache, but another thread's pages do
not. They are now prefetched.

**A failure.** At first every recovery master used its page thread. In the [*crash* workload](workloads.md), with 100
nodes on 32 cores, other masters' keys then waited 257, 198 and 228 ms, against 173 to 178 before. The first of those
runs missed the aim of 250 ms, and the third missed its rate of requests, while the host withheld the most CPU. Now only
a share of at least 96 MiB gets the thread (ab438c6). The waits were then 168, 174 and 173 ms against the old code's
190, 161 and 168, and every key was back in 445 to 462 ms against 484 to 751.

## With sockets

A backup *splits* each segment that it reads into one *chunk* for each recovery master. Our [model of a full-size
cluster](full-size-replay.md) had assumed 3,000 MB/s for receiving chunks, and 1,500 for splitting. An example in the
runtime crate, then called `pieces` (8155a3d), measures both in the serving thread's CPU time, on loopback and without
TLS. **Splitting and sending makes only 820 MB/s** (759, 823, 931).

`pieces receive 41 1500` has 400 backups send 1.5 GB to one recovery master. The machine was very busy, and equal runs
differ by a quarter, so the versions ran side by side, four times. The figures are MB/s for receiving and replay
together.

| change | without | with | verdict |
|---|---|---|---|
| a chunk is read to its end before the next connection's (dd87a18) | 1,125, 1,001, 862, 975 | 1,199, 1,160, 1,359, 1,102 | kept |
| entries' checksums are verified while their cells of the index are prefetched (48bb357) | 1,178, 1,238, 1,111, 1,114 | 1,241, 1,303, 1,134, 1,190 | kept |
| the first read from a socket is short, so that more of a chunk is read without a copy (6763b68) | 1,299, 1,230, 1,086, 1,099 | 1,463, 1,019, 1,035, 1,212 | removed |
| the free part of the log's buffer is zeroed instead of prefetched | 1,054, 1,103, 1,146, 1,206 | 1,126, 1,068, 1,097, 1,089 | not committed |
| the chunk is prefetched too | 1,287, 1,123, 1,058, 1,177 | 1,348, 1,141, 1,234, 1,115 | not committed |
| huge pages for the heap, and so the index | 965, 1,056, 1,174, 1,123 | 991, 1,304, 1,027, 1,062 | not committed |

The first row was the real find. Each connection used to get one read in each turn, so 400 chunks were half read at
once. A fifth of the thread's time went to the checksums, which were the first to touch those bytes again after they had
left the cache. Sixteen runs of the final code have medians of **3,550 MB/s for receiving** (3,322 to 4,055) and
**1,640 MB/s for replay** (1,348 to 1,997). What is left is mostly cache misses in the index. We also tried splitting
without first copying each read (5bb19db). That made 754, 764 and 924 MB/s, and was removed.

A recovery master also went on compacting during its replay, in order to keep free the very memory that had been kept
free for that replay. Now it does not (48bb357). `measure inherit` made 1,752, 1,439 and 2,058 MB/s before, and 2,101,
2,783 and 1,570 after. A share among 1,000 nodes needs the compaction anyway, and gained nothing that shows: it made
1,081, 1,061 and 1,350 before, and 1,121, 863 and 1,417 after.

## How many recovery masters a small log gets

[On weak machines](separate-machines.md), four recovery masters were too few. We ran `bench recovery --nodes 21 --size
135MB --segment-size 8MiB --tls` on a busy machine, with `tc` limiting what each node receives. The table has the time
until every key was back, in ms.

| recovery masters | 4 | 8 | 16 |
|---|---|---|---|
| no limit | 272, 284, 365 | 276, 284, 424 | 278, 283, 286 |
| 150 MB/s | 339, 389, 425 | 295, 363, 388 | 310, 321, 376 |

The ranges overlap. Eight halve each master's work. Sixteen would again double the connections and the map's new ranges,
for little more gain. So a log of about 100 to 400 MB got eight (088febe). We did not try that on the weak machines at
the time, and [on-demand.md](on-demand.md) has since changed the number again.

## Not done

- **Keeping a received chunk as a buffer of the log** would spare one copy. But it would make segments of 200 kB, and so
  forty times as many.
- **Receiving on another thread** would spare a recovery master a third of its time. But among 400 nodes the disks are
  the limit, and among 1,000 it would be far from enough.
- **Telling the allocator to keep 64 MB** gained 7 to 24% in `pieces`, but would cost every node that memory.
- **One checksum for a chunk** is cheaper than one for each entry, but would not cover an entry's whole way from its
  first write.
- **Writing new data only once during a recovery**, and not both to its file and to [the journal](head-journal.md),
  would give the recovery 6.6% more of each disk. But deferring the files' writes needs a journal a dozen times as
  large, and doing without the journal was far worse.
