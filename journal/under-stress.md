# Under stress

**Summary.** We ran the hedged change of head, the paced copies and the delayed repair under overload, on shared disks and on seven slow
machines. No answer was wrong. Overload no longer feeds itself, and 800 nodes survive an import. Pacing starved copies on noisy machines,
so those that matter most now skip it (346b630). **Three goals are still missed**: a freeze under 2 s on seven one-core machines, all keys back in
0.5 s when values are large, and a writes' p99 that at most doubles while copies are made.

Figures are from one quiet machine with 32 cores and one disk, unless they say otherwise. The builds measured were the steps towards
346b630 and cdd6022, before those were merged with the work on full memory.

## Overload
Seven nodes with disks of 10 MB/s, on a virtual machine of eight cores. For 25 s, 56 writers pipeline values of 20 kB, and a node is killed after 8 s.

| two runs each | rebalancing off | on |
|---|---|---|
| longest read, ms | 3, 14 | **1,104, 1,654** |
| the dead node's keys are read after, ms | 68, 194 | 61, 76 |
| longest write in the 5 s after the writers ended, ms | 2, 10 | 5, 13 |
| heads left; false deaths | 14, 13; none | 10, 14; none |

The long reads came while slots were moving. A move waits until its donor has saved the slot's last writes, and the balancer does not know that
this takes seconds. A donor with a backlog could decline to give slots, but then a master that is hot with writes would never be relieved. We have left it.

A node of 107 MB that was killed and returned after 3 s made the cluster write 3.6 and 3.7 times its data.

## 800 nodes on one disk
An import saturates the disk. Then come 28,000 requests a second, a machine is killed, and two nodes go dark. Even that traffic takes all the
25,000 operations a second that the device has, since hardly any two writes share a sync.

Each backup also synced its open heads' files every 2.4 s, although the journal already holds those writes. It now does so every 24 s, or when the
journal needs the room. In a run with 200 nodes, that saved 7% of the device's operations.

| one run each | writes' p50 / p99, ms | longest wait of others | all keys back |
|---|---|---|---|
| before | 161 / 410 | 1,672 | 1,296 |
| after, with the larger batches below | 125 / 249 | 741 | 1,085 |

## Large values
40 nodes take 33 MB/s of large values, and with replicas and cleaning the device writes 430 MB/s. Two disks drop to 3 MB/s, and a master of 900 MB is killed.
A key counts as back when it has been read *and written*, and the keys that are probed weigh 96 MB.

All were read within 0.15 s. The rest was saving them: eight recovery masters had 12 MB each, and each saved 15 MB/s, because a backup synced after every 250 kB.

| | all keys back, ms | longest wait of others | all in memory |
|---|---|---|---|
| the replay pauses for up to 0.6 s while writes queue | 1,611, 1,584 | 873, 891 | 1,620, 1,591 |
| also batches of 1 MB, and 32 recovery masters | 1,080, 720 | 902, 557 | 1,922, 934 |
| **kept**: the same, and once writes have queued, the pause is 0.55 s | 1,290, 748 | 1,126, 553 | 1,848, 915 |

In each pair the first run was on a fresh virtual machine, whose memory is slow when first touched. The last step shows no gain in so few runs.
Three copies of 96 MB and the other traffic take this device 0.4 s at its best rate, so 0.5 s is at the edge of what it can do.

## Pacing copies
A copy rests for longer whenever a batch of the heads was slow. A noisy machine always has slow batches, so copies there fell to 1 MB/s for each backup.
With a fault every 10 s, no dead log was retired in four minutes.

| option | what happened |
|---|---|
| call a batch slow only above the p99 of undisturbed ones | The replay and the import taught it that anything is normal. Writes' p99 during copies was 17 to 21 ms on eight cores, against 4 to 8 without a fault. Not committed. |
| call it slow above 2 ms, and recover three times more slowly | Seven nodes with a fault every 10 s fell behind: logs were retired after up to 48 s, not 8. Not committed. |
| **kept**: rest at most 100 ms, and not at all where the next failure would cost much | The same seven retire each log within 6 to 13 s. |

A copy skips its rests if its segment is down to one replica, or its master has slots with several sources. It still gives way to a replay.

**The p99 is missed.** After a master of 3 GB was killed among 21, copying took 52 s. Over 75 s the writes' p99 was 13.9 ms, against 3.3 without
a fault (one run each, with rests of at most 40 ms). Twenty backups share that device, so even their least pace adds up to 120 MB/s. We have not measured it with a disk for each.

## Seven one-core machines
The set-up is that of [separate-machines.md](separate-machines.md), with TLS, five members of etcd, 0.93 M keys and 6,500 requests a second. Twenty faults came 10 s apart: kills, power
cuts, pauses and one-way cuts, two of them double. The witness calls it a freeze for as long as *some* request for the dead master's slots has waited 50 ms.

| one run each | keys loaded a second | freeze: median, worst, s | longest wait of any request, s | writes' p50, ms |
|---|---|---|---|---|
| bb8f465 | 40,000 | not known, 6.4 | 1.5 | 31 |
| slow means above the p99 | 46,000 | 2.5, 7.7 | 2.6 | 38 |
| rests of at most 40 ms (19 faults watched) | 57,000 | 3.1, 6.7 | 1.5 | 34 |
| **kept**: at most 100 ms | 76,000 | **1.0, 3.4** | 2.4 | 24 |

The machines' speed varied by a factor of two, and that explains the last row better than the code does. In it, 8 of 25 freezes were over 2 s; the witness also counts a node that
hands most of its slots home. One machine was declared dead without a fault, and its coordinator was replaced in the same instant, so we think that the machine stalled.

Any key could be had within 0.9 s of each verdict in the last two runs. But the cores are about 90% busy, a fifth of that withheld by the host, and the median write takes 24 to 38 ms. So a replay
pushes them over 50 ms, and the freeze lasts as long as it does. Copies cannot keep up either, at 5 to 10 MB/s for each node. Nodes that are spared collect two or three times their share, and
their replays take up to 9 s.

## Starved processors
With its processors starved, a cluster without any fault left 15 heads a second and saved almost nothing for 7 s. Two things fed that.

- **The line that a master logs when it leaves a head** was written by the serving thread, to the same busy file system. Its next backups then seemed
  silent too. A thread of its own now writes the log (c2b4464). With 250 nodes on 8 cores and a kill, on three machines, the longest wait of other
  keys went from 220, 296 and 141 ms to 172, 169 and 80. The new build ran first on each.
- **The wait for a silent backup never grew**, because it learned only from changes of head that succeeded. A late answer now proves that the backup
  was only slow. Once two different backups have shown that, the master waits twice as long as the second slowest took (82442a2). One paused
  backup changes nothing. This has a unit test, and was not timed by itself.

## Disks with seeks
Twelve nodes with seeks of 8 ms and `--durability disk`, where even an undisturbed write takes 55 ms. A master of 1 GB is killed. After each batch, the heads left
the replay twice the time of their seeks, so a write waited for several long reads, and a change of head three times over. They now wait for one read at most (3e2d233).

| four machines, one run each | longest wait of others, ms | all in memory, ms |
|---|---|---|
| before | 1,129, 744, 594, 881 | 2,449, 2,532, 2,610, 2,591 |
| after | 540, 469, 450, 465 | 4,573, 4,494, 5,005, 4,131 |

We took the shorter waits. Clients feel those, and hardly feel the replay.
