# Recovery among 400 and 1,000 masters of 60 GB, simulated

**Summary.** Our aims are set for 400 masters of 60 GB each. No test machine holds those, so a model does, which runs
the real coordinator and the real look-ups against simulated disks and links. In it, every key of a crashed master
answers about **135 ms** after the crash among 400 masters, and after about 300 ms among 1,000. After a restart of all
400 it takes 22 to 24 s, where the disks would need ten minutes to read everything. The aims were 150 ms, 250 ms and
30 s, so the figure among 1,000 is a miss. TLS more than doubles the times, unless the nodes are already connected.
**Every time here is simulated**, unless it is marked as measured. `cargo simulate full-size` prints them.

## The model

A dead master's slots go to several *recovery masters*. They load the *key directory* of each of its segments, and then
[look keys up on demand](on-demand.md) while they replay the log.

The coordinator is the real one, and so is all that a recovery master does with directories and look-ups. That code
takes the processor time that it really takes, so runs differ. Disks, links and the replay of entries are models that
speak the real messages. Clients ask for 19,000 of the dead master's keys a second, and never for the same key twice,
which is harsher than real traffic.

[`figures.rs`](../testing/sim/src/full_size/figures.rs) has all that the model takes on trust: disks of 100 MB/s, links
of 25 Gbit/s with round trips of 0.2 ms, and a coordinators' store that writes in 3 ms. No two nodes are connected when
the fault strikes.

## The model against measured runs

Times are in ms from the declaration of the death. The simulated ones are for three seeds.

| cluster | directories loaded, measured | simulated | all in memory, measured | simulated |
|---|---|---|---|---|
| 8 nodes, 57 MB | 9 | 5, 5, 5 | 282 | 226, 236, 236 |
| 5 nodes, 1.6 GB | 28 | 28, 28, 28 | 4,576 | 4,222, 4,229, 4,222 |
| 21 nodes, 3.2 GB | 31 | 10, 10, 10 | 1,908 | 1,837, 1,835, 1,836 |
| 40 nodes, 1.7 GB, three slow disks | 67 | 61, 18, 21 | 857 | 1,465, 697, 1,424 |

**The model is too hopeful about the directories**, by up to 50 ms in these runs. It gives each process a core of its
own, whereas the measured clusters had to share. We have not found out why two seeds of the last row end so late; no
measured run did.

## Results (c2b4464)

Times are in ms from the fault, and the model ran on virtual machines with 8 cores. *Manifest* is when the recovery
masters know which segments to read. *Directories* is when they have loaded those segments' directories. *Every key* is
when all requests made until then have been answered. Only that column lists each seed, with the misses in bold; the
other columns have the worst seed.

| masters | entry, bytes | case | manifest | directories | every key | aim | all in memory |
|---|---|---|---|---|---|---|---|
| 400 | 590 | crash | 45 | 134 | 133, 134, **170** | 150 | 2,881 |
| 400 | 150 | crash | 41 | 156 | 169, 164, 181 | 250 | 4,570 |
| 1,000 | 590 | crash | 67 | 192 | **307, 301, 292** | 250 | 6,544 |
| 1,000 | 150 | crash | 62 | 248 | 384, 385, 374 | 400 | 13,177 |
| 400 | 590 | silent machine, detected at 378 | 419 | 502 | **589, 589, 615** | 528 | 3,392 |
| 400 | 150 | the same | 426 | 551 | **681, 700, 704** | 629 | 4,986 |
| 1,000 | 590 | the same | 445 | 565 | **897, 865, 887** | 629 | 7,135 |
| 1,000 | 150 | the same | 438 | 647 | **1,121, 1,119, 1,124** | 779 | 14,340 |
| 400 | 590 | TLS | 53 | 268 | 322, 321, 310 | | 4,206 |
| 400 | 150 | TLS | 50 | 309 | 405, 375, 382 | | 5,680 |
| 1,000 | 590 | TLS | 55 | 491 | 786, 768, 767 | | 9,388 |
| 1,000 | 150 | TLS | 67 | 624 | 1,259, 1,180, 1,261 | | 16,545 |
| 400 | 590 | TLS, nodes already connected | 39 | 108 | 134, 119, 129 | | 3,654 |
| 1,000 | 590 | the same | 60 | 158 | 248, 237, 220 | | 9,009 |
| 400 | 590 | seeks of 8 ms | 61 | 550 | 2,627, 2,528, 2,572 | | 6,028 |
| 400 | 150 | seeks of 8 ms | 56 | 681 | 3,195, 3,098, 3,289 | | 6,641 |
| 1,000 | 590 | seeks of 8 ms | 80 | 313 | 609, 527, 556 | | 7,012 |
| 1,000 | 150 | seeks of 8 ms | 84 | 341 | 676, 680, 696 | | 13,226 |
| 400 | 590 | 30% garbage on disk | 45 | 148 | 223, 215, 188 | | 3,659 |
| 1,000 | 590 | the same | 97 | 263 | 464, 599, 398 | | 9,755 |
| 400 | 590 | two disks in a hundred at 10 MB/s | 40 | 259 | 260, 263, 244 | | 3,403 |
| 1,000 | 590 | the same | 85 | 225 | 376, 421, 346 | | 7,190 |
| 400 | 590 | restart of everything | 23,883 | 24,385 | 22,446, 24,385, 22,163 | 30,000 | |
| 400 | 590 | the same with TLS | 20,122 | 20,813 | 20,544, 20,813, 20,419 | | |

