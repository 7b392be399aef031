# Where a recovery's time goes, among 400 nodes on separate machines

**Summary.** We killed or paused 12 masters of release 0.5.0 among 400 nodes on 206 machines, under load. No answer was wrong.
A master with the customer's number of segments froze its keys for **0.35 to 1.3 s, where this hardware needs 24 ms** after a
crash and 74 after a pause. Its data was in memory after 1.9 to 3.2 s, against 0.5. In every phase, 13 to 19 heirs or the one
coordinator were busy, and the other 370 nodes waited. So the remedy is to coordinate differently, and not to make each node faster.

## The question

We wrote this down before we rented any machine. On one machine, the phases of a recovery share 32 cores, so work that real
servers do side by side adds up, and no link is ever full. At the customer's number of nodes and of segments, and on
separate machines: **which phase is furthest from the hardware's limit, are the machines busy or waiting meanwhile, and
which of them come last?** The answer decides what to speed up first.

## The set-up

**This is not the full size.** The largest cluster that we could have rented holds a third of the customer's 24 TB, and beyond
256 machines their network adds delays of its own. We kept the number of nodes and of a master's segments, and scaled the bytes.

| | the customer | this run |
|---|---|---|
| nodes | 400, a machine each | 400: 388 in pairs on machines of three cores, and 12 victims alone. 20 racks. |
| a dead master | 60 GB in 7,500 segments | *large:* 1.9 to 2.6 GB in 7,200 to 10,100 segments of 256 KiB. *Small:* 29 MB in 120. |
| requests a second for each node | 18,750 | 200, a fifth of them writes, through 16 proxies on machines of their own |
| network | 10 Gbit/s | A round trip took 1.85 ms (p99 23), and one stream carried 81 to 140 MB/s. It was tunnelled, at the cost of the machines' cores. |
| disks | 100 MB/s | the same, with syncs of 0.9 ms |

