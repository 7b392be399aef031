# Recovery at full size, when keys waited for the replay

**Summary.** *This entry is about the recovery that [answering on demand](on-demand.md) has replaced, and about its
model, which ran until commit 39f1c40. [full-size.md](full-size.md) has the present figures.* In that design, a crashed
master's recently written keys answered early, and all others waited until its log had been replayed by other masters.
We simulated it for masters of 60 GB. Recent keys came back in 0.3 s, but every key needed 2 s among 400 masters and 5 s
among 1,000, and neither time could be tuned away. Every time here is simulated, except the few that are marked as
measured.

## The aims, and the verdict

The aims were set for one failure among 400 masters. Keys written in the last five minutes should answer within 0.7 s.
Every key should answer within 2 s if the disks hold no garbage, and otherwise within the detection time plus 1.3 times
the *disk bound*. The disk bound is the time that the surviving disks need to read the dead master's log.

- **Recent keys met their aim.** They took 0.3 s after a crash, and 0.6 to 0.7 s after a machine fell silent, with or
  without slow disks.
- **Every key was back in 1.96 s** after a crash among 400. The aim was also met with garbage, and with two failures.
  The margins were 2 to 4%, which is less than the model's error.
- **With slow disks the result was on the line.** Of eight seeds, three or four missed, by up to 3%.
- **A silent machine missed** the 2 s, at 2.3 s.
- **Among 1,000 masters every case missed.** A crash took 5.2 s, and the limit was the speed of the *recovery masters*,
  which take over the dead one's slots.

## The model

The coordinator was the real one, and it took the CPU time that it really takes, so runs differ a little. Nodes spoke
the real messages, but a segment was only a length and a highest sequence number. A backup *split* each segment that it
read into one *chunk* for each recovery master. The model's figures were in
[`figures.rs`](../testing/sim/src/full_size/figures.rs):

| part | figure | where it comes from |
|---|---|---|
| replay | 1,640 MB/s among 400, and 1,120 among 1,000 (`--replay 1120`) | [measured](replay.md): medians, and the lower of two ways to measure |
| receiving, splitting | 3,550 and 820 MB/s, on the serving thread | [measured](replay.md), on loopback |
| clients | a tenth of the serving thread | assumed |
| disk | 100 MB/s in chunks, with no seeks. Clients' writes take 14%; repair and cleaning get a chunk each every 800 ms | 3,750 writes of 590 B a second, three copies, each to the journal and the file, and the file's recorded length |
| slow disks | two in a hundred, at 10 MB/s | chosen |
| network | 0.2 ms a round trip, a perfect switch, open connections, no TLS | assumed |

To learn which segments hold recent keys, we ran the real log and cleaner at 1/1024 of the size, under skewed writes. We
expected the cleaner to smear recent entries over many segments. It does not: at the worst moment the recent keys needed
672 MB of segments, for 664 MB written. The model then cut or padded the log's old end, to 1.0 or 1.3 times the live
data. (The cleaner had left 1.2 times, in 9,345 segments.)

The model left out clients, lost messages, the repair of dead logs and the copying afterwards. It also left out the rule
that a share which needs three quarters of its master's free memory is not served early. Among 1,000 nodes a share needs
about 70%.

