# The customer's full size, simulated

**Every time here is simulated**, except the few marked as measured. `cargo simulate full-size` prints them.

The aims, for one failure among 400 masters of 60 GB: keys written in the last five minutes within 0.7 s, and
every key within 2 s if the disks hold no garbage. Otherwise, every key within the detection plus 1.3 *floors*,
a floor being the time that the surviving disks need for the bytes on disk.

- **Recent keys meet the aim** after a crash (0.3 s, or up to 0.6 s with slow disks) and on a dark machine
  (0.6 to 0.68 s). With a dark machine and slow disks together they miss it, at up to 0.94 s.
- **Every key misses the aim in every case**: 2.7 s after a crash among 400, and 6.3 s among 1,000.

## The model

The coordinator is the real one, and its turns take the CPU time that they really take, so runs differ a little.
Nodes speak the real messages, but a segment is only a length and a highest sequence number. The figures are
all in [`figures.rs`](../crates/sim/src/full_size/figures.rs).

| | figure | from |
|---|---|---|
| replay | 875 MB/s, on one thread | measured: `measure replay 1600 8192 1 540` gave 925 and 826 at a load of 90, later 1,004, 950 and 865 at 40 |
| receiving, splitting | 3,000 and 1,500 MB/s, on that thread, a tenth of which serves clients | assumed |
| disk | 100 MB/s in pieces, with no seeks. Heads take 13%; repair and cleaning get a piece each every 100 ms | 3,750 writes of 590 B a second, three copies, journal and file |
| slow disks | two in a hundred, at 10 MB/s | chosen |
| network | 0.2 ms a round trip, a perfect switch, open connections, no TLS | assumed |

Which segments hold recent keys comes from the real log and cleaner, run at 1/1024 of the size under skewed
writes. We expected survivors to smear recent entries over many segments. They do not: at the worst moment the
recent keys needed 672 MB, for 664 MB written. The log's old end is then cut or padded to 1.0 or 1.3 times the
live data. (The cleaner left 1.2 times, in 9,345 segments.)

Not modelled: clients, lost messages, the repair of dead logs, the copying afterwards, and the rule that a
partition which needs three quarters of the free memory does not thaw early (among 1,000 it needs about 70%).

## Against measured runs

In ms from the fault. The detection is given to the model; the rest is not fitted.

| workload | recent keys, measured | simulated | every key, measured | simulated |
|---|---|---|---|---|
| deep, quiet machine, 300 ms of detection | 396 | 340 (-14%) | 1,989 | 1,988 to 1,989 (0%) |
| straggler, quiet machine, 200 ms of detection | 312 | 253 (-19%) | 872 | 695 to 760 (-13 to -20.3%), six seeds |
| straggler at d7d287b, load 20 to 35, quick detection | 322, 330 | 252 (-22, -24%) | 588, 633 | 485 to 529 (-10 to -23%) |

Since then the last row's scheduling has been restored (9a893cd), and both workloads were measured again on a quiet
machine, with quick detection: deep 274 and 1,702, straggler 273 and 518 (the mean of two). The test now holds the
model to within 20% of those. What follows was written before.

The last row's simulated times are that commit's, less 200 ms. At a load of 90, with 28c708d's scheduling, the
real run took 353 and 1,045 ms. So the model is within 20% for deep, and **at or beyond that edge for straggler**,
always on the fast side. Real times are taken at a client that must read and then write; we have not found out
whether that is the difference. Neither workload is bound by replay, so the check says nothing about the figure
that matters most below.

## Results (93f460b)

In ms from the fault, for three seeds. *Garbage* is 1.3 times on disk; *all of it* is two dark machines, garbage
and slow disks. *Read* is the bytes read for each byte on disk, and *coordinator* its CPU time, on a busy machine.
The other tables are in [full-size-runs.txt](full-size-runs.txt).

