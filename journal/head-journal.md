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
that is in [freeze.md](freeze.md).

It is simple because a head's bytes never change: records can be done again in any order, so there are no
sequence numbers and no checkpoint record. Opening a head stays outside it, so it never brings back a deleted file.
(Later, [spare files](../crates/backup/src/spares.rs) let the opening go through it too.)

**Cost.** Small writes are written twice. At one server's share of a large game's traffic a backup writes
19.1 MB/s instead of 14.5. Writes over 32 KiB skip the journal. At first the parts of a large write did not, since
on a slow disk they are small. The simulator pointed at that by accident: its check looks for each value's label in
the synced bytes, and one label was cut in two by a record's header (3fbbc75).
