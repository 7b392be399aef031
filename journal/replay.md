# Replay

[At full size](full-size-replay.md) an heir takes in 1.5 GB or more, so its speed sets the freeze. We had taken that speed
for 875 MB/s. That was into an empty log. **A master that has run for a while, 89% live, managed about 340**: only 1% of
its memory was free, and the rest was garbage that it had to compact while the keys were frozen.

## The first round

`measure` in the log crate, in MB/s, with entries of 590 B unless it says otherwise. Old (de74d62) and new (088febe)
ran alternately on one machine, whose host withheld 3 to 10% of the CPU. The last four rows ran at the same time.

| | `measure ...` | old | new |
|---|---|---|---|
| into an empty log | `replay 1600 8192 1 540` | 209, 800, 751 | 1,562, 1,987, 1,380 |
| the same, with one core | under `taskset` | 305, 768, 807 | 809, 899, 785 |
| entries of 150 B | `replay 800 8192 1 100` | 147, 387, 386 | 595, 585, 602 |
| a worn heir among 400 | `inherit 8192 8192 89 540 2.2` | 285, 458, 342 | 1,280, 1,875, 1,215 |
| a worn heir among 1,000 | `inherit 8192 8192 89 540 5.4` | 287, 291, 253 | 927, 1,218, 941 |

Those leave out the sockets. With them, `bench recovery --nodes 5 --size 2GB --segment-size 8MiB --disk-rate 10GB` had
every key back in 1,583, 1,530 and 1,541 ms before, and 1,262, 1,173 and 1,370 after. That is far from twice as fast.
There each heir also checks, splits and sends as much as it replays, and none of that was changed.

## What was tried

On a busy machine, side by side, three runs unless only one is given. Compare within a row.

| | without | with | |
|---|---|---|---|
| half the slack is kept free (aa239fd); worn heirs among 400 and 1,000 | 511; 330 | 821; 801 | kept |
| another thread takes the pages, and misses in the index and the buffer overlap (ec04b62) | 959 to 1,127 | 1,508 to 1,974 | kept |
| the index is sized at once (fe4b15c) | 1,508 to 1,974 | 2,345 to 2,620 | removed: one turn of 16 ms, or 60 with small entries |
| it grows towards that size in few steps (35707f9) | 1,638 to 2,112 | 1,800 to 2,524 | kept; costs 1.1 bytes a key |
| batches of 32 entries, not 16 | 1,508 to 1,974 | 1,503 to 1,963 | not committed |

**Free memory** makes cleaning dearer: 2.6 to 3.3 µs a write, against 1.9. At first it also slowed a flood of writes
by 15 to 19%. So only turns without writes work for it, and then the flood lost nothing (3,373 and 3,326 ns a write).

**Pages** are taken by touching each. With one `madvise` for many the replay made 1,027 to 1,416, against 1,007 to 2,196:
that call holds a lock which the serving thread needs to map anything. Huge pages took 1.7 to 2.6 s a gigabyte from this
virtual machine, and small ones 0.4 to 0.5. So a replay gets small ones. Heads and survivors of large logs, which are in
no hurry, get huge ones; what their reads gain was not measured here.

**A surprise.** With the pages ready, the hottest instruction read back the header that had just been copied. Pages that
the thread takes itself arrive zeroed, and so in its cache; another thread's do not. They are now prefetched.

**A failure.** At first every heir used its second thread. On the [crash workload](freeze-first-version.md), with 100 nodes on 32
cores, other keys then waited 257, 198 and 228 ms, against 173 to 178, and the first run missed the aim of 250. The third
missed its rate of requests, while the host withheld most. Now only a share of 96 MiB gets the thread (ab438c6). Waits
were then 168, 174 and 173 ms against 190, 161 and 168, and every key was back in 445 to 462 against 484 to 751.

## With sockets

The model had assumed 3,000 MB/s for receiving and 1,500 for splitting. `pieces` in the runtime's examples (8155a3d) measures
both in the serving thread's CPU time, on loopback and without TLS. **Splitting and sending makes only 820** (759, 823, 931).
`pieces receive 41 1500` has 400 backups send an heir 1.5 GB. The machine was very busy, and equal runs differ by a
quarter, so versions ran side by side, four times. In MB/s, for receiving and replay together:

| | without | with | |
|---|---|---|---|
| a piece is read to its end before the next connection's (dd87a18) | 1,125, 1,001, 862, 975 | 1,199, 1,160, 1,359, 1,102 | kept |
| entries are checked while the index is fetched (48bb357) | 1,178, 1,238, 1,111, 1,114 | 1,241, 1,303, 1,134, 1,190 | kept |
| a short first read, so that more is read in place (6763b68) | 1,299, 1,230, 1,086, 1,099 | 1,463, 1,019, 1,035, 1,212 | removed |
| the buffer's room is zeroed, not prefetched | 1,054, 1,103, 1,146, 1,206 | 1,126, 1,068, 1,097, 1,089 | not committed |
| the piece is prefetched too | 1,287, 1,123, 1,058, 1,177 | 1,348, 1,141, 1,234, 1,115 | not committed |
| huge pages for the heap, and so the index | 965, 1,056, 1,174, 1,123 | 991, 1,304, 1,027, 1,062 | not committed |

The first was the find: each connection got one read a turn, so 400 pieces were half read at once, and a fifth of the
thread's time went to the checksums that first touched them again. Sixteen runs of the final code have medians of **3,550 for
receiving** (3,322 to 4,055) and **1,640 for replay** (1,348 to 1,997). What is left is mostly misses in the index. Splitting without
first copying each read (5bb19db) made 754, 764 and 924, and was removed.

An heir also went on compacting during its replay, to keep free the memory that was kept free for that replay. Now it
does not (48bb357). `measure inherit` made 1,752, 1,439 and 2,058 before, and 2,101, 2,783 and 1,570 after. The share among 1,000
needs the compaction anyway, and gained nothing that shows: 1,081, 1,061 and 1,350 before, and 1,121, 863 and 1,417 after.

## How many heirs a small log gets

[On weak machines](separate-machines.md) four were too few. `bench recovery --nodes 21 --size 135MB --segment-size 8MiB
--tls`, on a busy machine, with `tc` limiting what each node receives. Every key, in ms:

| heirs | 4 | 8 | 16 |
|---|---|---|---|
| no limit | 272, 284, 365 | 276, 284, 424 | 278, 283, 286 |
| 150 MB/s | 339, 389, 425 | 295, 363, 388 | 310, 321, 376 |

The ranges overlap. Eight halve each heir's work, and sixteen would double the connections and the map's new ranges
again, for little more. So a log of about 100 to 400 MB gets eight (088febe). It was not tried on the weak machines.

## Not done

- **Keeping a piece as a buffer** would spare one copy, but make segments of 200 kB, forty times as many.
- **Receiving on another thread** would spare the heir a third of its time. Among 400 the disks are the limit, and among 1,000
  it would be far from enough.
- **Telling the allocator to keep 64 MB** gained 7 to 24% in `pieces`, but would cost every node that memory.
- **One checksum for a piece** is cheaper than one for each entry, but would not cover the way from the first write.
- **Writing heads once during a recovery** would give it 6.6% more of each disk. Deferring the files' writes needs a
  journal a dozen times as large, and doing without the journal was [far worse](head-journal.md).
