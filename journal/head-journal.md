# One sync for all of a backup's heads

**Problem.** With 100 nodes on one machine and 15,000 writes a second, writes took 500 to 800 ms at p99, masters
left hundreds of heads for slow disks, and a recovery held up other keys for 1 to 2 s (cd56e0c). Each backup holds
about three heads, and synced each one's file for every batch.

**Options**, in a small C program: 100 threads, each appending 500 B to three files and syncing, on the same disk.
One run each, on a machine that was busy with other work.

| | batches a second | p50, ms | with 100 bulk writers: p50, ms |
|---|---|---|---|
| three growing files, as we had | 3,547 | 25.5 | 43.8 |
| three files filled with zeros beforehand | 4,371 | 21.2 | 49.2 |
| one such file for all three | 25,261 | 2.6 | 12.7 |

**Wrong guess.** We expected filling the files beforehand to do most of it, since it spares the inode. But the
cost is in the number of trips through the disk's queue, one after another, and three files still need six.

**Choice.** A journal (ec69663). Small writes go to their heads' files unsynced, and to the journal as one record.
On the same workload, writes then took 94 and 116 ms at p99, and other keys waited 260 and 505 ms; the rest of
that is in [freeze-first-version.md](freeze-first-version.md).

It is simple because a head's bytes never change: records can be done again in any order, so there are no
sequence numbers and no checkpoint record. Opening a head stays outside it, so it never brings back a deleted file.
(Later, [spare files](../crates/backup/src/spares.rs) let the opening go through it too.)

**Cost.** Small writes are written twice. At one server's share of a large game's traffic a backup writes
19.1 MB/s instead of 14.5. Writes over 32 KiB skip the journal. At first the parts of a large write did not, since
on a slow disk they are small. The simulator pointed at that by accident: its check looks for each value's label in
the synced bytes, and one label was cut in two by a record's header (3fbbc75).

## Direct writes

**Problem.** A write took 2.6 times a sync, and the device was written 14 times the user's bytes, since the page cache rounds each record to 4 KiB.

**Options**, in a small C program: four backups on one disk, 15,000 writes a second to three of them each. The median time until all three have
synced, in µs, on three virtual machines where the slowest of three plain syncs took 250 to 440. The two halves were separate runs.

| | | | |
|---|---|---|---|
| through the page cache, on a worker, as we had | 786 | 510 | 488 |
| direct and synchronous, on a worker | 584 | 513 | 484 |
| the same, with 2 in flight; 4 | 663; 770 | 553; 585 | 444; 525 |
| asynchronous, on a thread that waits awake | 429 | 405 | 396 |
| the same, with 2 in flight; 4; 8 | 470; 489; 639 | 395; 433; 528 | 367; 387; 448 |
| | | | |
| through the page cache | 522, 515 | 557, 588 | 457, 405 |
| **asynchronous write and sync in one call, on a worker that waits awake** | 420, 366 | 366, 347 | 298, 304 |
| asynchronous write, then a plain sync | 515, 420 | 436, 444 | 329, 342 |
| asynchronous write, then an asynchronous sync | 480, 471 | 467, 475 | 415, 456 |

**Wrong guess.** We expected several syncs in flight to matter most. This disk does them one after another, so they only made batches smaller,
and they were not built into the node. A disk with real queues may differ. What mattered was not to sleep.

**Choice** ([`direct.rs`](../crates/runtime/src/direct.rs)). Writes are direct. A node with a replication thread and spare cores waits for them awake.
In a cluster at a large game's load, writes' p50 / p99 were then 690 / 2,680 µs, against 790 / 4,000 with a plain sync and 1,030 / 4,300 asleep
([the other figures](replication-thread.md)). That is 1.7 and 3.5 times a sync's, where the aims were 2 and 2.5. It costs 0.6 of a core.

The file's format is unchanged: the driver writes a record's first sector again, with what it held. Padding each record to whole sectors was built
first, and saves about 3% of the device's bytes. But it fills the journal sooner, and two of the simulator's tests of slow disks then missed their
limits, by 1 and 2%.

The device now takes 9.9 to 12.9 bytes for each of the user's, 11.6 at the median of 13 windows, against 13.6 to 15.4. The aim was 11. Short windows
vary with the cleaner's work. The disk limit is charged the journal's whole sectors. With padded records it was within 5% of the device's own count; it still
does not see the partial pages and inodes that a checkpoint writes. A device with sectors of 4 KiB goes through the page cache as before, and is undercharged.

## A restart could undo a close
Since opens go through the journal (d898f54), each journalled open began by writing zeros over the file's first 256 bytes. Those also hold the close and the
watermark, which are written later. So replaying the journal was no longer harmless: if the close had gone past the journal, or was in its other half, a restart erased it.
After a restart of everything, an earlier head could then pass for the end of the log, and **saved writes were lost**.

The suite's 2,000 seeds did not find it, nor did the audit. A sweep of 200,000 did, with three wrong answers, since it takes two backups
that reopen the same head while the third and the next head's backups are away. The first release, 301c64d, has the bug. Now the zeros are not journalled, a replay
skips those that the release left, and the simulator fails as soon as any backup lists a head as open whose close it has confirmed.
With the bug, which is now the mutant `ReplayBlanks`, the first version of that check failed in 91 of 200 seeds.
