# Bursts of large writes

**Summary.** When a dead master's keys come back, the writes that piled up for them arrive at once. With large values
that burst took 0.5 to 0.8 s to save, and small writes of other clients waited as long behind it. We had blamed the
disk, and were half right. Five changes removed the queues and the waste around it: a bulk loader gets only a share of a
master's unsaved writes, large writes have a disk thread of their own, slow disks say that they are slow, a late backup
is given the time that resending would take, and the cleaner rests during the burst. The keys were then back in 0.47 to
0.49 s, and the writes' p99.9 fell from 84 ms to between 10 and 31 ms. What remains is the rate of the one device.

The workload is [slow-and-busy](workloads.md), cut to 16 s except in the first row: 40 nodes share one device, two of
their disks drop to 3 MB/s, and a master of 900 MB is killed. The keys that are probed weigh 96 MB, and a key counts as
back when it has been read and written again. A *head* is the segment that a master is appending to, and a *backup* is
one of the three nodes that store it.

## What we saw

We logged each change of head for one second after the kill.

- **Opening a head took 30 to 100 ms**, against 1 to 4 ms at other times. An open is a few hundred bytes, but it queued
  on the backup's one thread for heads, behind megabytes for other masters. A master sends nothing meanwhile, and it
  opens a head for every 2 MB.
- **Masters threw away 18 MB that they had already sent**, by leaving backups that were merely busy. Each such change
  also doubled the master's next wait, so that it then waited 200 to 360 ms for a disk that really was slow.
- **Each recovery master had up to 4 MB of unsaved writes.** The log is saved in order, so a small write waited for all
  of it.
- The cleaner's copies, and deletions, went on at about a tenth of the device's rate.

Our first guess was that the two slow disks set the time. Without them the keys came back after 603 ms, and with them
after 610. They matter in the tail: when one head drew both, the keys took 1,978 ms, because a master waits eight times
as long for two late backups as for one.

## The changes

| build | all keys back, ms | longest wait of other keys, ms | writes' p99.9, ms |
|---|---|---|---|
| before (92578b1) | 788, 610 | 674, 505 | 84 (first run) |
| 1 and 2 | 1,978, 540 | 1,734, 396 | not recorded |
| also 3, 4, and no deletions during the burst | 504, 491, 494 | 363, 325, 336 | 19, 22, 10 |
| **kept**: also no copies during the burst | 467, 494 | 274, 368 | 31, 10 |

The builds were measured one after another and not alternately. [freeze.md](freeze.md) has five runs of the whole
workload on the finished code.

1. **A share of the backlog** (ee267b3). While a master has more than 1.25 MB unsaved, a connection that has 64 kB of
   that waits for its own writes. So much keeps the backups busy, and other connections' writes go ahead of the rest.
2. **A late backup is given as long again as the other two took** (fb87b38), since a new head would need that time to
   store the same bytes. For a small write that adds about a millisecond.
3. **A second disk thread for large writes** (29136e7). A head with more than 32 kB to write uses it, and is in only one
   batch at a time, so its writes stay in order. Opens fell to between 5 and 40 ms in the burst. Disks with seeks keep
   one thread, because they have one arm.
4. **A backup reports its disk's rate** in each answer (25d6777): the lower of its limit and of what large batches have
   lately achieved. A master leaves a backup that is eight times slower than another of the same head, as soon as it has
   more to send than that backup could write during a change of head. It does so at most twice in a row, so that it still
   writes when nearly all disks are slow. We considered having the coordinator mark slow disks in the cluster map, and
   did not build it: among 800 overloaded nodes every mark would be one more message to each of them.
5. **The cleaner's copies, and deletions, rest for 0.55 s after a death** (23b36dc). That commit also stopped repairs,
   and a simulator test objected. Repairs go on since a6f7209.

## What limits it now

Three copies of 96 MB, and the ordinary traffic of those 0.4 s, are 360 MB. The device wrote 0.95 to 1.1 GB/s during the
burst, and a test without Scatterback got 1.25 GB/s from it in pieces of the same size. With a device for each node, the
same burst would be under 10 MB for each.
