# The freeze in the first version

**Summary.** *This design has been replaced by [answering on demand](on-demand.md), and [freeze.md](freeze.md) has the
present figures.* The *freeze* is the time for which a crashed master's keys do not answer. RAMCloud's plain recovery
froze a master of 3 GB for 11 s or more on our machine. The first version improved on it with three ideas: serve before
making new copies, read each segment from whichever replica is free, and replay the newest segments first. It then
served recently written keys about 0.3 s after a crash, and all others once the whole log was replayed, after 1.7 s.

## Where it stood

An independent load generator made the faults and checked every answer. The table has all five runs of each
[workload](workloads.md) at 7086c37, in ms. They ran on one quiet machine with 32 cores, with default timeouts and each
disk limited to 100 MB/s. None had a wrong answer or a false death. The aims are those for the three columns in turn.

| workload | recent keys | every key | worst wait of other keys | aims |
|---|---|---|---|---|
| **crash**: 100 nodes, 75,000 requests a second; a master of 1 GB is killed | 302, 289, 289, 283, 294 | 390, 364, 319, 351, 396 | 113, 124, 129, 132, 142 | 500 / 800 / 250 |
| **silent**: the same, but its machine goes silent | 563, 497, 590, 561, 511 | 702, 725, 708, 749, 702 | 141, 146, 133, 168, 135 | 700 / 1,000 / 300 |
| **deep**: 21 nodes and 3 GB: 150 MB for each disk, which takes 1.5 s to read | 259, 264, 266, 276, 269 | 1,707, 1,696, 1,693, 1,698, 1,697 | 190, 99, 50, 33, 84 | 500 / 2,000 / 300 |
| **straggler**: 40 nodes and 1.5 GB; three disks fall to 5 MB/s | 276, 274, 266, 267, 269 | 515, 516, 499, 500, 500 | 48, 65, 96, 110, 60 | 600 / 1,100 / 500 |
| **game-day**: 48 nodes; a machine with four of them goes silent | 458, 450, 448, 427, 437 | 579, 576, 565, 557, 544 | 216, 346, 251, 322, 237 | 900 / 1,500 / 400 |
| **thousand**: 1,000 nodes; one is killed, and later one goes silent | 416, 456, 436, 463, 454 | 416, 489, 436, 464, 538 | 106, 124, 127, 146, 201 | 800 / 1,000 / 400 |

In *thousand*, about 850 backups read segments in one recovery. Timed alternately with the [baseline](baseline.md) on
another such machine, *deep* took 1,712, 1,715 and 1,713 ms against the baseline's 24,226, 12,204 and 11,306.

The first version's code changed after that, [the replay](replay.md) above all, but the figures stayed much the same.
[data/freeze-first-version.txt](data/freeze-first-version.txt) has all later runs on a quiet machine. The five at
13322e2 and 452c9f5 all passed, and so did one run each of four workloads on a very busy machine. To judge the work on
[repeated faults](repeated-faults.md) and on [the order of reads](full-size-replay.md), we timed *deep* alternately on
another machine. It took 1,713, 1,703 and 1,709 ms before that work, and 1,709, 1,698 and 1,690 after, which is no real
change.

The data file also has runs of `scatterback-bench recovery --overwrite --size SIZE`, which keeps the cleaner running.
From 100 MB to 4 GB, recent keys came back after 285 to 298 ms, while the time for every key grew from 289 to 2,640 ms.

**These times need the CPU to be there.** On virtual machines whose hosts withheld 12 to 23% of it, earlier commits took
1.0 to 1.4 s on *crash*. With two thirds withheld, *silent* took 14 s, and the cluster could not keep up with its
traffic at all.

## What the time went to

| step | ms | why |
|---|---|---|
| noticing a crash | 2 to 8 | The dead process's connections close. |
| noticing silence | 350 | A shorter timeout risks false deaths. |
| proving where the log ends, and naming new owners | 5 to 30; 100 to 150 among 1,000 nodes | It takes two writes to the coordinators' store, and a question to every backup. |
| waiting out the dead master's lease | until 250 after the fault | This alone held recent keys back after a crash. |
| reading the log | the disk bound, and 6% more on *deep* | The last segments cannot be spread evenly over the disks. |