| nodes | Gbit/s | case | declared | recent keys | every key | aim | floor | read | coordinator | its longest turn |
|---|---|---|---|---|---|---|---|---|---|---|
| 400 | 25 | crash | 8 | 273, 293, 279 | 2665, 2655, 2686 **missed** | 2000 | 1503 | 1.00 | 1162 | 63 |
| 400 | 25 | dark | 382 | 623, 679, 610 | 3038, 3030, 3021 **missed** | 2000 | 1503 | 1.00 | 1028 | 48 |
| 400 | 25 | garbage | 8 | 289, 274, 277 | 3456, 3425, 3431 **missed** | 2549 | 1954 | 1.00 | 1848 | 73 |
| 400 | 25 | slow disks | 8 | 268, 432, 570 | 2646, 2668, 2664 **missed** | 1998 | 1531 | 1.00 | 921 | 47 |
| 400 | 25 | dark, slow disks | 382 | 634, 831, 943 **missed** | 3054, 3045, 3039 **missed** | 2373 | 1531 | 1.00 | 1179 | 57 |
| 400 | 25 | two crashes | 10 | 469, 480, 500 | 4123, 4121, 4188 **missed** | 3929 | 3014 | 1.00 | 2306 | 139 |
| 400 | 25 | two dark | 384 | 810, 825, 780 | 4451, 4466, 4479 **missed** | 4303 | 3014 | 1.00 | 2177 | 101 |
| 400 | 25 | all of it | 384 | 1061, 1239, 1334 | 5924, 5727, 5933 **missed** | 5573 | 3991 | 1.00 | 2996 | 100 |
| 400 | 10 | crash | 8 | 271, 334, 273 | 2660, 2698, 2664 **missed** | 2000 | 1503 | 1.00 | 1365 | 66 |
| 400 | 10 | dark | 382 | 653, 667, 611 | 3066, 3023, 3023 **missed** | 2000 | 1503 | 1.00 | 875 | 59 |
| 400 | 10 | garbage | 8 | 274, 274, 283 | 3419, 3422, 3446 **missed** | 2549 | 1954 | 1.00 | 1547 | 63 |
| 400 | 10 | slow disks | 8 | 272, 449, 575 | 2669, 2660, 2665 **missed** | 1998 | 1531 | 1.00 | 1004 | 49 |
| 400 | 10 | dark, slow disks | 382 | 623, 832, 929 **missed** | 3042, 3045, 3027 **missed** | 2373 | 1531 | 1.00 | 1009 | 48 |
| 400 | 10 | two crashes | 10 | 443, 451, 390 | 4052, 4090, 4033 **missed** | 3929 | 3014 | 1.00 | 2202 | 100 |
| 400 | 10 | two dark | 384 | 824, 871, 791 | 4471, 4494, 4475 **missed** | 4304 | 3014 | 1.00 | 2233 | 104 |
| 400 | 10 | all of it | 384 | 1202, 1263, 1307 | 6210, 5729, 5962 **missed** | 5573 | 3991 | 1.00 | 4557 | 157 |
| 1000 | 25 | crash | 15 | 758, 738, 818 | 6336, 6344, 6334 **missed** | 795 | 600 | 1.00 | 3131 | 60 |
| 1000 | 25 | dark | 389 | 1124, 1075, 1190 | 6701, 6684, 6702 **missed** | 1169 | 600 | 1.00 | 2433 | 52 |
| 1000 | 25 | garbage | 15 | 772, 991, 783 | 8206, 8198, 8210 **missed** | 1030 | 780 | 1.00 | 3667 | 64 |
| 1000 | 25 | slow disks | 14 | 3171, 2667, 2816 | 6331, 6327, 6330 **missed** | 809 | 611 | 1.00 | 2500 | 52 |
| 1000 | 25 | dark, slow disks | 389 | 3535, 3044, 3184 | 6703, 6701, 6704 **missed** | 1184 | 611 | 1.00 | 2558 | 51 |
| 1000 | 25 | two crashes | 20 | 868, 872, 937 | 6502, 6501, 6556 **missed** | 1583 | 1202 | 1.00 | 3907 | 117 |
| 1000 | 25 | two dark | 394 | 1206, 1237, 1297 | 6840, 6862, 6918 **missed** | 1957 | 1202 | 1.00 | 3464 | 112 |
| 1000 | 25 | all of it | 394 | 3090, 3376, 3106 | 8838, 8833, 8794 **missed** | 2463 | 1591 | 1.00 | 5697 | 140 |
| 1000 | 10 | crash | 14 | 735, 703, 819 | 6310, 6306, 6329 **missed** | 795 | 600 | 1.00 | 1940 | 51 |
| 1000 | 10 | dark | 389 | 1123, 1076, 1170 | 6700, 6681, 6680 **missed** | 1169 | 600 | 1.00 | 2345 | 48 |
| 1000 | 10 | garbage | 14 | 754, 982, 785 | 8181, 8187, 8209 **missed** | 1029 | 780 | 1.00 | 3186 | 64 |
| 1000 | 10 | slow disks | 14 | 3144, 2653, 2817 | 6319, 6308, 6326 **missed** | 809 | 611 | 1.00 | 1988 | 49 |
| 1000 | 10 | dark, slow disks | 389 | 3499, 3028, 3168 | 6686, 6680, 6685 **missed** | 1184 | 611 | 1.00 | 1973 | 38 |
| 1000 | 10 | two crashes | 20 | 831, 858, 843 | 6461, 6491, 6460 **missed** | 1583 | 1202 | 1.00 | 4357 | 95 |
| 1000 | 10 | two dark | 394 | 1223, 1209, 1257 | 6851, 6845, 6881 **missed** | 1957 | 1202 | 1.00 | 4094 | 104 |
| 1000 | 10 | all of it | 394 | 2991, 3369, 3057 | 8813, 8781, 8758 **missed** | 2463 | 1591 | 1.00 | 5682 | 127 |

