# Deleting files slowly

**Summary.** For a minute after a master of 3 GB was killed, the p99 of all clients' writes was 14 ms, against 3.3 ms
without a fault. We had blamed the copies that restore three replicas, and had paced them. The cause was the *deletion*
of the dead master's 10 GB of replicas afterwards: the device does nothing else while it discards a file's blocks. A
backup now renames a large file, and a thread shortens it 256 kB at a time, with rests. The p99 is then 4.4 ms.

## How we found it

The workload was a longer copy of [deep](workloads.md): 21 nodes on one device, with ext4 mounted with `discard`. A test
without Scatterback showed that 120 MB/s of copies do not move the p99 of small syncs on that device at all (0.70 against
0.67 ms). So we logged every write that took over 6 ms to save, and laid those beside the device's counters:

| phase | the device | writes over 6 ms, each second |
|---|---|---|
| copying, 13 s | writes 750 to 1,060 MB/s | 1 to 49 |
| deleting, 17 s | discards up to 700 MB/s | 140 to 700 |
| neither | writes 25 MB/s | 0 to 26 |

Deletions were already paced, with up to 250 ms between two files. But one file of 8 MB holds the device for some
milliseconds, and twenty backups shared it.

## The options

| option | writes' p99 over the run, ms |
|---|---|
| delete each file at once, with rests between files | 13.9 |
| shorten the file in steps of 256 kB, one straight after another (75c2bf6) | 14.0, 16.7 |
| **kept**: the same steps on a thread of their own, each followed by a rest of up to 40 times its length (469a75e) | 4.4 |

One more run of the last option had a p99 of 22 ms. The device was slow for 25 s in that run, and the run ended before the
deletions began. The runs lasted from 42 to 75 s, so the figures compare only roughly. [freeze.md](freeze.md) has runs of
equal length on the finished code.

Steps without rests looked good in the test without Scatterback (a p99 of 0.97 against 2.3 ms), because that test spaced
them evenly. The rests cannot be taken on the thread that does the backup's other housekeeping, which would then stand
still for over half a second for each file.

The simplest way to free a file later is to unlink it and keep it open. We did not build that. A killed process closes
its files before it is gone, and a recovery waits for it to be gone, so each waiting file would lengthen the next
freeze. The file is renamed instead, and a new process goes on where the last one stopped.

## The price

The space comes back later: 30 s after the log was retired, instead of 17 s. The waiting files take at most 2 GiB, and at
most an eighth of the disk's free space. The rests shrink as they approach that, and any further file is deleted at once.
Files of up to 512 kB are always deleted at once. Under a steady load the waiting files pile up until the rests are short
enough, so a run of a few seconds may see fewer discards than a long one would. We have not measured that steady state.
