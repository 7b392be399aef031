# Where the freeze goes at the customer's load

**Summary.** We killed and paused masters among 24 on separate machines, at 18,750 requests a second for each node and 87% full. No answer was wrong in 71 million.
After a crash, half of the waiting requests were answered at 150 ms, where this network needs 49. The longest wait was 217 ms, but **with no fault at all it is about 165.**
No machine was busy. They waited for round trips, which the load triples, and for heirs that had no directories, since wills did not fit a nearly full cluster.
They now do, which [took the typical waiting request from 117 ms to 94](#the-table-again), and hardly changed the longest wait.
Meanwhile [1,000 nodes on one machine became slower](#a-thousand-nodes-before-and-after-these-changes), through another change, which is [mended](bugs/members-counted-every-turn.md).

## The questions

We wrote these down before we rented any machine. On one machine, 24 nodes at this load need more cores than it has, and no packet is ever late.

1. **Why does a crash freeze keys three times as long at 18,750 requests a second for each node as in a quiet cluster?** Which phase grows, and do the machines compute or wait meanwhile?
2. **Why does the verdict on a pause take 249 ms,** and which rule would give a quicker one with fewer mistakes? That needs the stalls of separate machines.
3. **What do the changes gain there?**

The least cluster that answers them has 24 nodes, since a smaller one has no copysets, and cannot be 87% full with room for two failures.

## The set-up

**The load for each node is the customer's, but the bytes are not:** a master had 0.73 GB in about 170 segments, and not 60 GB in 7,500. [The run among 400 nodes](where-the-time-goes.md) had that many segments.

- 24 nodes of six cores, in 12 racks, with `--memory 900MB` and default settings. Three machines of two cores had etcd and the coordinators. Ten senders of six cores each had a proxy.
- 28 million keys with values of 50 to 2,200 bytes. Requests came at a fixed rate, each on a connection of its own: 80% reads, and half with a Zipf skew.
- The program was 1ab5973c, built without link-time optimisation, with debug lines for each missed pulse, look-up and refusal.
- Four faults came 9 s apart at 1,000 requests a second for each node, and then eight 16 s apart at the peak. A crash was `SIGKILL`, and a pause `SIGSTOP`, each for 2 s. So most faults met the copies of the one before.
- Every 20 ms each machine noted its threads' time on a core and in the run queue. The clocks were corrected by their quickest exchanges.

The network is tunnelled, at the cost of the machines' own cores. A bare datagram's round trip took 2.1 ms in the quiet cluster, and **6.8 at the peak, where the slowest of each 95 took 57.**
The hosts withheld 0.35 cores of the median node, and over 1.5 of two. Two to five senders could not keep up at any one time, so that all their requests waited about 1.2 s. Each fault's figures leave those out.

## How long it took

Times are ms from the fault, and each is the median of four faults, or of two in the quiet cluster. A cell says when **half, 90% and the last** had finished.

| phase | who | peak, crash | peak, pause | quiet, crash | quiet, pause | the one crash whose heirs were all warm | the limit, crash at the peak |
|---|---|---|---|---|---|---|---|
| verdict | the coordinator | 17 | 67 | 26 | 140 | 13 | 4 |
| five have answered the seal | jurors, heirs | 38 | 83 | 57 | 188 | 20 | 16 |
| the map arrives | heirs | 63, 65, 65 | 101, 106, 106 | 86, 100, 100 | 209, 214, 217 | 32, 33, 33 | 24 |
| the map arrives | proxies | 66, 69, 69 | 106, 110, 110 | 86, 93, 93 | 210, 219, 219 | 37, 40, 40 | 28 |
| the end or manifest is taken | heirs | **104**, 108, 108 | **123**, 150, 151 | 124, 134, 134 | 248, 259, 260 | 37, 41, 41 | 24 |
| any key can be answered | heirs | **138**, 158, 158 | **160**, 209, 209 | 152, 198, 198 | 262, 285, 297 | 48, 51, 51 | 31 |
| **the backlog is answered** | requests | **150, 188, 275** | **199, 275, 405** | 153, 228, 281 | 259, 311, 354 | **77, 104, 164** | **49**, and 99 for the last |
| the longest wait | the median sender | 217 | 326 | 186 | 303 | 143 | 99 |
| the same for other keys, in the same time | the median sender | 164 | 219 | 111 | 88 | 141 | 57 |
| all is in memory | heirs | 1,466, 3,922, 3,922 | 1,221, 1,813, 1,813 | 1,278, 1,956, 1,956 | 1,302, 1,867, 1,944 | 2,050, 3,728, 3,728 | 600 |
| all has three copies | the last heir | 27 to 37 s | 6 to 13 s | 19 and 27 s | 5 and 8 s | 37 s | 2 s |

The backlog is the 800 to 4,500 requests for the victim's slots that were due before half of the heirs answered. The longest wait is of those that were due from 0.6 s before the verdict to 0.2 s after it.
Its control takes about as many of the other keys' requests. A crashed node's slots wait for its return before they are copied. One quiet pause met a slowed pulse, and the other a patient coordinator. One crash's copies had not ended when we stopped.

**The limit** counts 5.5 round trips of 7 ms: half for the watcher's word, one for the seal, half for the map, one for the head's directory, one for the look-up, one to save a write, and half for the reply.
Each of the two writes to etcd takes two round trips of 2.1 ms among idle machines, and a sync. A pause adds 50 ms. The last of thousands meets the slowest round trip once, which adds another 50.
We had counted 12 round trips of 7 ms, which was too many for the typical request and too few for the last. The replay's limit is 1 GB from 23 disks with 70 MB/s to spare.

**Single requests:** the median read took 22 ms and a write 23, which are three round trips. The slowest 1% took over 110 to 135 ms around the faults. In the quiet cluster the medians were 3.8 and 7.5, and the slowest 1% over 50.

## What the machines did, up to the 90%

These are means over the eight faults at the peak, in cores. A thread *runs* on a core, or is *queued* for one. For the rest it has nothing to do.

| phase | who | serving thread runs, queued | replication thread | idle, withheld | disk reads, writes, MB/s | waiting for |
|---|---|---|---|---|---|---|
| before the fault | any node | 0.41, 0.15 | 0.32, 0.22 | 2.5, 0.4 | 2, 31 | |
| verdict to manifest | the coordinator | 0.13, 0.19 | | 0.7, 0.6 of two | | etcd twice, the seals twice, and a timer of 20 ms |
| map to answering | heirs | 0.64, 0.19 | 0.30, 0.27 | 2.3, 0.3 | 5, 24 | the manifest, and then the slowest of 23 backups' directories |
| backlog | heirs | 0.65, 0.19 | 0.31, 0.28 | 2.3, 0.3 | 5, 23 | a look-up of 5 to 25 ms, and their jurors |
| | other nodes | 0.44, 0.17 | 0.32, 0.23 | 2.4, 0.4 | 4, 21 | the heirs' questions |
| | proxies, all threads | 2.3, 0.7 (2.2, 0.7 before) | | 1.5, 0.2 | | the heirs, and new links after a refusal |
| replay | heirs | 0.69, 0.20 | 0.39, 0.29 | 2.1, 0.3 | 18, 22 | their own pause and pace |
| | other nodes | 0.42, 0.16 | 0.38, 0.23 | 2.4, 0.5 | 20, 22 | the heirs' requests |

A node's link carried 16 MB/s in and 20 out before the first fault. We recorded the links only up to the second fault, so we have no mean for the phases.

## Why the peak takes three times as long

An earlier run of release 0.6.0 on such machines gave longest waits of 349 ms at the peak and about 100 in the quiet cluster. This one had quieter hosts at the peak, and noisier ones before, so it gave 217 and 186. The trace shows three causes.

1. **The longest wait mostly measures the network's tail.** At the peak it is the slowest of 1,500 requests for each sender and not of 80, and every round trip takes three times as long.
   Other keys' longest wait was 130 to 260 ms in the same windows. In the one crash with warm heirs, the failed keys' longest wait was the same as theirs.
2. **In eleven faults of twelve, some heirs were cold,** with 6 to 53% of the slots. Such an heir got its manifest 40 ms after the map, and then needed 25 to 45 ms for its directories, where a warm one needs 15 in all.
   - A will had four to eight heirs, so a share was 93 to 185 MB, and a node had 120 MB free. A share that did not fit was only ever moved whole, to a node that had returned empty. At the death it was cut up among strangers.
   - An heir that had been filled to 97% dropped its other wards' directories. Only 71 to 94% of the slots were warm.
   - The coordinator waited 20 ms for those strangers to answer, although it had chosen them itself, and only then sealed the other backups.
   - Slots that are still being copied have no standing heir. That is due to our frequent faults.
3. **A cold heir's requests are refused after 20 ms.** The proxies then open new links, and pause. There were 680 to 4,300 such refusals, against 175 with warm heirs.

The first reads themselves are near their limit: the median request ended 29 ms after warm heirs could answer, which is one look-up and one ordinary read.

**The verdict.** Nodes came back from an absence 161 times in seven minutes, and three machines had 120 of those. Any three comebacks in 5 s made the coordinator wait twice as long for *every* node, even if all three were of one machine.
Replayed on that trace, a real pause waited 95 ms or more a quarter of the time. The earlier run had machines that stalled for up to 335 ms, which fits its 249, but its trace was not kept. Three verdicts were wrong.

**Why the last ones were last.** In five of the eight faults, the last heir's host withheld 0.6 to 2 of its cores. In two others it had 167 and 85 slots, and in one it was cold. Replays of 170 to 270 slots took 2 to 5 s, and those of 40 about 1.2.

**The 258 ms of a master of 19 GiB** is the median of [three pauses](data/heirs-apart.csv) that gave 133, 258 and 427. The last had its verdict only after 157 ms, and other keys' slowest 1% took 60 to 117 ms at those times.
So noise explains much of it, and one of the three was as quick as a small master. We have no trace of that run, and cannot say whether its heirs were warm.

## What we changed

### Wills that fit

A master gets four heirs while it is empty, and a share was halved only beyond twice its due. So one that had grown evenly stopped at four to seven heirs, where release 0.5.0 divided a log among eight.
That, more than the replay's pace, is why the time until all is in memory had doubled. A share is now halved beyond one and a half times its due.
It is also halved, or moved, when it would take over half of its heir's free memory. So a nearly full cluster has more heirs, each of which still has room after a first death.

These are the referee's `unplugged` up to its first fault: 500 MB among 24 nodes, on an otherwise idle virtual machine of 32 cores. Each row ran three times, alternately. Times are ms.
The host withheld processor time in the first round. All rows but the first are one build with switches, without link-time optimisation.

| variant | heirs | all in memory | all probed keys back | other keys' longest wait | verdict |
|---|---|---|---|---|---|
| release 0.5.0 | 8 | 1,207, 726, 736 | 609, 329, 265 | 415, 150, 85 | |
| halving at twice the due, as in 0.6.0 | 7 | 1,633, 1,590, 1,661 | 289, 271, 283 | 73, 68, 54 | |
| **at one and a half times** | 8 | **1,047, 1,041, 1,035** | 342, 224, 244 | 67, 78, 81 | Chosen. |
| and up to 16 heirs for a small log | 16 | 796, 730, 811 | 404, 343, 396 | 124, 82, 168 | No: keys come back later, and hardly anybody waits for the replay. |
| 8 heirs, and the link's rate grows by 50% a period, not 15 | 8 | 1,094, 1,012, 1,024 | 410, 259, 323 | 76, 56, 73 | No gain. |
| 8 heirs, and no limit on the replay's share of the thread | 8 | 1,005, 976, 869 | 321, 216, 220 | 103, 72, 68 | Too little gain. |

**So we won back two thirds, and two paces stand in the way of the rest.** The replay begins 170 ms after the verdict. With a quicker link, the last chunk comes at 700 ms, but the thread's share needs until 920.
Without that share, the link's rate holds the last chunk back until 750 to 920. We had guessed that the link's pace alone was the cause. We did not try lifting both, which would undo [what they are for](paced-replay.md).

**A mistake.** At first every share that lacked room was halved. If one slot holds most of the data, that only passes it from heir to heir, and each loads the directories anew. A share with over a third of the log is now halved only for its weight.

### Cold heirs get the manifest at once

If a slot has gone to a node that the will does not name for it, the coordinator seals the other backups as soon as the map is out, and no longer 20 ms later.
A standing heir that has dropped its directories still waits those 20 ms, since the coordinator does not know that of each ward.

### Patience for the machines that stall

We replayed the run's 161 comebacks through several rules. The last column is the silence that a real pause would have needed, over all nodes and times.

| comebacks that count towards everybody's patience | a node gets twice its absence | wrong verdicts | median, 75%, 90%, ms |
|---|---|---|---|
| all, as in 0.6.0 | after one that was long enough for a verdict | 4 | 50, 95, 131 |
| one for each node | the same | 4 | 50, 64, 107 |
| the same, unless its own patience foresaw it | the same | 4 | 50, 50, 82 |
| the same | after any | 0 | 50, 65, 117 |
| **the same** | **also after its second short one** | **0** | **50, 50, 107** |

We chose the last. The one before failed a test: a single stall of 38 ms made that node's verdict take 89 ms nine seconds later.
**The rules were chosen on this one trace,** which has few long absences. A machine that stalls is now declared dead later, and a first long stall still costs a wrong verdict.

## The table again

Release 0.6.0 and 18f5b8b9 each ran three times on one new set of machines, as release builds. The order was old, old, new, old, new, new, with three runs of an earlier build after the first and the second.
Each run loaded a new cluster, and had three pauses and three crashes at the peak, 14 s apart. Twelve senders of eight cores carried the load, and a fault's figures leave out at most one that fell behind.
**No answer was wrong and none was an error, in 432 million.** After the last run, all 28 million keys read back right. The first version did not run.

18f5b8b9 also has [witnesses at any load](witnesses.md) and more polling, so the columns differ by more than this entry's changes. Times are ms from the fault, as medians of nine faults: **half, 90% and the last.**

| phase | crash, 0.6.0 | crash, now | pause, 0.6.0 | pause, now | the limit: crash, pause |
|---|---|---|---|---|---|
| verdict | 17 | 16 | 50 | 54 | 4, 50 |
| five have answered the seal | 26 | 29 | 63 | 67 | 18, 64 |
| heirs have the map | 41, 45, 48 | 48, 50, 51 | 78, 80, 80 | 85, 88, 92 | 27, 73 |
| proxies have it | 44, 46, 51 | 51, 52, 56 | 81, 83, 86 | 86, 90, 90 | 31, 77 |
| heirs have the end or manifest | 78, 83, 83 | **53, 55, 55** | 91, 112, 116 | 89, 99, 99 | 27, 73 |
| any key can be answered | 99, 104, 114 | **62, 86, 98** | 109, 136, 146 | 107, 117, 128 | 36, 82 |
| **the backlog is answered** | 117, 152, 214 | **94, 152, 193** | 149, 184, 247 | 142, 181, 237 | 57, 103 |
| the median sender's longest wait | 163 | 156 | 214 | 192 | 79, 125 |
| the same in each run | 150, 197, 154 | 137, 185, 135 | 214, 215, 194 | 182, 212, 192 | |
| the same after the worst fault | 229 | 283 | 255 | 248 | |
| other keys' longest wait | 93 | 111 | 108 | 112 | 22 |
| all is in memory | 1,069, 1,430, 1,931 | 1,055, 1,174, 1,424 | 1,027, 1,777, 1,931 | 1,139, 1,227, 1,303 | 600 |

The limit is counted as above, with this network's round trip of 8.5 ms, and 22 for the slowest. A master had about 19 heirs, where it had 12.

| | 0.6.0 | now |
|---|---|---|
| faults that had a cold heir | 18 of 18 | **1 of 18** |
| wrong verdicts, in 5.5 minutes | 0 | 0 |
| a read in each run: median, slowest 1% | 21, 58; 23, 101; 22, 59 | 15, 56; 15, 46; 15, 84 |
| a write | 21, 61; 23, 99; 21, 58 | 19, 60; 19, 55; 20, 92 |
| until all has three copies, of the faults where that ended in time | 6 to 47 s, of 13 | 5 to 57 s, of 14 |
| a node before a fault: cores used, idle | 1.1, 2.8 | **2.9, 1.3** |
| its link in and out, and its disk's writes, MB/s | 27, 32, 35 | 29, 35, 36 |
| the coordinator from the verdict on: its thread runs, queued | 0.11, 0.06 | 0.13, 0.12 |
| an heir during the backlog: its serving thread runs, queued | 0.49, 0.16 | 0.65, 0.26, polling included |
| an heir during the replay: link in, MB/s | 106 | 77 |
| a proxy's cores | 2.1 | **3.4** |

**The heirs are now warm, but the longest wait has gained only 4 to 10%, which is within the runs' spread.** The typical waiting request ends within twice the limit, and the longest wait is about twice its own.

- **What stands in the way is the tail of ordinary requests.** Other keys wait up to 110 ms in the same windows, and the backlog's last tenth takes 40 to 55 ms. With more heirs, the slowest of them is also slower, and the map comes 7 ms later. We did not trace that.
- **These hosts hardly stalled, so the runs say nothing for or against the new patience.** It rests on the replayed trace and on the simulator. One of the nine pauses had its verdict after 106 ms.
- **After four deaths in a minute, the wills crowd onto the few nodes that have room.** The last crash of each run had only four to nine heirs, and their replays took 4.3 to 7.1 s, where the release's took 2.5 to 3.9.
- **Polling gains nothing on such a network.** In one run of the earlier build, 0b2d6984, `--spin off` took a node from 3.05 cores to 1.18, and left the median read at 20 ms.
  That build sent more datagrams to witnesses. Its slowest 1% of reads took 170 to 300 ms, and its longest waits about 250. So in these tunnels, packets cost more than round trips save.

**`thousand-promise` failed with 0b2d6984,** in two runs on a virtual machine whose host withheld much processor time. Its keys were back after up to 2,864 and 2,938 ms, where the release passed with 1,056 and 810. A third run of each could not load its keys.

There was then time for one run of each workload with 18f5b8b9. **So we have not shown that they are no worse.** We kept only these figures, in ms, and not the full lists of failed checks.

| workload | build | verdict | all keys back, for each fault | all in memory | other keys' longest wait |
|---|---|---|---|---|---|
| `thousand-promise` | 0.6.0, while the host withheld 108 s | fails | 989, 3,092 | 3,136, 4,575 | 1,929 |
| | 18f5b8b9 | **fails:** other keys may wait 1,000 | 1,623, 751 | 2,927, 1,662 | 1,419 |
| `unplugged` | 0.6.0 | passes | 199, 157, 141 | 1,278, 689, 255 | 61 |
| | 18f5b8b9 | **fails:** keys must be back in 200 | 186, 203, 148 | 870, 731, 429 | 76 |
| `rack` | 0.6.0 | passes | 303 | 644 | 83 |
| | 18f5b8b9 | passes | 354 | 634 | 114 |

## A thousand nodes, before and after these changes

**`thousand-promise` became worse, although it failed before too.** We compared 1ab5973c, from before this round's work on speed, with 962cf13e. Both were release builds, and ran alternately on an otherwise idle virtual machine of 32 cores.
No answer was wrong. Times are ms. Keys must be back in 2,000, and other keys may wait 1,000. *Withheld* is how long the virtual processors waited for the host's in the whole run, and the share of their time during the traffic.

| seed | build | failed checks | all keys back: kill, cut | other keys' longest wait | median read | requests a second | processor seconds for a million | nodes declared dead, for 2 faults | withheld |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 1ab5973c | could not load its keys | | | | | | 0 | 351 s |
| 1 | 962cf13e | keys back, other keys, rate | 2,574, 1,619 | 4,441 | 551 | 23,789 | 779 | **483** | 220 s, 9.8% |
| 2 | 1ab5973c | other keys | 602, 554 | 1,363 | 1.5 | 29,994 | 750 | 2 | 7 s, 0.7% |
| 2 | 962cf13e | keys back, other keys, rate | 2,507, 1,689 | 2,019 | 267 | 26,115 | 811 | 2 | 55 s, 2.1% |
| 3 | 1ab5973c | other keys | 691, 572 | 1,203 | 1.9 | 29,993 | 757 | 2 | 21 s, 0.8% |
| 3 | 962cf13e | other keys | 642, 1,777 | 1,303 | 26 | 29,872 | 822 | 2 | 1 s, 0.1% |

The first pair met a starved host, and compares nothing. In it, the nodes of 1ab5973c reported a failed disk 304 times. With 962cf13e there were 483 verdicts, and the node that was cut off had 7,780 slots.
The referee counted no false death in any run, so we suppose that those came before the traffic. We did not keep their times.

**The last pair is the best evidence, since the host favoured the new build.** That still took 8% more processor time for a request, as it did in the second pair, and its median read took 14 times as long.
More of its requests were slow before any fault too: 60,000 took over 20 ms, against 38,000. So ordinary work costs more, on a machine that had nothing to spare.

**The suspect is b90c3e59, which keeps room for a lost disk.** Since then `Space::follow_map` counts the members that are up, and `Backup::poll` calls it in every turn. So each turn of each backup walks a tree of 1,000 members.
[A search of the same kind](bugs/thousand-on-one-machine.md) has slowed this workload before, and the test for that counts only the searches for a node's own name. The count is needed only when the map changes.
We found this by reading. [Without it](bugs/members-counted-every-turn.md), the median read is 1 to 2 ms again, and two runs of three pass.

We had first suspected five other commits. None of them was timed alone.

| commit | why it is less likely |
|---|---|
| 1f8a9c8e, patience | No log of the six runs says that a pulse had stopped or come back, so the changed rule never applied. |
| 5184a034, sealing at once | It acts only after a death, and brings the seals forward by 20 ms. |
| ca424fd3, wills | It changes who inherits, and adds nothing to an ordinary request. It may give a master more heirs. |
| e0e98d31, polling | These nodes get `--spin off` and no further threads. Before, they could poll only while cores were idle. |
| 89147944, witnesses | The referee's client asks no witnesses. |