A restart with seeks of 8 ms has no figure, because we stopped that run after 20 minutes of real time.

## What sets these times

- **The number of slots.** Redis Cluster's 16,384 slots give a dead master 41 recovery masters among 400 nodes, and only
  16 among 1,000. Each of those 16 has to connect to 1,000 backups, load 27 MB of directories, and answer a sixteenth of
  the requests.
- **The search.** A look-up of an old or absent key goes through all 7,150 directories, which takes about 0.3 ms. The
  requests that piled up since the fault wait for each other, so a longer detection costs more than its own length. That
  is why the silent machines miss their aims.
- **Seeks.** Among 400 nodes with hard disks, 19,000 cold keys a second take three quarters of the time that the disks
  have left.
- **A restart** is bound by the coordinator's one thread, which files 8.6 million replicas. Its longest turn of the
  event loop was 75 ms.

All is in memory later than it used to be: after 2.9 s among 400 nodes, against [1.96 s](full-size-replay.md). The
replay now waits for the directories, pauses for the first requests, and shares the disks and the thread with look-ups.
Until it ends, commands over all keys wait.

## What the model found

- After a restart of 400 full masters, the coordinator asked the backups about every log again and again, in turns of up
  to 1.8 s, and never caught up. It now files the backups' answers for one log at a time, and does not ask again for
  answers that are waiting (d6f624a).
- A slow backup's own answers became the standard for lateness, and requests whose answers were on a slow link were
  repeated (50f63a4).

## Tried or considered

**Searching for many keys side by side** (e2e989a) was built and taken out again. Look-ups went through the directories
128 at a time, so that a burst would load each directory into the processor's cache only once. Among 400 nodes that
changed little (132, 137 and 139 ms). Among 1,000 it was slower (412, 413 and 379 ms), though on a slower machine, whose
manifest came at 85 ms. All look-ups then end together, and late.

**Merging a slot's directories into one table** was not built. It would make a look-up take microseconds, and would
bring *every key* close to the column *directories*. It costs a pass over all of the directories' cells before the first
answer.

**Having the directories in memory before the crash** was modelled in 9e160cc2 and taken out again. These are crashes
with entries of 590 bytes, for two seeds. They ran in a test build on a busy machine, so compare them only with each
other. Among 1,000, one seed's death was declared only after 142 ms.

| who has the directories | 400: directories | every key | 1,000: directories | every key |
|---|---|---|---|---|
| the backups' disks, as now | 132 | 174, 196 | 354 | 704, 707 |
| the backups' memory, as if loaded on suspicion | 147 | 202, 207 | 358 | 796, 790 |
| the recovery masters | 62 | 88, 92 | 231 | 202, 528 |

