# Answering soon after a power cut of everything

**Summary.** A new owner can answer for any key of a dead master once it has loaded the log's *key directories*, which
are small tables, stored behind each segment, that say where a key may be. That takes about 60 ms after one crash. After
24 machines lost power at once it took 3.6 to 14.7 s. Directories were never synced, so the power cut had taken those of
all recent segments, and each had to be rebuilt from its whole segment. Backups now sync the directories of segments of
1 MB or more. On seven slow machines that took the wait from between 2 and 9 s to between 0.5 and 0.8 s.

## How we knew

In [the faults on 24 machines](separate-machines.md), the coordinator's log showed every log's end proven within 0.3 s
of the restart, and the new owners answering only seconds later. Killing all processes on one computer had never shown
that, because the kernel's page cache outlives a process.

We reproduced it on seven one-core machines with 560 MB each, by cutting their power three times, about a minute apart.
The first cut came some seconds after loading, and did little harm. The later ones came while the cluster was still
copying what it had recovered. The table has the time from the declared death until the new owner answers, for the
five logs that `status` lists. Each cell is one cut.

| build | first cut, s | second cut, s | third cut, s |
|---|---|---|---|
| before (469a75e) | 0.3 to 0.5 | 2.0 to 5.8 | |
| 1 and 2 below (cd70a91) | | | 5.2 to 8.8 |
| **kept**: also 3 (81bf5f4) | 0.4 to 1.5 | 0.5, and 2.9 for one log whose end was proven late | 0.6 to 0.8 |

## What we changed

Our first guess was that the directories queued behind the replay, which loads whole segments in the background.

1. A backup reads a segment ahead of the replay's segments if a directory has to be rebuilt from it.
2. A new owner starts its replay without the last directories only after a wait that is in proportion to the replay's
   size: 2 s for 1 GB, and 0.1 s at least.
3. A backup syncs a directory within a few seconds of writing it, with its next checkpoint.

The first two did not help by themselves, since the rebuilding alone kept the single cores busy for seconds. We kept
them, because the open segments' directories always have to be rebuilt after a restart. The third costs one more sync
for each segment. Segments under 1 MB are left out, because they are quick to rebuild, and a cluster that uses them is
usually short of disk operations.

## Where the rest of 20 s went

On [100 machines](separate-machines.md), 5 s were spent switched off, 11 s on the store's election with two of five machines destroyed, and 0.7 to 2.5 s on the recoveries.

- **The store** waits 5 s for silent members, which is needed for safety. Each look at a machine that was off also took two timeouts of 1 s, and the start waited for about three looks more. A connection is now given up after a third of that (8c876ce8). We have not measured the result.
- **A full node read the starts of its 21,000 files one by one.** It now reads 48 at a time, side by side (5535f354). Five such nodes were restarted on three cores with an empty page cache, once with each test build.
  One joined after 1.5 s instead of 5.8, and all slots were served after 3.2 s instead of 8.0. The recoveries took 1.5 s of that, and 2.0 before.
- **At full size the aim of 2 s cannot be met with disks of 100 MB/s.** Each has to read about 600 MB of directories.
