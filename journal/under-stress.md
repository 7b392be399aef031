# Behaviour under overload, and the pace of background copies

**Summary.** Three mechanisms keep a failure from disturbing clients: a master replaces a backup that is late (a backup
is a node that keeps part of the master's log on its disk), background copies are paced so that they do not slow client
writes, and lost replicas are rebuilt only after a delay. We ran them under overload, on shared disks and on seven slow
machines. No answer was wrong, the cluster's reactions to overload no longer make the overload worse, and 800 nodes
survive a bulk import. Pacing starved the copies on noisy machines, so the copies that matter most now skip it
(346b630). Later work met two aims that this entry misses: [large values](bursts-of-writes.md) are back in about
0.5 s, and [the p99 of writes](deleting-slowly.md) no longer doubles after a crash. **One aim is still missed.** On seven
one-core machines no request now waits over 1.3 s, but some requests for a dead master's keys stay slower than 50 ms for
up to 6 s, and the aim is 2 s.

Figures are from one quiet machine with 32 cores and one disk, unless a section says otherwise. The builds that we
measured were the steps towards 346b630 and cdd6022, before those were merged with [the work on full
memory](full-memory.md). A *head* is the segment that a master is appending to, and a master *abandons* a head when it
replaces one of that head's three backups.

## Overload

Seven nodes with disks of 10 MB/s ran on a virtual machine of eight cores. For 25 s, 56 writers pipelined values of
20 kB, and a node was killed after 8 s. Each column has two runs.

| | rebalancing off | rebalancing on |
|---|---|---|
| longest read, ms | 3, 14 | **1,104, 1,654** |
| the dead node's keys are read after, ms | 68, 194 | 61, 76 |
| longest write in the 5 s after the writers ended, ms | 2, 10 | 5, 13 |
| heads abandoned; false deaths | 14, 13; none | 10, 14; none |

The long reads came while slots were moving. A move waits until the old owner has saved the slot's last writes, and the
balancer does not know that this takes seconds under overload. Since these runs, overloaded masters
[put off rebalancing](moves-under-overload.md).

A node of 107 MB that was killed, and returned after 3 s, made the cluster write 3.6 and 3.7 times its data.

## 800 nodes on one disk

In this workload an import saturates the disk. Then clients send 28,000 requests a second, a machine is killed, and two
nodes fall silent. Even that traffic takes all the 25,000 operations a second that the device has, because hardly any
two writes share a sync.

Each backup also synced the files of its open heads every 2.4 s, although its [journal](head-journal.md) already holds
those writes. It now syncs them every 24 s, or when the journal needs the room. In a run with 200 nodes, that saved 7%
of the device's operations. Together with the larger batches of the next section, it gave these results in one run each:

- The writes' p50 / p99 fell from 161 / 410 ms to 125 / 249 ms.
- The longest wait for a living master's key fell from 1,672 ms to 741 ms.
- All of the dead masters' keys were back after 1,085 ms instead of 1,296 ms.

## Large values

In this workload 40 nodes take 33 MB/s of large values, so that with replicas and cleaning the device writes 430 MB/s.
Two disks drop to 3 MB/s, and a master of 900 MB is killed. A key counts as back when it has been read *and written*,
and the keys that are probed weigh 96 MB.

All of those keys were read within 0.15 s. The rest of the time went to saving the writes. Eight recovery masters (the
masters that take over the dead one's slots) had 12 MB each to save, and each saved only 15 MB/s, because a backup
synced after every 250 kB.

| option | all keys back, ms | longest wait of other keys, ms | all in memory, ms |
|---|---|---|---|
| the replay of the dead master's log pauses for up to 0.6 s while clients' writes are queueing | 1,611, 1,584 | 873, 891 | 1,620, 1,591 |
| also a sync for each 1 MB, and 32 recovery masters | 1,080, 720 | 902, 557 | 1,922, 934 |
| **kept**: the same, and once writes have queued, the pause is 0.55 s | 1,290, 748 | 1,126, 553 | 1,848, 915 |

In each pair the first run was on a fresh virtual machine, whose memory is slow when it is first touched. The last
option shows no gain in so few runs. Three copies of 96 MB and the other traffic take this device 0.4 s at its best
rate, so the aim of 0.5 s is at the edge of what it can do. [bursts-of-writes.md](bursts-of-writes.md) continues from here.

## Pacing copies

A backup rests between the chunks of a background copy, and it rests for longer whenever a batch of client writes was
slow to sync. A noisy machine always has slow batches, so copies there fell to 1 MB/s for each backup. With a fault
every 10 s, no dead master's log was retired (fully copied, and then deleted) in four minutes. We tried three remedies:

1. **Call a batch slow only if it is above the p99 of undisturbed batches.** The replay and the import taught the
   backups that any latency is normal. The writes' p99 during copies was 17 to 21 ms on eight cores, against 4 to 8 ms
   without a fault. This was not committed.
2. **Call a batch slow above 2 ms, and speed up again three times more slowly.** Seven nodes with a fault every 10 s
   fell behind: logs were retired after up to 48 s instead of 8 s. This was not committed.
3. **Rest for at most 100 ms, and not at all where the next failure would cost much.** The same seven nodes retire each
   log within 6 to 13 s. We kept this.

So a copy skips its rests if its segment is down to one replica, or if its master has slots that still depend on several
other logs. It still gives way to a replay.

**The aim for the p99 is missed.** After a master of 3 GB was killed among 21 nodes, copying took 52 s. Over 75 s the
writes' p99 was 13.9 ms, against 3.3 ms without a fault (one run each, with rests of at most 40 ms). Twenty backups
share that device, so even their slowest pace adds up to 120 MB/s. That explanation was wrong: the copies
did no harm, and [the deletions after them](deleting-slowly.md) did.

## Seven one-core machines

The set-up is that of [separate-machines.md](separate-machines.md), with TLS, five members of etcd, 0.93 M keys and
6,500 requests a second. Twenty faults came 10 s apart: kills, power cuts, pauses and one-way partitions. Two of the
faults were double. Here a *freeze* lasts for as long as *some* request for the dead master's slots has waited 50 ms.

| build, one run each | keys loaded a second | freeze: median, worst, s | longest wait of any request, s | writes' p50, ms |
|---|---|---|---|---|
| bb8f465 | 40,000 | not known, 6.4 | 1.5 | 31 |
| a batch is slow above the p99 | 46,000 | 2.5, 7.7 | 2.6 | 38 |
| rests of at most 40 ms (19 faults watched) | 57,000 | 3.1, 6.7 | 1.5 | 34 |
| **kept**: rests of at most 100 ms | 76,000 | **1.0, 3.4** | 2.4 | 24 |
| later, at 469a75e (12 kills and pauses) | 52,000 | 2.0, 4.3 | 0.9 | 29 |
| later, at 81bf5f4 | 63,000 | 1.6, 6.0 | 1.3 | 26 |

The machines' speed varied by a factor of two, as the second column shows, and that explains the row marked *kept* better than
the code does. In that row 8 of 25 freezes were over 2 s. (There are more freezes than faults, because the measuring
client also counts a node that hands most of its slots back to their earlier owner.) One machine was declared dead
without a fault. Its coordinator was replaced in the same instant, so we think that the machine had stalled.

In the third and fourth runs, any key could be had within 0.9 s of each declaration of death. But the cores are about 90% busy,
the host withholds a fifth of that time, and the median write takes 24 to 38 ms. A replay therefore pushes requests over
50 ms, and the measured freeze lasts as long as the replay does. Copies cannot keep up either, at 5 to 10 MB/s for each
node. Nodes that the faults spare collect two or three times their share of the data, and the replay of such a node's
log takes up to 9 s.

In the last run, 8 of 24 freezes by that definition were over 2 s, and no living node was declared dead. The definition
says little on these machines. Before the first fault of the run before it, some write had always waited over 50 ms for
18 s on end, and about half of the busy time went to the machines' own network tunnel and supervisor. We left the
definition as it is, and give the longest wait of any request beside it. We did not try to slow the replay further.

## Starved processors

With its processors starved, a cluster without any fault abandoned 15 heads a second, and saved almost nothing for 7 s.
Two things fed that loop.

- **The serving thread wrote the log line about each abandoned head itself**, to the same busy file system. While it was
  blocked, its next backups seemed silent too. A separate thread now writes the process's log (c2b4464). With 250 nodes
  on 8 cores and one kill, on three machines, the longest wait for other keys went from 220, 296 and 141 ms to 172, 169
  and 80 ms. The new build ran first on each machine.
- **The timeout for a silent backup never grew**, because the master learned only from changes of head that succeeded. A
  late answer now proves that the backup was merely slow. Once two different backups have shown that, the master waits
  twice as long as the second slowest took (82442a2), so one paused backup changes nothing. This has a unit test, and
  was not timed by itself.

## Disks with seeks

Twelve nodes had disks with seeks of 8 ms and ran with `--durability disk`, so that even an undisturbed write took
55 ms. A master of 1 GB was killed. After each batch of client writes, the disk scheduler gave the replay twice the time
that the batch's seeks had taken. A write therefore waited behind several long reads, and a change of head waited that
long three times over. Client writes now wait for one read at most (3e2d233). Each cell has one run on each of four
machines.

| | longest wait of other keys, ms | all in memory, ms |
|---|---|---|
| before | 1,129, 744, 594, 881 | 2,449, 2,532, 2,610, 2,591 |
| after | 540, 469, 450, 465 | 4,573, 4,494, 5,005, 4,131 |

We chose the shorter waits over the faster replay. Clients feel the waits, and they hardly feel the replay, because keys
are served while it runs.