With masters of 60 GB among 1,000, [the speed of replay](replay.md) became the limit instead, as
[full-size-replay.md](full-size-replay.md) shows.

## The three ideas, one at a time

Each cell has the time until recent keys, and then every key, had answered, in ms. It is one run (the best of three for
the baseline's *deep*), and the runs were on different machines of one kind.

| | deep | straggler |
|---|---|---|
| the baseline, d79f931 | 11,305 / 11,306 | 39,227 / 39,227 |
| serve first, copy later, 7ad3eed | 2,111 / 2,111 | 9,467 / 9,601 |
| and read any replica, d617dee | 2,120 / 2,157 | 1,014 / 1,182 |
| and serve newest first, cd56e0c | 396 / 1,989 | 312 / 872 |

Each idea does what our model of the disks had predicted, and no more. Reading any replica gains nothing on healthy
disks, and a great deal on slow ones.

## The bottlenecks that came next

Each step has one run, on *crash* or *silent* unless the row says otherwise, and old and new code did not run
alternately. So only large differences mean much. Times are in ms.

| what we saw | cause | change | afterwards |
|---|---|---|---|
| Every key took 2,833, and other keys waited 2,063. | Each backup synced three growing files for every batch. | Backups got [a journal](head-journal.md) (ec69663). | 1,043 and 260 |
| A killed master of 3 GB was declared dead only after 300. | Linux frees a process's memory before it closes its sockets. | A tiny *exit helper* process shares the memory, so that it is freed later (71cc02f). | 2 to 8; *deep* fell from 1,989 to 1,702 |
| *Thousand* served 61,000 of 75,000 requests a second, and took 2,557. | Each node that was woken pushed the client or the coordinator off its core. | Nodes on such a crowded computer yield their core (0f84401). | all served, and 583 |
| Other keys waited 400 to 450, eight seconds *after* the fault. | Every backup deleted the dead master's log at once. | Deletions and copies rest when the disk is slow (f387785). | 176 and 180 |
| A recovery needed 5,000 connections and 28,000 small chunks. | The log was divided into 54 shares. | A share has 48 MB, so there are 27 (efee807). | within the noise |
| In *silent*, recent keys took 645 and 712. | Detection took 400. | It takes 350 (ec4df83). | 497 to 590 |
| A saturated machine had two false deaths. | A suspect had a fixed time to answer. | It has longer when other nodes are slow too (8f7ed12). | not seen again, but not provoked again either |
| With three disks at 1 MB/s, a recovery took 5.7 s. | Slow backups repeated each other's reads. | They no longer do while other segments are unread (0eb30c3), and a fast backup repeats every read of a slow one (9a893cd). | 2.6 to 2.8 s; *straggler* fell from 872 to 518, of which 200 is the quicker detection |

## Wrong guesses, and what did not pay

- We put the worst waits of other keys down to the recovery itself, until we printed when they happened. They came when
  it *ended*.
- In *thousand* we looked for work to save in the nodes. But a fifth of the CPU was idle, and the cause was the order in
  which processes woke.
- Making 100 nodes yield as well seemed to lengthen other keys' waits during the replay (176 and 292 ms). So nodes yield
  only when they outnumber the cores eightfold (af0158c).
- Keeping freed memory in the allocator showed no gain in three runs, and was left out.
- Asking the kernel's scheduler for short time slices (7086c37) gave worst waits of 113 to 154 ms in seven runs, against
  114 and 239 ms in two runs without. That proves little. We kept it because that wait was closest to its limit.
- A slow disk still delayed the return to three copies. That took 9.4 s in *straggler*, even after copies had learned to
  leave such a disk (e531d50).

## Not tried

- **Reading segments as soon as a master is suspected** could hide 150 ms of the detection of a silent machine. But
  backups do not know who else holds a segment, so they would all read the same ones.
- **Sorting each segment by slot** would spare the backups from splitting it among the new owners. But splitting is not
  what takes the time, and sorting would break the order that serves the newest keys first.
