# The customer's full size, simulated

**Every time here is simulated**, except the few marked as measured. `cargo simulate full-size` prints them.

The aims, for one failure among 400 masters of 60 GB: keys written in the last five minutes within 0.7 s, and
every key within 2 s if the disks hold no garbage. Otherwise, every key within the detection plus 1.3 *floors*,
a floor being the time that the surviving disks need for the bytes on disk.

- **Recent keys meet the aim** after a crash (0.3 s, or up to 0.5 s with slow disks) and on a dark machine
  (0.6 s). With a dark machine and slow disks together they miss it, at up to 0.84 s.
- **Every key misses the aim in every case.** After a crash among 400 it takes 2.1 s, and the disks are the limit.
  Among 1,000 it takes 6.0 s, and the heirs are.

## The model

The coordinator is the real one, and its turns take the CPU time that they really take, so runs differ a little.
Nodes speak the real messages, but a segment is only a length and a highest sequence number. The figures are
all in [`figures.rs`](../crates/sim/src/full_size/figures.rs).

| | figure | from |
|---|---|---|
| replay | 1,280 MB/s among 400, and 940 among 1,000 (`--replay 940`) | [measured](replay.md): the medians of three runs, into a master of 8 GiB that is 89% live |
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

In ms from the fault. The detection is given to the model; the rest is not fitted. A test holds it to within 20%.

| workload | recent keys, measured | simulated | every key, measured | simulated |
|---|---|---|---|---|
| deep | 274 | 254 | 1,702 | 1,689 to 1,690 |
| straggler | 273 | 255 to 256 | 518 | 486 to 530 |

Neither workload is bound by replay, so the check says nothing about the figures among 1,000.

## Results (14edcbd)

In ms from the fault, for three seeds. *Garbage* is 1.3 times on disk; *all of it* is two dark machines, garbage
and slow disks. *Read* is the bytes read for each byte on disk, and *coordinator* its CPU time, on a busy machine.
Links of 10 Gbit/s make no difference. Those and earlier tables are in [full-size-runs.txt](full-size-runs.txt).

| nodes | Gbit/s | case | declared | recent keys | every key | aim | floor | read | coordinator | its longest turn |
|---|---|---|---|---|---|---|---|---|---|---|
| 400 | 25 | crash | 8 | 283, 275, 273 | 2103, 2074, 2099 **missed** | 2000 | 1503 | 1.00 | 704 | 32 |
| 400 | 25 | dark | 382 | 592, 631, 595 | 2444, 2442, 2472 **missed** | 2000 | 1503 | 1.00 | 689 | 32 |
| 400 | 25 | garbage | 8 | 276, 277, 278 | 2664, 2663, 2670 **missed** | 2549 | 1954 | 1.00 | 933 | 44 |
| 400 | 25 | slow disks | 8 | 269, 367, 473 | 2096, 2091, 2124 **missed** | 1998 | 1531 | 1.00 | 580 | 30 |
| 400 | 25 | dark, slow disks | 382 | 595, 743, 840 **missed** | 2493, 2510, 2511 **missed** | 2373 | 1531 | 1.00 | 603 | 34 |
| 400 | 25 | two crashes | 10 | 434, 413, 355 | 4059, 4087, 4004 **missed** | 3929 | 3014 | 1.00 | 1658 | 63 |
| 400 | 25 | two dark | 384 | 809, 807, 729 | 4455, 4417, 4377 **missed** | 4303 | 3014 | 1.00 | 1728 | 89 |
| 400 | 25 | all of it | 384 | 1033, 1096, 1248 | 5634, 5585, 5678 **missed** | 5573 | 3991 | 1.00 | 2378 | 74 |
| 1000 | 25 | crash | 14 | 702, 670, 762 | 5983, 5983, 5985 **missed** | 795 | 600 | 1.00 | 1928 | 34 |
| 1000 | 25 | dark | 389 | 1083, 1046, 1140 | 6359, 6357, 6359 **missed** | 1170 | 600 | 1.00 | 2024 | 35 |
| 1000 | 25 | garbage | 14 | 702, 919, 707 | 7740, 7741, 7740 **missed** | 1029 | 780 | 1.00 | 2972 | 33 |
| 1000 | 25 | slow disks | 15 | 2956, 2517, 2671 | 5977, 5985, 6001 **missed** | 810 | 611 | 1.00 | 1915 | 43 |
| 1000 | 25 | dark, slow disks | 389 | 3357, 2882, 3002 | 6370, 6346, 6344 **missed** | 1184 | 611 | 1.00 | 1889 | 38 |
| 1000 | 25 | two crashes | 21 | 790, 868, 861 | 6126, 6202, 6187 **missed** | 1584 | 1202 | 1.00 | 3559 | 89 |
| 1000 | 25 | two dark | 394 | 1155, 1189, 1198 | 6491, 6529, 6519 **missed** | 1957 | 1202 | 1.00 | 3179 | 67 |
| 1000 | 25 | all of it | 394 | 2780, 3159, 2904 | 8292, 8287, 8288 **missed** | 2463 | 1591 | 1.00 | 4882 | 69 |

## What sets these times

16,384 slots give a dead master 41 heirs among 400, and 16 or 17 among 1,000. Each takes in 1.5 or 3.7 GB.

| one crash, 25 Gbit/s | every key among 400 | among 1,000 |
|---|---|---|
| what we first reported, with replay timed into an empty log | 2,655 to 2,686 | 6,334 to 6,344 |
| that code's real speed, into [a log full of garbage](replay.md) | 5,527 to 5,532 | 16,059 to 16,062 |
| **as it is** | 2,074 to 2,103 | 5,983 to 5,985 |
| with replay at 1,875 MB/s, our best run into such a log | 2,069 to 2,075 | 3,771 to 3,776 |
| with heads written once, not to the journal too | 2,059 to 2,064 | |
| with both | 1,948 to 1,960 | |

- **Among 400** faster replay alone gains nothing more. Traffic leaves a recovery 82 MB/s of each disk, so the floor of
  1.5 s is really 1.8.
- **A dark machine** cannot make 2 s at these settings: 0.38 s of detection and 1.8 s of reading. It needs
  smaller masters or faster disks.
- **Among 1,000** no thread is enough. 3.7 GB need 1.2 s on a link of 25 Gbit/s. Partitions would have to be
  smaller than a slot, which Redis clients cannot follow, or the links 100 Gbit/s with eight or so threads behind them.

## What the model found in the coordinator

**Every segment was read three to five times** among 1,000. Disks outran the masters, a piece waited in a socket
for more than 400 ms, and the coordinator took it for lost. Now a piece is lost only when much later ones have
come, or none at all do (fb0cf06). Reads fell from 3.3 to 1.0 times, and the recovery from 8.0 to 6.3 s (with
garbage, from 11.8 to 8.2). The same commit stopped looking up every segment for every report of a master:
the longest turn among 400 went from 43 to 24 ms.

**Slow disks draw out the end.** We tried letting a fast backup repeat any read of one known to be slow (28c708d),
and took it out as no gain while replay is the limit. That was too hasty: a small test then failed, at 1.6 floors.
A slow backup that repeats an overdue read made the fast holder wait all over again. With replay at 1,750 MB/s,
six seeds of *slow disks* among 400:

| a fast backup repeats a slow one's read | every key |
|---|---|
| only when it is overdue | 2,096 to 2,629 (twelve runs) |
| at once, if that is itself a repeat (93f460b) | 2,131 to 2,397 |
| at once, always (d7d287b; kept since 9a893cd) | 2,105 to 2,149 |