## What would close the gap

16,384 slots give a dead master 41 recovery masters among 400, and 16 or 17 among 1,000. Each replays 1.5 or
3.7 GB on one thread, which takes 2.4 or 6 s whatever the disks do. That is why the link's speed does not show.

| one crash, 25 Gbit/s | every key | aim |
|---|---|---|
| 400, as it is | 2,655 to 2,686 | 2,000 |
| replay twice as fast | 2,115 to 2,117 | |
| and heads written once, not to the journal too | 1,942 to 1,976 | |
| 1,000, as it is | 6,334 to 6,344 | 795 |
| replay four times as fast | 2,750 to 2,792 | |

- **Among 400** it takes both: a second replay thread, and more of the disk. Traffic leaves a recovery 82 MB/s,
  so the floor of 1.5 s is really 1.8. The other cases with a floor for an aim then come within a few percent of it.
- **A dark machine** cannot make 2 s at these settings: 0.38 s of detection and 1.8 s of reading. It needs
  smaller masters, faster disks, or both of the above and almost no detection (2.33 s with both).
- **Among 1,000** no thread is enough. 3.7 GB need 1.2 s on a link of 25 Gbit/s. Partitions would have to be
  smaller than a slot, which Redis clients cannot follow, or the links 100 Gbit/s with eight or so threads behind them.

## What the model found in the coordinator

**Every segment was read three to five times** among 1,000. Disks outran the masters, a piece waited in a socket
for more than 400 ms, and the coordinator took it for lost. Now a piece is lost only when much later ones have
come, or none at all do (fb0cf06). Reads fell from 3.3 to 1.0 times, and the recovery from 8.0 to 6.3 s (with
garbage, from 11.8 to 8.2). The same commit stopped looking up every segment for every report of a master:
the longest turn among 400 went from 43 to 24 ms, on a less busy machine than the table's.

**Slow disks draw out the end.** We tried letting a fast backup repeat any read of one known to be slow (28c708d),
and took it out as no gain while replay is the limit. That was too hasty: a small test then failed, at 1.6 floors.
A slow backup that repeats an overdue read made the fast holder wait all over again. With replay twice as fast,
six seeds of *slow disks* among 400:

| a fast backup repeats a slow one's read | every key |
|---|---|
| only when it is overdue | 2,096 to 2,629 (twelve runs) |
| at once, if that is itself a repeat (93f460b, kept) | 2,131 to 2,397 |
| at once, always (d7d287b) | 2,105 to 2,149 |

The last is best, and passed straggler twice. But it makes the simulated straggler 22% quicker than the one quiet
measurement, which was of the old scheduling, so the test that compares them fails. It should come back together
with a new quiet measurement.