The program was `add62693` with five debug lines that time the phases, without TLS, with `--spin off` and `--rebalance off`. Five more
machines had etcd, and three of those a coordinator. [The drill](separate-machines.md#how-a-drill-measures) checked 40 million
answers, and read all its keys back. A pause was `SIGSTOP`, and a crash `SIGKILL`. The large faults came 22 s apart, so each met
the copies of the one before. The later victims had been heirs themselves, and had up to 151 slots.

Every 20 ms, each machine noted its threads' time on a core and in the run queue, and the bytes on its link. Every 250 ms it
noted the disks' bytes. The clocks were up to 50 ms apart, so each was corrected by its quickest exchange with the coordinator's.
The hosts withheld 3 to 10% of the processor time. [The data file](data/where-the-time-goes.csv) has a row for each fault.

## How long it took

Times are ms from the fault, and each is the median of three faults. A cell says when **half, 90% and the last** had finished.

| phase | who | large, crash | large, pause | small, crash | small, pause | the limit, crash |
|---|---|---|---|---|---|---|
| verdict | the coordinator | 60 | 92 | 27 | 156 | 1 |
| the seal is answered | all backups | 85, 93, 97 | 117, 122, 156 | 44, 50, 60 | 180, 184, 187 | 7 |
| the map arrives | heirs | 120, 122, 124 | 150, 153, 155 | 63, 64, 64 | 199, 200, 200 | 13 |
| the manifest arrives | heirs | 151, 171, 214 | 181, 188, 206 | 67, 69, 69 | 202, 203, 203 | 13 |
| directories are loaded | heirs | 274, 325, 678 | 301, 413, 426 | 83, 94, 94 | 225, 237, 237 | 19 |
| **the backlog is answered** | requests | 398, 749, **1,061** | 339, 433, **460** | 108, 121, **121** | 227, 238, **265** | **24** |
| all is in memory | heirs | 1,481, 2,009, 2,986 | 1,547, 1,895, 1,950 | 303, 304, 304 | 451, 489, 489 | 500 |
| all has three copies | heirs | 22 s, 26 s, 27 s | 23 s, 25 s, 30 s | 1,522, 1,977, 1,977 | 1,718, 2,196, 2,196 | 2 s |

The backlog is the requests for the victim's slots that were due before the last heir answered. Its worst end was 1,311 ms for a
large master, and 310 for a small one. The last crash's copies had not all been made when we stopped, and are counted as far as they had.

**The limit** is for a large master, and a pause adds 50 ms of silence to it. It counts half a round trip for the watcher's word,
two round trips and a sync for each of the two writes to etcd, and one for the seal. The map takes half of one. The directories take
one more, and 4 ms for 16 MB over 41 links. A request then takes two and a half, with its look-up. The replay is one slot of 47 MB
over a link of 100 MB/s, since a slot is never divided. The disks alone would need 56 ms. The copies are three times that slot.

**Single requests,** over the whole run: the median read took 5.5 to 10 ms, depending on the proxy, and the slowest 1% over 28 to 90. An
overwrite took 7.8 to 13, and 47 to 163. The limit is one round trip from the proxy and one to the backups, so 3.7 ms, and 4.6 with a sync.
Other keys' longest wait in the 5 s after a large fault was 0.5 to 1.3 s, against 0.2 to 1.0 s in the 5 s before it.

## What the machines did, up to the 90%

These are means over the six large faults. *Runs* and *queued* are the shares of the time in which a thread had a core, and
waited for one. For the rest it had nothing to do.

| phase | who | serving thread runs, queued | replication thread | link in, out, MB/s | disk, of its 100 MB/s | waiting for |
|---|---|---|---|---|---|---|
| before the fault | any node | 7%, 5% | 7%, 5% | 2, 2 | 1% | |
| verdict to manifest | the coordinator | 49%, 9% | | 13, **44** | | etcd twice, and the seals' answers |
| | other nodes | 8%, 5% | 7%, 5% | 1, 2 | 1% | the coordinator |
| directories | heirs | **35%, 24%** | 21%, 23% | 14, 6 | 5% | a core, and about 370 backups' answers |
| | other nodes | 7%, 5% | 8%, 7% | 2, 3 | 3% | the heirs' questions |
| replay | heirs | 21%, 27% | 15%, 29% | **92**, 10 | 7% | their links, and the cores that those use |
| | other nodes | 7%, 6% | 8%, 7% | 1, 8 | 7% | the heirs' links |
| copies | heirs | 12%, 6% | 8%, 7% | 3, 24 | 1% | nothing that we measured, so probably their own pace |
| | other nodes | 7%, 5% | 7%, 5% | 3, 1 | 1% | the heirs |

## Why the last ones were last

- **They lacked a core.** In each of the six replays, the last heir's serving thread was queued for 45 to 61% of the time, against 31 to 48% for
  the median heir, and its link carried 73 to 101 MB/s against 103 to 140. In five of them it had about as many slots as the median one.
- **Three of the six freezes had a long tail,** in which one heir needed about 0.5 s for its directories, and the median one 0.08 to 0.15. One of those three shared its
  machine with another heir that was already replaying, and had 37 MB/s coming in. The other two ran for 40% of the time and were queued for as long. We did not find what
  made them do more work than the others. We guess that each turn searched all directories for a growing backlog.
- **A pause's verdict took 47 to 213 ms,** since the pulses that came back late had made the whole cluster patient. Even so, the two nodes of one
  machine were wrongly declared dead while the cluster started, and two more between the faults.
- **A large master's crash was noticed after 49 to 69 ms,** and a small one's after 16 to 30. We guess that the kernel frees the memory first.

## What to speed up, in this order

1. **Take the directories out of the freeze.** They and the backlog behind them are 260 to 850 ms of it, and grow with the segments.
   Heirs that are named beforehand can keep them loaded.
2. **Tell only the jurors and the heirs at first.** The coordinator spends 90 to 110 ms between the verdict and the manifests, of which the round trips
   need 12. It sends two maps and a seal to 400 nodes meanwhile.
3. **Make patience a matter of each node.** A few noisy machines cost every pause up to 160 ms.
4. **Use more heirs, never two on one machine, and pace them.** Each got about 150 MB, which filled its link and starved its own keys, while 95% of the
   disks' time and of the other links went unused. With one slot for each heir, the replay could be three times as short.
5. **Let the copies use the idle links.** They ran at a quarter of the link, and left the dead log needed for half a minute.

**Our wrong guess** was that the disks would show. They were never over 7% busy. With the customer's bytes they will be, since the floor is then 1.5 s.
We also expected to load 2 GB into a master in a minute. It took 3.5 to 4, at about 35 heads a second, so with small segments the changes of head bound a master's writes.
