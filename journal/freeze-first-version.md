# The freeze in the first version

**Summary.** The first version served recently written keys about 0.3 s after a crash, and all others only once the dead master's log was replayed.
This entry says how it got there from RAMCloud's plain recovery. [freeze.md](freeze.md) has the present figures.

## Where it stood

At 7086c37, on one quiet machine with 32 cores, with default timeouts and each disk limited to 100 MB/s. An independent
load generator, which is not in this repository, made the faults and checked every answer. These are all five runs of
each workload, in ms. None had a wrong answer or a false death.

| workload | recent keys | every key | worst wait of other keys | aims |
|---|---|---|---|---|
| **crash**: 100 nodes, 75,000 requests a second; a master of 1 GB is killed | 302, 289, 289, 283, 294 | 390, 364, 319, 351, 396 | 113, 124, 129, 132, 142 | 500 / 800 / 250 |
| **silent**: the same, but its machine goes dark | 563, 497, 590, 561, 511 | 702, 725, 708, 749, 702 | 141, 146, 133, 168, 135 | 700 / 1,000 / 300 |
| **deep**: 21 nodes and 3 GB: 150 MB for each disk, a floor of 1.5 s | 259, 264, 266, 276, 269 | 1,707, 1,696, 1,693, 1,698, 1,697 | 190, 99, 50, 33, 84 | 500 / 2,000 / 300 |
| **straggler**: 40 nodes and 1.5 GB; three disks fall to 5 MB/s | 276, 274, 266, 267, 269 | 515, 516, 499, 500, 500 | 48, 65, 96, 110, 60 | 600 / 1,100 / 500 |
| **game-day**: 48 nodes; a machine with four of them goes dark | 458, 450, 448, 427, 437 | 579, 576, 565, 557, 544 | 216, 346, 251, 322, 237 | 900 / 1,500 / 400 |
| **thousand**: 1,000 nodes; one is killed, and later one goes dark | 416, 456, 436, 463, 454 | 416, 489, 436, 464, 538 | 106, 124, 127, 146, 201 | 800 / 1,000 / 400 |

In thousand, about 850 backups read in one recovery. Timed alternately with the [baseline](baseline.md) on another such
machine, deep took 1,712, 1,715 and 1,713 ms against 24,226, 12,204 and 11,306.

Since then the code has changed, [replay](replay.md) above all. These are all runs made afterwards on a quiet machine, three at 13322e2
and two at 452c9f5. All passed, and so did one run each of four of them on a very busy machine.

| workload | recent keys | every key | worst wait of other keys |
|---|---|---|---|
| crash | 300, 299, 307, 285, 308 | 384, 348, 367, 364, 364 | 129, 124, 136, 114, 148 |
| silent | 558, 592, 582, 603, 562 | 690, 709, 742, 718, 698 | 114, 150, 177, 164, 158 |
| deep | 272, 269, 259, 241, 265 | 1,708, 1,706, 1,708, 1,704, 1,706 | 45, 55, 62, 46, 60 |
| straggler | 251, 280, 270, 266, 260 | 496, 504, 506, 498, 497 | 56, 46, 48, 53, 46 |
| game-day | 429, 437, 425, 432, 454 | 498, 506, 514, 522, 524 | 334, 330, 221, 245, 209 |
| thousand | 426, 435, 443, 396, 512 | 426, 435, 443, 397, 512 | 118, 128, 123, 102, 137 |

After the work on [repeated faults](repeated-faults.md) and on [reading](full-size-replay.md), one run at 9c362b3 and one at e530daf:

| workload | recent keys | every key | worst wait of other keys |
|---|---|---|---|
| crash | 300, 301 | 317, 358 | 177, 154 |
| silent | 563, 578 | 668, 757 | 173, 155 |
| deep | 270, 267 | 1,692, 1,684 | 82, 30 |
| straggler | 275, 272 | 568, 505 | 52, 60 |
| game-day | 425, 414 | 478, 452 | 253, 255 |
| thousand | 424, 465 | 424, 466 | 92, 147 |

Timed alternately on another machine, deep took 1,713, 1,703 and 1,709 ms before it, and 1,709, 1,698 and 1,690 after: no real change.

`scatterback-bench recovery --overwrite --size SIZE` runs the cleaner too, and counts as recent every key written in the
last 10 s. One run each, on 21 nodes:

