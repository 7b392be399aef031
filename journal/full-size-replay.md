# The customer's full size, when keys waited for the replay

**Summary.** This entry is about the recovery that [answering on demand](on-demand.md) has replaced, and about its model, which ran until
commit 39f1c40. Every key then needed 2 s among 400 masters and 5 s among 1,000, and neither could be tuned away. [full-size.md](full-size.md)
has the present figures. Every time here is simulated, except the few marked as measured.

The aims, for one failure among 400 masters of 60 GB: keys written in the last five minutes within 0.7 s, and
every key within 2 s if the disks hold no garbage. Otherwise, every key within the detection plus 1.3 *floors*,
a floor being the time that the surviving disks need for the bytes on disk.

- **Recent keys meet the aim**: 0.3 s after a crash, and 0.6 to 0.7 s on a dark machine, with or without slow disks.
- **Every key is back in 1.96 s** after a crash among 400, and the aim is also met with garbage and with two failures.
  The margins are 2 to 4%, which is less than the model's error.
- **With slow disks it is on the line**: of eight seeds, three or four miss, by up to 3%.
- **A dark machine misses** the 2 s, at 2.3 s. **Among 1,000 every case misses**: a crash takes 5.2 s, and the heirs are the limit.

## The model

The coordinator is the real one, and its turns take the CPU time that they really take, so runs differ a little.
Nodes speak the real messages, but a segment is only a length and a highest sequence number. The figures are
all in [`figures.rs`](../testing/sim/src/full_size/figures.rs).

| | figure | from |
|---|---|---|
| replay | 1,640 MB/s among 400, and 1,120 among 1,000 (`--replay 1120`) | [measured](replay.md): medians, and the lower of two ways to measure |
| receiving, splitting | 3,550 and 820 MB/s, on that thread | [measured](replay.md), on loopback |
| clients | a tenth of that thread | assumed |
| disk | 100 MB/s in pieces, with no seeks. Heads take 14%; repair and cleaning get a piece each every 800 ms | 3,750 writes of 590 B a second, three copies, journal, file and watermark |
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
| deep | 274 | 254 | 1,702 | 1,616 to 1,651 |
| straggler | 273 | 255 to 256 | 518 | 486 to 487 |

