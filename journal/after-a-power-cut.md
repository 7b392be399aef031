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
