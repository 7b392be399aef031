# One sync for all of a backup's open segments

**Summary.** A backup (a node that stores masters' logs on its disk) takes appends for about three masters at a time,
each in the file of that master's open segment, or *head*. Syncing three files for every batch made writes take 500 to
800 ms at p99 with 100 nodes on one disk. A backup now writes all small appends to one shared journal as well, and syncs
only that, which brought the p99 to 94 and 116 ms in two runs. Later the journal's writes became direct and
asynchronous, so that a write takes 1.7 times a bare sync at the median. The journal also caused a bug in the first
release that could lose acknowledged writes, which the last section describes.

## The problem

With 100 nodes on one machine and 15,000 writes a second, writes took 500 to 800 ms at p99, masters abandoned hundreds
of heads because of slow disks, and a recovery held up other masters' keys for 1 to 2 s (cd56e0c).

## The options

We compared three layouts in a small C program. It had 100 threads, each appending 500 B to three files and syncing
them, all on one disk. There was one run of each, on a machine that was busy with other work.

| | batches a second | p50, ms | with 100 bulk writers: p50, ms |
|---|---|---|---|
| three growing files, as we had | 3,547 | 25.5 | 43.8 |
| three files filled with zeros beforehand | 4,371 | 21.2 | 49.2 |
| one such file for all three | 25,261 | 2.6 | 12.7 |

**Our wrong guess** was that filling the files beforehand would bring most of the gain, since a sync then need not write
the inode. But the cost is in the number of consecutive trips through the disk's queue, and three files still need six.

## The choice

We built a journal (ec69663). A small write goes to its head's file without a sync, and all of a batch's small writes go
to the journal as one synced record. On the same workload, writes then took 94 and 116 ms at p99, and other masters'
keys waited 260 and 505 ms during a recovery. [freeze-first-version.md](freeze-first-version.md) has the later steps.

The journal is simple because a head's bytes never change. Its records can be replayed in any order, so it has no
sequence numbers and no checkpoint record. At first the opening of a head stayed outside the journal, so that a replay
could never bring back a deleted file. Later, [spare files](../crates/backup/src/spares.rs) let the opening go through
the journal too.

**The cost** is that small writes are written twice. At [the target load](workloads.md#the-target-deployment) a backup
writes 19.1 MB/s instead of 14.5. Writes over 32 KiB skip the journal. At first the parts of a large write did not skip
it, because on a slow disk those parts are small. The simulator pointed at that by accident: it looks for each value's
label in the synced bytes, and one label was cut in two by the header of a journal record (3fbbc75).

## Direct writes

**The problem.** A client's write took 2.6 times as long as a sync. The device was also written 14 times the user's
bytes, since the page cache rounds each record up to 4 KiB.

**The options.** A small C program ran four backups on one disk, with 15,000 writes a second to three of them each. The
table has the median time until all three had synced, in µs, on three virtual machines where the slowest of three plain
syncs took 250 to 440 µs. The two halves of the table were separate runs. A *worker* is a thread that does the disk's
work.

| how the journal is written | machine 1 | machine 2 | machine 3 |
|---|---|---|---|
| through the page cache, on a worker, as we had | 786 | 510 | 488 |
| direct and synchronous, on a worker | 584 | 513 | 484 |
| the same, with 2 syncs in flight; with 4 | 663; 770 | 553; 585 | 444; 525 |
| asynchronous, on a thread that busy-polls | 429 | 405 | 396 |
| the same, with 2 syncs in flight; with 4; with 8 | 470; 489; 639 | 395; 433; 528 | 367; 387; 448 |
| | | | |
| through the page cache | 522, 515 | 557, 588 | 457, 405 |
| **asynchronous write and sync in one call, on a worker that busy-polls** | 420, 366 | 366, 347 | 298, 304 |
| asynchronous write, then a plain sync | 515, 420 | 436, 444 | 329, 342 |
| asynchronous write, then an asynchronous sync | 480, 471 | 467, 475 | 415, 456 |

**Our wrong guess** was that several syncs in flight would matter most. This disk does them one after another, so they
only made the batches smaller, and at that time we did not build them into the node. A disk with real queues may differ. What
mattered was that the waiting thread does not sleep.

**The choice** ([`direct.rs`](../crates/runtime/src/direct.rs)). The journal's writes bypass the page cache. A node that
has a [replication thread](replication-thread.md) and spare cores busy-polls for their completion. In a cluster at the
target load, the writes' p50 / p99 were then 690 / 2,680 µs, against 790 / 4,000 with a plain sync and 1,030 / 4,300
with a sleeping worker. That is 1.7 and 3.5 times a sync's p50 and p99, where the aims were 2 and 2.5. The polling costs
0.6 of a core. We later split the one call into two, and tried several syncs in flight in the node
([slowest-writes.md](slowest-writes.md)).

The file's format is unchanged, because the driver writes a record's first sector again, together with what that sector
already held. We first built the alternative of padding each record to whole sectors, which saves about 3% of the
device's bytes. But padding fills the journal sooner, and two of the simulator's tests of slow disks then missed their
limits, by 1 and 2%.

The device now takes 9.9 to 12.9 bytes for each of the user's, and 11.6 at the median of 13 windows, against 13.6 to
15.4 before. The aim was 11. Short windows vary with the cleaner's work. The node's limit on its disk's rate is charged
for the journal's whole sectors, and with padded records that count was within 5% of the device's own. The limit still
does not see the partial pages and inodes that a checkpoint writes. A device with sectors of 4 KiB goes through the page
cache as before, and is undercharged.

## A restart could undo a close

Since d898f54 the opening of a head goes through the journal, and each such opening began by writing zeros over the
file's first 256 bytes. Those bytes also hold the mark that the head is closed, and its confirmed length, and both are
written later. So replaying the journal was no longer harmless. If the close had bypassed the journal, or was in the
journal's other half, a restart erased it. After a restart of the whole cluster, an earlier head could then pass for the
end of the log, and **acknowledged writes were lost**.

Neither the test suite's 2,000 simulator seeds nor [the audit](audit.md) found this. A sweep of 200,000 seeds did, with
three wrong answers. The bug is that rare because it takes two backups that reopen the same head, while the third backup
and the next head's backups are away. The first release, 301c64d, has the bug.

Now the zeros are not journalled, and a replay skips those that the first release left. The simulator also fails as soon
as any backup lists a head as open after it has confirmed that head's close. The bug is kept as the mutant
`ReplayBlanks`, and with it the first version of that check failed in 91 of 200 seeds.

## Old damage hid new records

A restarted backup used to read each half of the journal only up to its first unsound record. That is right for a torn last record. But
one flipped bit in an old record, which nobody needed any more, also hid everything that was written and confirmed after it. In
seed 65004992 a backup thus lost a head that was opened 13 ms after the flip. With a second replica damaged, the log's end could not be proven.

We could have had the simulator count a damaged journal as harm to all later heads. Instead the reader now searches on for the next sound record with the
same pass number, which is safe because records can be replayed in any order. A client cannot plant a record in a value, since it does not know that random
number. The format is unchanged. The seed's log is recovered when only that one restart reads its journal in the new way. The mutant is `JournalEndsAtDamage`.

The number comes from the half's first record, or from its second if only the number is damaged in the first. If the first sector is lost as a whole, so is the half.

## One context for asynchronous calls

The kernel's queue for those calls belonged to the open journal. A recovery can push an idle journal out of the 64 open files, and the next write then waited 56 to 80 ms in `io_destroy`. The queue now belongs to the thread.