The measured runs are older than the changes [below](#closing-the-gap). Neither workload is bound by replay, so the check says nothing about the figures among 1,000.

## Results (fc69423, with the figures above)

In ms from the fault, for three seeds. *Garbage* is 1.3 times on disk; *all of it* is two dark machines, garbage
and slow disks. *Read* is the bytes read for each byte on disk, and *coordinator* its CPU time, on a busy machine.
Links of 10 Gbit/s make little difference. Those, more seeds and earlier tables are in [data/full-size-replay-runs.txt](data/full-size-replay-runs.txt).

| nodes | Gbit/s | case | declared | recent keys | every key | aim | floor | read | coordinator | its longest turn |
|---|---|---|---|---|---|---|---|---|---|---|
| 400 | 25 | crash | 8 | 270, 270, 270 | 1959, 1957, 1952 | 2000 | 1503 | 1.00 | 326 | 25 |
| 400 | 25 | dark | 382 | 589, 609, 572 | 2338, 2321, 2321 **missed** | 2000 | 1503 | 1.00 | 356 | 29 |
| 400 | 25 | garbage | 8 | 270, 271, 271 | 2472, 2473, 2484 | 2549 | 1954 | 1.00 | 475 | 30 |
| 400 | 25 | slow disks | 8 | 271, 268, 301 | 1982, 1996, 1988 | 1998 | 1531 | 1.00 | 349 | 23 |
| 400 | 25 | dark, slow disks | 382 | 571, 626, 674 | 2357, 2360, 2348 | 2373 | 1531 | 1.00 | 344 | 19 |
| 400 | 25 | two crashes | 10 | 427, 374, 336 | 3838, 3833, 3797 | 3929 | 3014 | 1.00 | 965 | 56 |
| 400 | 25 | two dark | 384 | 780, 747, 733 | 4170, 4166, 4195 | 4304 | 3014 | 1.00 | 952 | 62 |
| 400 | 25 | all of it | 384 | 782, 882, 997 | 5361, 5355, 5359 | 5573 | 3991 | 1.00 | 1525 | 64 |
| 1000 | 25 | crash | 15 | 460, 426, 465 | 5186, 5177, 5136 **missed** | 795 | 600 | 1.00 | 635 | 19 |
| 1000 | 25 | dark | 389 | 817, 799, 860 | 5532, 5518, 5500 **missed** | 1170 | 600 | 1.00 | 570 | 19 |
| 1000 | 25 | garbage | 15 | 466, 506, 454 | 6706, 6696, 6667 **missed** | 1030 | 780 | 1.00 | 806 | 26 |
| 1000 | 25 | slow disks | 14 | 656, 642, 647 | 5211, 5175, 5128 **missed** | 809 | 611 | 1.01 | 628 | 15 |
| 1000 | 25 | dark, slow disks | 389 | 1028, 1029, 1027 | 5511, 5528, 5498 **missed** | 1184 | 611 | 1.01 | 562 | 23 |
| 1000 | 25 | two crashes | 20 | 610, 616, 634 | 5350, 5330, 5365 **missed** | 1583 | 1202 | 1.00 | 1001 | 34 |
| 1000 | 25 | two dark | 395 | 994, 985, 1010 | 5753, 5738, 5677 **missed** | 1958 | 1202 | 1.00 | 1027 | 36 |
| 1000 | 25 | all of it | 394 | 1152, 1219, 1215 | 7364, 7326, 7306 **missed** | 2464 | 1591 | 1.00 | 1476 | 51 |

## What sets these times

16,384 slots give a dead master 41 heirs among 400, and 16 or 17 among 1,000. Each takes in 1.5 or 3.7 GB.

| one crash, 25 Gbit/s | every key among 400 | among 1,000 |
|---|---|---|
| what we first reported, with replay timed into an empty log | 2,655 to 2,686 | 6,334 to 6,344 |
| that code's real speed, into [a log full of garbage](replay.md) | 5,527 to 5,532 | 16,059 to 16,062 |
| with faster replay (14edcbd), and splitting assumed nearly twice as fast as it is | 2,074 to 2,103 | 5,983 to 5,985 |
| **as it is** | 1,952 to 1,959 | 5,136 to 5,186 |

- **Among 400** the disks are the limit. Heads leave a recovery 86 MB/s of each, so the floor of 1.5 s is really 1.75.
  The rest is the last round of reads, the waits for the next order, and the replay of the last pieces.
- **A dark machine** cannot make 2 s at these settings. With heads written once and replay at 4,000 MB/s it would
  still take 2,184 to 2,238 ms. It needs smaller masters or faster disks.
- **Among 1,000** no thread is enough. 3.7 GB need 1.2 s on a link of 25 Gbit/s. Partitions would have to be
  smaller than a slot, which Redis clients cannot follow, or the links 100 Gbit/s with eight or so threads behind them.

## Closing the gap

Each change is to the real code. The model runs the real coordinator, and copies only the first. Compare within a row.

| change | what was timed, in ms | without | with |
|---|---|---|---|
| For a recovery's first 5 s, repair and cleaning get a piece every 800 ms, not 100 (b7c73b2) | **measured**, with all the changes: every key of one of 9 nodes of 300 MB, at 25 MB/s, so a floor of 1,500 | 1,539, 1,622, 1,620, 1,621 | 1,510, 1,511, 1,507 |
| A late first read is overtaken (fc69423, as are the next three) | recent keys among 400; dark, slow disks | 566, 707, 789 | 576, 623, 692 |
| Reading stays within 384 MiB of an heir | the same among 1,000 | 1,468 to 1,496 | 910 to 914 |
| Near the end a backup leaves segments to those about to be idle | every key among 400; slow disks, replay at 2,000 MB/s | 1,961 to 2,047 (16 runs) | 1,944 to 1,968 (8) |
| A backup's list holds only the segments still wanted | the coordinator's CPU time | 654 to 688 | 391 to 469 |

**Overtaking.** The newest segments are handed out before any disk is known to be slow. A read is overdue after twice
the usual time, and the other holders then had to finish what they had begun: four reads' time in all. Now, once four
fifths of the first reads are done, another holder drops its read for one that is an eighth late. If all three
holders are slow, nothing helps.

**The window.** Among 1,000 the disks outrun the heirs six times, so a piece that came 0.3 s late stood behind seconds of
older ones. With 1,024, 512, 384 and 256 MiB, recent keys took about 1,410, 1,050, 910 and 810 ms, and every key
under 1% longer. 256 would be less than is in flight among 400. It has run only in the model: no real test is that large.

**The end.** Counting what other holders have left, from the middle of the log on, cost the coordinator 1.5 s and made the recovery
up to 0.5 s longer. Guessing it from the length of their lists gained half as much. So it counts only to four, and only in the oldest eighth.

**Costs elsewhere** (measured). Four workloads ran alternately, old and new, twice each. They had only 8 cores of a busy machine, so
both versions missed the limits of the first three, and the old one once missed game-day's. No answer was wrong.

| recent keys / every key / other keys | old (eb8b853) | new |
|---|---|---|
| deep | 373 / 2,500 / 106; 344 / 2,214 / 109 | 332 / 2,342 / 95; 329 / 2,150 / 82 |
| straggler | 471 / 1,608 / 202; 509 / 1,660 / 238 | 398 / 1,648 / 175; 463 / 1,365 / 184 |
| crash | 946 / 1,465 / 750; 1,348 / 1,985 / 970 | 944 / 1,470 / 783; 994 / 1,951 / 754 |
| game-day | 632 / 761 / 359; 960 / 1,215 / 234 | 665 / 1,006 / 247; 723 / 865 / 363 |

**Not built**, and what would give the slow disks a margin: [writing heads once](replay.md#not-done), about 130 ms by
arithmetic; and giving each backup its next order ahead, up to 70 ms, which is what a coordinator that takes no time gains.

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