Loading on suspicion gains nothing, since the time goes to the recovery master's thread and not to the disks. Recovery
masters that hold the directories would halve it. But the model simply gives them the directories. A real cluster would
have to choose them beforehand, keep them up to date through cleaning and moves, and spend about 1% of its memory. We
have not built that, nor look-ups that ask every backup while the directories load.

## Release 0.4.0

Directories [are now merged](cold-keys.md). **The model was ten times too hopeful for [a real master of 20 GB with small keys](cold-keys.md#a-master-of-20-gb), so take these as lower bounds.**
They are of 896da2cb, with entries of 590 bytes, in a test build on a busy machine. In such runs, release 0.3.0 had every key back after 140 to 208 ms among 400, and 625 ms after the declaration among 1,000.

| masters | case | manifest | directories | every key | all in memory |
|---|---|---|---|---|---|
| 400 | crash | 30 | 123 | 164, 157 | 2,521 |
| 400 | silent machine, detected at 53 | 81 | 177 | 280 | 2,597 |
| 1,000 | crash | 48 | 190 | 699 | 7,544 |
| 1,000 | crash, with 100 GB and 100,000 cold requests a second | 68 | 275 | 974 | 12,261 |

## Release 0.6.0

The model now has racks, zones, wills and warm heirs. Clients ask for one dead master's keys. That master's heirs run the real code, and those of other dead masters are stand-ins, which are charged 0.4 µs a segment.

**Five faults of the model are mended.**

- The fault came 3 s after the start, while the coordinator was still patient with the nodes that had joined. It now comes 10 s after the last join.
- A partner reported a silence only twice. A busy coordinator took both reports in one turn, and so never gave a verdict.
- A small message could pass a large one on its connection. So after a rack's loss the ends came before their map, and were ignored. That looked like a freeze of 0.9 s.
- Nodes showed no clocks, so the coordinator kept pinging all of them.
- Backups answered no test of a link, so heirs on slow links could be thought cut off.

**It found a real bug.** A thousand nodes with racks never formed a cluster. Each join compared three names with those of all members, with several allocations for each, and the joins were repeated faster than that.

### Against the runs on separate machines

We gave the model the round trips, links and queueing for cores of [the run among 400 nodes](where-the-time-goes.md), and tuned nothing else. Times are ms from the verdict, with cold heirs.

| master | directories: median heir, last heir | the model | in memory: median heir, last heir | the model |
|---|---|---|---|---|
| 29 MB | 56, 67 | 32, 33 | 276, 277 | 267, 267 |
| 2.2 GB in 8,400 segments | 214, 618 | 226, 228 | 1,421, 2,926 | 1,863, 1,864 |

So **the model gives about the median heir's time, and the last real heir took up to three times as long.** Its replay is paced, and the measured one was not.
For [the master of 20 GB](cold-keys.md#a-master-of-20-gb), it now has the directories after 279 ms and every key after 612, in a test build. The real one took 1,186 and 1,251. We did not find the rest of that gap, and no real run with warm heirs has checked the model.

### Results

These are single runs with TLS and entries of 590 bytes, in a test build on a very busy machine. Times are ms from the fault.

| 1,000 masters of 100 GB | verdict | first answer | every key | aim | the coordinator's longest turn | a node's |
|---|---|---|---|---|---|---|
| one is silent, cold heirs, already connected | 81 | 380 | 1,334 | | 49 | 50 |
| one crashes | 6 | 21 | 33 | 50 | 32 | 12 |
| one is silent | 60 | 88 | **114** | 100 | 36 | 12 |
| a rack of 42 is silent | 62 | 153 | 209 | 300 | 51 | 17 |
| a zone of 333 is silent | 93 | 842 | **6,249** | 500 | 154 | 66 |

In the zone's run, 620 slots went to nodes that were not their standing heirs, and had to wait for whole manifests. Their directories are not modelled, so the real time would be longer.
All of a crashed master of 60 GB among 400 was in memory after 4.8 s, against 4.2 in the first table. For 100 GB among 1,000 it took 22 s.

After the verdict, a warm heir spends 6 ms on reading the requests that have piled up, 5 on the end, and 20 on their look-ups.