We checked the model against two measured [workloads](workloads.md), and a test held it to within 20%. It was given the
detection time, and nothing else was fitted. For *deep*, it put recent keys at 254 ms against a measured 274, and every
key at 1,616 to 1,651 ms against 1,702. For *straggler*, it gave 255 to 256 ms against 273, and 486 to 487 ms
against 518. Those measured runs are older than [the changes below](#closing-the-gap). Neither workload is bound by the
speed of replay, so the check says nothing about the figures among 1,000.

## Results (fc69423)

[data/full-size-replay.txt](data/full-size-replay.txt) has all cases, for three seeds.
[data/full-size-replay-runs.txt](data/full-size-replay-runs.txt) has more seeds, earlier commits, and links of 10
Gbit/s, which make little difference.

Redis Cluster's 16,384 slots give a dead master 41 recovery masters among 400 nodes, and 16 or 17 among 1,000. Each
takes in 1.5 or 3.7 GB. This is how the time for every key developed, in ms:

| one crash, 25 Gbit/s | every key among 400 | among 1,000 |
|---|---|---|
| what we first reported, with replay timed into an empty log | 2,655 to 2,686 | 6,334 to 6,344 |
| that code's real speed, into [a log full of garbage](replay.md) | 5,527 to 5,532 | 16,059 to 16,062 |
| with faster replay (14edcbd), and splitting assumed nearly twice as fast as it is | 2,074 to 2,103 | 5,983 to 5,985 |
| **the final code** | 1,952 to 1,959 | 5,136 to 5,186 |

- **Among 400, the disks were the limit.** Clients' writes leave a recovery 86 MB/s of each disk, so the disk bound of
  1.5 s is really 1.75 s. The rest was the last reads, the waits for the coordinator's next order, and the replay of the
  last chunks.
- **A silent machine could not make 2 s** at these settings. Even if clients' writes went to disk only once, and replay
  ran at 4,000 MB/s, it would take 2,184 to 2,238 ms. It needed smaller masters or faster disks.
- **Among 1,000, no thread is fast enough.** 3.7 GB need 1.2 s on a link of 25 Gbit/s. Shares would have to be smaller
  than a slot, which Redis clients cannot follow, or the links would need 100 Gbit/s, with eight or so threads behind
  them.

## Closing the gap

Each change was to the real code. The model ran the real coordinator, and had a copy of only the first change. Compare
only within a row.

| change | what was timed, in ms | without | with |
|---|---|---|---|
| For a recovery's first 5 s, repair and cleaning get a chunk of the disk every 800 ms, not 100 (b7c73b2) | **measured**, with all the changes: every key of one of 9 nodes of 300 MB, at 25 MB/s, so a disk bound of 1,500 | 1,539, 1,622, 1,620, 1,621 | 1,510, 1,511, 1,507 |
| A late first read is overtaken (fc69423, as are the next three) | recent keys among 400; silent, slow disks | 566, 707, 789 | 576, 623, 692 |
| Backups read at most 384 MiB ahead of a recovery master | the same among 1,000 | 1,468 to 1,496 | 910 to 914 |
| Near the end, a backup leaves a segment to another holder that is about to be idle | every key among 400; slow disks, replay at 2,000 MB/s | 1,961 to 2,047 (16 runs) | 1,944 to 1,968 (8) |
| The coordinator's list for a backup holds only the segments still wanted | the coordinator's CPU time | 654 to 688 | 391 to 469 |

**Overtaking a late read.** The newest segments are handed out before any disk is known to be slow. A read was overdue
after twice the usual time, and the segment's other holders then had to finish what they had begun, which made four
reads' time in all. After the change, once four fifths of the first reads were done, another holder dropped its own read
for one that was an eighth late. If all three holders are slow, nothing helps.

**The window.** Among 1,000 nodes the disks are six times faster than the recovery masters, so a chunk that came 0.3 s
late stood behind seconds of older ones. With windows of 1,024, 512, 384 and 256 MiB, recent keys took about 1,410,
1,050, 910 and 810 ms, and every key took under 1% longer. A window of 256 MiB would be less than is in flight among 400
nodes. The window ran only in the model, since no real test is that large.

**The end of the reading.** We first counted how much each segment's other holders had left to read, from the middle of
the log on. That cost the coordinator 1.5 s, and made the recovery up to 0.5 s longer. Guessing it from the length of
their lists gained half as much as counting. So the coordinator counted only to four, and only in the oldest eighth of
the log.

**Costs elsewhere** (measured). Four workloads ran alternately with the old and new code, twice each ([the
runs](data/full-size-replay.txt)). They had only 8 cores of a busy machine. So both versions missed the limits of
*deep*, *straggler* and *crash*, and the old one once missed those of *game-day*. No answer was wrong.

**Not built.** Two more changes would have given the slow disks a margin. [Writing new data only
once](replay.md#not-done) would gain about 130 ms, by arithmetic. Giving each backup its next order in advance would
gain up to 70 ms, which is what the model gains from a coordinator that takes no time.

## What the model found in the coordinator

**Every segment was read three to five times** among 1,000 nodes. The disks outran the masters, so a chunk waited in a
socket for more than 400 ms, and the coordinator took it for lost. Since fb0cf06 a chunk counted as lost only when much
later ones had come, or none at all did. Reads fell from 3.3 to 1.0 times the log, and the recovery from 8.0 to 6.3 s
(with garbage, from 11.8 to 8.2 s). The same commit stopped looking up every segment for every report of a master, which
took the coordinator's longest turn among 400 nodes from 43 to 24 ms.

**Slow disks draw out the end.** We tried letting a fast backup repeat any read of a backup that is known to be slow
(28c708d), and took that out because it gained nothing while replay was the limit. That was too hasty: a small test then
failed, at 1.6 times the disk bound. When a slow backup repeated an overdue read, the fast holder had to wait all over
again. The table has six seeds of the case *slow disks* among 400 nodes, with replay at 1,750 MB/s.

| a fast backup repeats a slow one's read | every key, ms |
|---|---|
| only when it is overdue | 2,096 to 2,629 (twelve runs) |
| at once, if that is itself a repeat (93f460b) | 2,131 to 2,397 |
| at once, always (d7d287b; kept since 9a893cd) | 2,105 to 2,149 |