| the dead master | recent keys | every key | floor of the log on disk | other keys | three copies again |
|---|---|---|---|---|---|
| 100 MB | 289 | 289 | 63 | 26 | 890 |
| 1 GB | 285 | 686 | 634 | 30 | 4,387 |
| 4 GB | 298 | 2,640 | 2,536 | 35 | 15,215 |
| 1 GB, paused rather than killed | 433 | 1,050 | 633 | 139 | 5,010 |

**It needs the CPU to be there.** On virtual machines whose hosts withheld 12 to 23% of it, earlier commits took 1.0 to
1.4 s on crash. With two thirds withheld, silent took 14 s and the cluster could not keep up with its traffic at all.

## What is left

| | ms | why |
|---|---|---|
| noticing a crash | 2 to 8 | its connections close |
| noticing silence | 350 | a shorter timeout risks false deaths |
| proving the log and naming new owners | 5 to 30; 100 to 150 among 1,000 | two writes to the store, and a question to every backup |
| the old lease | until 250 after the fault | this alone holds recent keys back after a crash |
| reading | the disks' floor, and 6% more on deep | the last segments cannot be spread evenly |

With masters of 60 GB among 1,000, [replay](replay.md) becomes the limit instead: see [full-size.md](full-size-replay.md).

## The three ideas, one at a time

One run each (the best of three for the baseline's deep), on different machines of one kind. In ms: recent keys / every key.

| | deep | straggler |
|---|---|---|
| the baseline, d79f931 | 11,305 / 11,306 | 39,227 / 39,227 |
| serve first, copy later, 7ad3eed | 2,111 / 2,111 | 9,467 / 9,601 |
| and read any replica, d617dee | 2,120 / 2,157 | 1,014 / 1,182 |
| and serve newest first, cd56e0c | 396 / 1,989 | 312 / 872 |

Each does what the model said and no more: any replica gains nothing on healthy disks, and everything on slow ones.

## Then the bottleneck moved

One run of each step, on crash or silent unless it says otherwise, and not alternately. So only large differences mean much.

| what we saw | cause | change | after |
|---|---|---|---|
| every key in 2,833 ms; others waited 2,063 | each backup synced three growing files for every batch | [a journal](head-journal.md), ec69663 | 1,043; 260 |
| a killed master of 3 GB was declared dead after 300 ms | Linux frees a process's memory before it closes its sockets | a tiny process that shares the memory, and frees it later, 71cc02f | 2 to 8 ms; deep from 1,989 to 1,702 |
| thousand served 61,000 of 75,000 requests a second, and took 2,557 ms | each node that was woken pushed the client or coordinator off its core | such crowded nodes yield, 0f84401 | all served; 583 |
| others waited 400 to 450 ms, eight seconds *after* the fault | every backup deleted the retired log at once | deletions and copies rest when the disk is slow, f387785 | 176 and 180 |
| 5,000 connections and 28,000 small pieces | 54 partitions | 48 MB each, so 27, efee807 | within the noise |
| silent's recent keys at 645 and 712 ms | 400 ms of detection | 350, ec4df83 | 497 to 590 |
| two false deaths on a saturated machine | a fixed time to answer | longer when others are slow too, 8f7ed12 | not seen again; not provoked again either |
| three disks at 1 MB/s: 5.7 s | slow backups repeated each other's reads | 0eb30c3, 9a893cd | 2.6 to 2.8 s; straggler from 872 to 518, of which 200 is the quicker detection |

## Wrong guesses, and what did not pay

- We put the worst waits down to the recovery itself, until we printed when they happened. They came when it *ended*.
- In thousand we looked for work to save in the nodes. But a fifth of the CPU was idle; it was the order of waking.
- Making 100 nodes yield as well seemed to lengthen other keys' waits during replay (176 and 292 ms), so only nodes that
  outnumber the cores eightfold do (af0158c).
- Keeping freed memory in the allocator showed nothing in three runs, and was left out.
- Short scheduler turns (7086c37) gave worst waits of 113 to 154 ms in seven runs, against 114 and 239 in two without. That
  proves little. We kept it because that wait has the least slack.
- A slow disk still delays three copies: 9.4 s in straggler, after copies learned to leave it (e531d50).

## Not tried

**Reading ahead on suspicion** could hide 150 ms of a dark machine's detection, but backups do not know who else holds a
segment, and would all read the same ones. **Laying segments out by slot** would spare the splitting, which is not what takes the
time, and would break the order that serves the newest keys first.
