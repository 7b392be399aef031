# Faults on separate machines

**Summary.** Most of our measurements ran on one computer, where a killed process's writes survive in the page cache and
no packet is ever late. So we also ran clusters of 7 to 159 rented virtual machines, with one node on each, and killed,
paused, partitioned and powered off their masters under load. **No answer was wrong, and no acknowledged write was
lost.** The *freeze* is the time for which a failed master's keys do not answer. The two latest runs had 1 GB for each
master, and 105 faults in all. The table has the median and the worst freeze in seconds, for the slowest kind of key.

| machines | a crash | any other failure of one node | two nodes, worst | a rack, worst | a power cut of all | false deaths |
|---|---|---|---|---|---|---|
| [24 of two cores](#59-faults-on-24-machines) | 0.11, 0.18 | 0.46, 0.77 | 0.57 | 0.67 | 23 | 0 |
| [100 of one core](#46-faults-on-100-machines) | 0.21, 0.81 | 0.53, 1.43 | 0.85 | 1.51 | 20 | 0 |

On one core, the replay of a dead master's log also held up the keys that the new owners already had. The longest such
wait after a fault was about 0.55 s in the median, and 2.2 s at worst.

The other runs are from the first version, in which most keys waited for that replay. From 45
machines on, its freeze was under 1 s in the median, and 1.5 s at worst. With 7 and 10 machines it missed the aim of 2 s,
and with 7 by far. Its limit was CPU, and the largest part of that went to the machines' tunnelled network.

One living node was declared dead, [among 159](#159-machines). **We have not run on 400 machines.** We once rented
that many, but their start used up so much of our budget that we had to give back all but 100 unused.
[400 nodes on 16 machines](#400-nodes-on-16-machines) gave right answers, and froze for
0.2 to 1.4 s. [under-stress.md](under-stress.md#seven-one-core-machines) has later runs on seven machines.

## How a drill measures

[`scatterback-bench drill`](../testing/bench/src/drill/mod.rs) sends requests through the proxies at a fixed rate,
whether or not earlier ones have been answered. Each request has a connection to itself, so none waits behind another.
There are six classes, and each but the first and the last has keys of its own:

| class | share | the request |
|---|---|---|
| recent | 25% | reads a key that one of the sender's last 2,048 overwrites has saved |
| read-only | 25% | reads a key that was loaded first and never written again, chosen with a Zipf skew of 0.99 |
| cold | 15% | reads a key that nobody has touched since it was loaded. No such key is read twice |
| absent | 15% | reads a key that never existed, and a different one each time |
| new | 10% | writes a key for the first time |
| overwrite | 10% | writes an existing key, chosen with the same skew |

The drill records every request that waits for 50 ms or more. For a failed master's slots, it takes the unbroken stretch of
such waits during which the death was declared, or the nearest one within 200 ms, unless an earlier one was longer. (The runs below were measured by [an earlier rule](bugs/drill-wrong-stretch.md).) Requests pile up during that stretch until the slots are served again. A class's
**freeze** runs from the start of the stretch until the *last* request of that class in the pile has been answered
([`freeze.rs`](../testing/bench/src/drill/freeze.rs)). The start of the stretch stands for the moment of the fault,
because a machine that loses its power cannot note the time. For seven kills we compared the two, and the stretch began 4 to
34 ms after the signal. If no request of a class waited 50 ms, that fault has no figure for the class, so the medians
after kills are a little too high.

In the run on 24 machines, the drill at first took the longest stretch until the next fault. After two of the first three kills, that was a later run of
shorter waits, which says nothing about the freeze. The rows still have that figure, as `longest_stretch_ms`.
Its worst value after a kill was 328 ms, and its median 126. A freeze leaves out the waits that come after the pile, so the
drill's table shows that figure too, and the longest single wait. That wait was longer than every class's freeze after four
of the 16 kills, by 20 ms at most, and after no other fault.

## 46 faults on 100 machines

This is one run of 12 minutes at 5e7efd5, made after the one [on 24 machines](#59-faults-on-24-machines) and with the same
settings. [The data file](data/separate-machines-100.csv) has a row for each fault.

- **The machines.** 100 nodes had one core each, in five racks. Five more machines ran etcd, and three of those a
  coordinator. Eight machines each ran a proxy and the drill. A round trip took 1.1 and 1.7 ms to the two nodes that we
  timed, and one TCP stream carried 179 and 78 MB/s. The network was again tunnelled, at the cost of the machines' own cores.
- **The load.** Each master had 1 GB of keys and values. The drill sent 20,000 timed requests a second, and about 3,000 more
  for its checks. The median read took 2.6 to 3.4 ms, depending on the sender, and the median write 7.3 to 8.6 ms.
- **The pace.** Single faults came 11 s apart, and each node was back after 2 to 8 s. In the median, the new owners
  answered 0.11 s after the declaration of a death, had replayed the log after 4 s, and had made their copies after 68 s. So about six recoveries were
  unfinished at any time.

The figures are milliseconds: the median, and then the worst. Of an even number, the median is the worse of the middle two. The
*stretch* is the longest time during which some request for the failed slots had waited 50 ms. The
last two columns are the longest waits for other masters' keys until the next fault.

| fault | times | recent | read-only | cold | absent | new | overwrite | stretch | other reads | other writes |
|---|---|---|---|---|---|---|---|---|---|---|
| a node is killed | 12 | 150, 700 | 201, 767 | 169, 789 | 199, 700 | 156, 781 | 202, 660 | 867, 1233 | 472, 2126 | 522, 2214 |
| its machine loses power | 6 | 487, 529 | 498, 614 | 504, 703 | 491, 547 | 501, 665 | 494, 547 | 852, 1441 | 590, 1189 | 542, 1210 |
| it is paused | 6 | 513, 623 | 526, 678 | 561, 621 | 502, 620 | 519, 728 | 499, 682 | 936, 1115 | 543, 967 | 563, 952 |
| it is cut off | 3 | 476, 827 | 518, 862 | 506, 566 | 506, 843 | 491, 874 | 478, 1092 | 1308, 1499 | 547, 548 | 673, 710 |
| it cannot send | 2 | 831, 831 | 852, 852 | 807, 807 | 852, 852 | 841, 841 | 858, 858 | 1280, 1280 | 948, 948 | 788, 788 |
| it cannot receive | 2 | 1028, 1028 | 1222, 1222 | 1278, 1278 | 1191, 1191 | 1278, 1278 | 1433, 1433 | 1679, 1679 | 642, 642 | 706, 706 |
| its disk falls to 20 operations a second | 3 | none | 58 | none | none | none | none | 0, 58 | 111, 146 | 156, 193 |
| two are killed at once | 2 | 320, 320 | 309, 309 | 313, 313 | 233, 233 | 339, 339 | 302, 302 | 1544, 1544 | 562, 562 | 697, 697 |
| two are cut off at once | 1 | 544 | 551 | 563 | 544 | 534 | 560 | 1532 | 963 | 1162 |
| two lose power, one just after the other | 1 | 750 | 817 | 817 | 798 | 846 | 792 | 901 | 650 | 702 |
| a rack of 20 loses power, with a member of etcd | 1 | 983 | 1509 | 1428 | 1422 | 963 | 1128 | 6728 | 1474 | 1484 |
| the machines of the active coordinator and of etcd's leader are destroyed | 1 | none | none | none | none | none | none | 0 | 109 | 136 |
| a node is then killed | 3 | 158, 732 | 255, 762 | 810, 810 | 282, 763 | 275, 751 | 155, 760 | 1151, 1599 | 480, 516 | 547, 606 |
| a node then loses power | 1 | 590 | 581 | 580 | 581 | 591 | 575 | 627 | 218 | 325 |
| a node is then paused | 1 | 491 | 497 | 510 | 494 | 462 | 461 | 1192 | 887 | 877 |
| all machines then lose power | 1 | 19551 | 19674 | 19953 | 19606 | 19718 | 19732 | 29893 |  |  |

Over all 15 single kills the classes' medians were 150 to 207 ms, and the aim was 300. Over the 21 silent failures of one node they were
491 to 526 ms, and the aim was 700. No freeze after one or two failures reached the limit of 2 s.

**No living node was declared dead** except those that we had paused or cut off. Every one of the 14.3 million timed answers was checked, and
94.3 million keys were read back at the end. A history of 434,537 saved writes, sent straight to the nodes, was
linearizable. So were 95,482 operations through a proxy, which also gave 1.2 million pipelined replies exactly as foreseen.
Nothing needed an operator. We did not replace the two destroyed machines, so the run ended with three of etcd's five members.

These results are worse than the rest:

- **A replay holds up the new owners' other keys.** After a single fault, the longest wait for other keys was about 0.55 s in the median,
  where it had been about 0.1 s on two cores. Of the 2,396 such waits of 300 ms or more, 95% were at a node that had just
  taken over some of the failed slots. We think that the replay and the tunnel leave too little of the one core, since the nodes' logs show the serving
  thread waiting over 100 ms for it. The median node was only 44% busy.
- **Once, other keys waited 2.2 s.** Their node had restarted 45 s before. It was taking over a dead master's slots while
  slots were also moving to it from a living node, and its core was never idle. The host withheld over a quarter of that core's time.
- **The drill sometimes measured the replay in place of the outage.** It allowed 200 ms for the error of clocks, and took the longest
  stretch that had begun by then. After 11 of the 36 single deaths, that was a stretch which began 137 to 199 ms *after* the declaration. This
  gave nine figures that are too high, among them every kill over 300 ms, and two that are too low, by 92 and 35 ms. The table is as the drill printed it. The requests that were
  waiting at the moment of the declaration had all been answered 115 to 255 ms after the first of them was due if the node was killed, and after 413 to 591 ms
  if it was silent, except in the next case.
- **A node that can send but not receive** froze its keys for up to 1.4 s, which is twice the aim. It was declared dead
  about 0.2 s later than other silent nodes, and its lease then had 0.19 s to run, as on 24 machines. We guess that the rest is
  the replay's delay again.
- **After the rack's loss, some request was slow for 6.7 s on end**, although none waited over 1.5 s. The five replays that `status` listed took 10 to 22 s.
- **After the power cut of everything, keys waited for 20 s.** The machines were off for 5 s. The store then took 11 s to elect a leader,
  because its members [wait 5 s for the silent ones](../docs/runbook.md#the-store-has-no-quorum), two never came, and a look for those took 2 s. The new owners answered 0.7 to 2.5 s after that
  (`answering_ms`, with a median of 1.2 s), where it had been 3.6 to 14.7 s before [key directories were synced](after-a-power-cut.md). The replays took 19 to 37 s. These
  figures are of the 59 logs that had their new copies when the run ended, three minutes later. The fullest disk held 6.7 GB.
- **During most of the faults, `status` said that the loss of a rack could not be borne**, because up to 45 of about 16,000 segments had all their backups
  in one rack. We guess that those had lost two of their three copies to faults that came faster than the copying. It named 35 just
  before we cut a rack's power, and nothing was lost, but that rack came back with its disks after 8 s.

## 59 faults on 24 machines

This is one run of 27 minutes at 37dd3f0. [The data file](data/separate-machines-24.csv) has a row for each fault.

- **The machines.** 24 nodes had two cores each, in six racks. Five more machines ran etcd, and three of those a
  coordinator. Three machines each ran a proxy and the drill. A round trip took 1.0 and 1.5 ms to the two nodes that we
  timed, and one TCP stream carried 231 and 76 MB/s. The network was tunnelled, at the cost of the machines' own cores, and
  the host at times withheld about 40% of the processor time of three nodes.
- **The settings.** `scatterback generate` made every host's files from one description, as in
  [../docs/deploying.md](../docs/deploying.md#setting-up), with TLS, a password, `memory = "2GiB"`, `disk-rate = "100MB"` and the
  default `failure-timeout`. Each host's own `install` script put them in place. We did not use `fleet`, and a loop stood in for systemd.
- **The load.** Each master had 1 GB of keys and values, and the dead logs had 1.0 to 1.3 GB. The drill sent 9,000 timed
  requests a second, and about 4,000 more for its checks. The median read took 2.3 ms, and the median write 6.5 ms.
- **The pace.** Single faults came 18 s apart, and each node was back after 2 to 8 s. A recovery took 34 s to make its
  new copies, so most faults met a cluster that was still healing from the last.

The figures are milliseconds: the median, and then the worst. Of an even number, the median is the worse of the middle two. The
last two columns are the longest waits for other masters' keys until the next fault, where 0 means under 50.

| fault | times | recent | read-only | cold | absent | new | overwrite | other reads | other writes |
|---|---|---|---|---|---|---|---|---|---|
| a node is killed | 16 | 99, 167 | 104, 169 | 100, 173 | 96, 172 | 105, 151 | 103, 176 | 63, 186 | 103, 152 |
| its machine loses power | 7 | 444, 476 | 455, 492 | 455, 491 | 447, 481 | 459, 491 | 459, 491 | 71, 500 | 121, 417 |
| it is paused | 8 | 447, 480 | 461, 494 | 456, 497 | 454, 494 | 451, 487 | 458, 494 | 67, 112 | 98, 349 |
| it is cut off | 5 | 437, 457 | 446, 461 | 437, 486 | 428, 484 | 445, 452 | 445, 466 | 90, 94 | 126, 149 |
| it cannot send | 2 | 450, 450 | 477, 477 | 468, 468 | 461, 461 | 489, 489 | 466, 466 | 53, 53 | 108, 108 |
| it cannot receive | 3 | 653, 724 | 698, 757 | 714, 767 | 714, 767 | 698, 729 | 698, 732 | 82, 84 | 98, 117 |
| its disk falls to 20 operations a second | 4 | none | 50 | none | none | none | none | 64, 67 | 74, 137 |
| two are killed at once | 3 | 122, 142 | 160, 161 | 129, 154 | 129, 152 | 122, 154 | 132, 147 | 73, 86 | 96, 116 |
| two are cut off at once | 2 | 558, 558 | 557, 557 | 556, 556 | 557, 557 | 565, 565 | 561, 561 | 130, 130 | 171, 171 |
| two lose power, 1 s apart | 2 | 507, 507 | 515, 515 | 515, 515 | 507, 507 | 511, 511 | 504, 504 | 95, 95 | 118, 118 |
| a node is cut off with the machine of the active coordinator | 1 | 835 | 863 | 863 | 847 | 841 | 852 | 97 | 111 |
| a rack of four is cut off | 1 | 524 | 546 | 546 | 544 | 535 | 535 | 92 | 133 |
| a rack loses power, with the active coordinator and etcd's leader | 1 | 623 | 637 | 637 | 626 | 667 | 646 | 189 | 354 |
| the machines of the active coordinator and of etcd's leader are destroyed | 1 | none | none | none | none | none | none | 0 | 0 |
| a node is then killed | 1 | none | 104 | 100 | none | none | none | 105 | 107 |
| a node then loses power | 1 | 481 | 497 | 491 | 491 | 539 | 509 | 0 | 100 |
| all machines lose power | 1 | 16471 | 23102 | 23102 | 21253 | 19664 | 21237 |  |  |

The aim was 300 ms after a kill and 700 ms after silence in the median, and 2 s at worst for one or two failures. Over
the 25 faults from the power cut to the node that cannot receive, the classes' medians were 447 to 461 ms.

**No living node was declared dead** except those that we had paused or cut off. Every one of the 14.8 million timed answers was checked, and
23.8 million keys were read back at the end. A history of 998,795 saved writes, sent straight to the nodes, was
linearizable. So were 287,073 operations through a proxy, which also gave 3.6 million pipelined replies exactly as foreseen.
Nothing needed an operator, except the two destroyed machines. We gave their replacements the same addresses and
installed them as the manual says. Twelve seconds after the second had started, `status` showed five members again.

These results are worse than the rest:

- **A node that can send but not receive** misses the aim by a little, for cold and absent keys. Its freeze is about 250 ms longer than
  that of a silent node. It is declared dead as soon, but its backups still hear from it and renew its lease, which the new
  owners then have to wait out.
- **After the power cut of everything, keys were slow to answer.** The machines were off for about 6 s. A second later every log's end had
  been proven, but the new owners then took 3.6 to 14.7 s before they could answer for any key, where one death takes 0.06 s. We
  found out why only [later](after-a-power-cut.md). All was in memory after 31 s, and had its new copies after about 140 s. Until then the fullest disk had to hold 6.9 GB.
- **Slots that are moving when a fault comes can wait too.** Once, slots were on their way from the failed node back to one
  that had just restarted, and froze with the rest. A second later, reads of slots that were moving between two
  living nodes waited 500 ms, which was the longest wait for other keys.

## The set-up of the earlier runs

The clusters had etcd, TLS on every port, a password, `--durability disk` and the default `--failure-timeout` of 350 ms.
A power cut on these machines drops all unsynced writes.

Each node had one core, `--memory 1GiB` and `--disk-rate 100MB`. With 7 and 10 nodes, three of the machines also ran a
coordinator and etcd, and the larger runs gave those three machines of their own. At 27005ba each machine was installed
as [../docs/operating.md](../docs/operating.md) then described, with a stand-in for `ssh`. **The machines had no running
systemd**, so a loop ran each unit's command as its user, and restarted it after 2 s. The units themselves were [tried
later](bare-machine.md).

The network was tunnelled, at the cost of the machines' own cores. Its speed varied between runs, and processors varied
by up to a factor of 2 between machines. The disks that we timed wrote 300 to 420 MB/s, and synced in 0.5 to 1 ms.

The load came from the *witness* (`scatterback-bench witness`), on machines of its own. It reports as the freeze the
longest time for which some request for the dead master's slots had waited over 50 ms. That includes reads of absent
keys, which in this version waited until their whole slot was replayed.

In each fault a master was killed, lost its power, was paused, or was cut off in one direction for 3 or 4 s. Twice in
each run two masters failed together: once by one partition, and once by power cuts about a second apart. Then a disk
was slowed, and at last all machines lost their power.

## From 7 to 100 machines

Each column is one run.

| machines | 7 | 45 | 10 | 56 | 100 |
|---|---|---|---|---|---|
| commit | 27005ba | 27005ba | a14fb53 | a14fb53 | a14fb53 |
| round trip, ms | 1.0 to 1.7 | 1.2 to 1.4 | 0.7, 0.9 | 0.8, 1.0 | 1.0 |
| one TCP stream, MB/s | 60 to 71 | 62, 63, 153 | 177, 203 | 144, 188 | 181 |
| requests a second | 6,500 | 13,000 | 6,500 | 11,500 | 19,000 |
| the dead logs, MB | 91 to 423 | 115 to 132 | 166 to 233 | 126 to 156 | 137 to 161 |
| faults that killed a master | 20 | 20 | 20 | 19 | 19 |
| seconds between them | 10 to 16 | 7 | 5 to 14 | 5 to 14 | 5 to 14 |
| **freeze, median** | **2.6 s** | **0.83 s** | **1.74 s** | **0.89 s** | **0.96 s** |
| **freeze, worst** | **5.0 s** | **1.37 s** | **2.60 s** | **1.22 s** | **1.35 s** |
| freezes over 2 s | 13 | 0 | 4 | 0 | 0 |
| longest wait for other keys: read, write, s | 4.6, 0.55 | 0.23, 0.30 | 1.18, 0.49 | 0.25, 0.25 | 0.52, 0.23 |
| longest wait when a disk fell to 20 operations a second | 0.33 s | 0.44 s | 0.35 s | 0.32 s | 0.23 s |
| false deaths | 0 | 0 | 0 | 0 | 0 |
| power cut of all, etcd too: longest wait, with 2 to 7 s switched off | 13 s | 12 s | 13 s | 16 s | 19 s |
| history checked: writes saved | 239,000 | 316,000 | 255,000 | 154,000 | 257,000 |
| keys read back at the end | 0.9 M | 4.7 M | 1.4 M | 5.6 M | 11.2 M |

With 45 machines two witnesses watched, and each fault counts with the worse figure. Even between faults some requests
waited 50 to 100 ms. In most faults other masters' keys waited 0.1 to 0.2 s, which is about the time that a master then
took to replace a silent backup.

**With 7 machines, the faults came faster than the cluster healed.** Making three new copies of the recovered data took
7 to 9 s. A returning node was still filling up at the next fault, so the other nodes' logs grew. Then recovery masters
(those that take over a dead master's slots) began to die before they had made their copies, and their own successors
had to read several logs. The last twelve freezes took 1.7 to 4.8 s, where the first five had taken 1.0 to 2.0 s. Three
kills 14 s apart froze for at most 1.34 s. We [tried to cure this](repeated-faults.md) and did not succeed: on slower
machines the freeze still reached 7.6 s. Twice, reads of keys that the witness took for another master's waited about as
long as the freeze (1.3 and 4.6 s). We think that those slots were moving off the dead node.

The column for 7 is the second of two runs with the same faults. **The first run had no wrong answer either, and its
worst freeze was 5.9 s.** It has no median, because the witness ends an outage only after half a second without a slow
request, and keeps one figure for each master in that outage. So for the second run we also started a short-lived
witness around each fault.

## 159 machines

We made one brief run at 452c9f5, with each fault once. A round trip took 1.0 to 1.6 ms, and one stream carried 136 to
164 MB/s. The load was 11,500 requests a second, and the dead logs had 53 to 61 MB. The freeze was 0.38 s after a kill,
and 0.57 to 0.88 s after the other faults ([data/separate-machines.txt](data/separate-machines.txt)). The 120,615 saved
writes in the history were linearizable, and 7.5 million keys were read back.

**There was one false death**, while the keys were being loaded and before any fault. The node itself was running: its
log shows it giving up on all three of its backups in the same instant, and hearing from them again 0.35 s after the
silence began. So its machine was off the network for just the `failure-timeout`, and the coordinator followed its rule.
We do not know what stopped the tunnel. The node's keys were back within a second.

## 100 machines, on the first version's last code

We made one run at e530daf, with two witnesses. A round trip took 0.9 ms and a stream carried 157 MB/s. The load was
19,000 requests a second, and each node had 60 MB of data. Twenty faults came 6 to 8 s apart, and [the data
file](data/separate-machines.txt) lists each.

**The median freeze was 0.69 s, and the worst 1.50 s.** Other keys waited at most 0.3 s, and there was no false death.
The 295,797 saved writes in the histories were linearizable, and 5.6 million keys were read back. The median core was
under half busy, so the freeze was set by the detection of the failure and by the wait for the dead master's lease. We
have not found out why pauses took longer than power cuts. (We ended a first start of this run by mistake after one
fault, with nothing wrong.)

## 400 nodes on 16 machines

This is no substitute for 400 machines, but it has their map, their coordinator and their connections on a real network.
Each machine had eight cores and 25 nodes, and three of them also had a coordinator and etcd. We made one run at
9c362b3, with the default timeout. A round trip took 1.5 to 2.8 ms, and a stream carried 153 to 285 MB/s. The load was
10,000 requests a second, and the logs had only 11 MB each.

The loss of one machine, with its 25 masters, froze their keys for 0.73 to 0.84 s, or for 1.44 s if it ran the active
coordinator ([all faults](data/separate-machines.txt)). There was no false death. The 238,523 saved writes in the
history were linearizable, and 3.7 million keys were read back. With logs so small, the lease and the detection set the
freeze. The machines were under half busy.

## What limits the freeze

A silent master was declared dead after about 0.37 s. A killed one was declared dead at once, though its lease lasted
0.2 s more. The rest of the freeze was the replay. At 27005ba we read each machine's counters every 50 ms. These are the
recovery masters' means during a replay:

| | 7 machines, 3 kills | 45 machines, 22 deaths |
|---|---|---|
| the replay, s | 1.1 to 1.2 | 0.27 to 1.07 |
| **the core was busy** | **95 to 96%** | **71 to 95%** |
| the host withheld, as a share of all time | 22 to 23% | 12 to 25% |
| the serving thread ran | 18 to 22% | 10 to 20% |
| **that thread was runnable, and waited for the core** | **57 to 62%** | **30 to 62%** |
| received, sent, MB/s | 34 to 40, 34 to 41 | 29 to 91, 10 to 31 |
| the disk was busy | 9% | 4 to 14% |

So the limit is **CPU, and not the disk**. But on these machines the network costs CPU too. In a `perf` profile of the
three kills (13,000 samples), the tunnel's process took 27% and the serving thread 33%, of which 14 points were in the
kernel. The disk threads took 8%, and TLS's ciphers under 2%. Our own largest function, with 5%, was not the replay but
the sweep for expired keys and old tombstones, which [now rests during a replay](repeated-faults.md). With 45 machines
the slowest replays had the least busy recovery masters, so those also waited for something else, which we did not find.

At a14fb53 a log of this size was divided among four recovery masters, and we guessed that more would help. Since
088febe it was divided among eight. The median freeze with 45 machines was then about what it had been with 56, on a
network half as fast. That fits the guess, but does not prove it.

## Throughput

We ran clusters of 8 to 64 nodes at 452c9f5, once each, on the same machines. A round trip took 1.3 to 2.4 ms, and a
stream carried 141 to 164 MB/s. For every eight nodes, a machine of eight cores sent `bench traffic --mix game --keys
50000` for 10 s at each rate ([all rates](data/separate-machines.txt)).

**Eight times the machines answered at most 5.2 times the requests**: 1,188,000 a second against 229,000, both in
overload. No request failed, no answer was wrong, and nobody was declared dead.

The nodes' cores were 84% busy at the lowest rate, and 91 to 97% busy from 10,000 requests a second for each node, with
a fifth to a quarter withheld by the host. So the limit is again CPU, and it is spent for each packet rather than for
each request. We think that throughput grows less than in proportion because each sender talks to every node, so that in
a larger cluster fewer requests share a packet. Skew adds to that. With 64 nodes the hottest had 2.3 times the mean
load, and the balancer was still moving slots.

Two earlier tries told us little. In one, three senders offered the same 900,000 requests a second to 10, 56 and 100
nodes, and were themselves the limit. In the other we gave the machines back before we had saved the reports.

## Two machines first

At first we could have only two machines, of 8 cores each, with a round trip of 2.1 ms and 176 MB/s. One had eight nodes
on one disk (`--disk-rate 35MB`), the coordinators and the load. The other had the one or two nodes that we broke. The
median freeze was 0.9 to 1.0 s for one node and 1.4 s for two ([the runs](data/separate-machines.txt)). Two more double
faults found the nodes still empty, and are left out. No answer was wrong.

## What went wrong

**A healed partition cost a second outage.** After each of four one-way partitions of 4 s, the node came back, slots
moved to it, and requests for them waited 1.7 to 2.2 s. The servers drop a connection that has stopped delivering
([peer-connections.md](peer-connections.md)), but our client kept its own, and waited for TCP's next retransmission. It
now closes its connections to a node that has left the map (123fd61). Waits of about 1.1 s were still seen three times
at a14fb53. Their likely cause was [an attempt to connect that began during the
partition](rust-client.md#the-wait-after-a-healed-partition) (76201c9).

At 27005ba we made eight more such partitions on 7 machines, with only 100 MB of data, so that a long freeze could not
hide such a wait. The freezes took 0.7 to 1.06 s, no single request waited over 0.93 s, and **no wait of 1.1 s was
seen**.

**The first witness mismeasured.** It timed a freeze from a master's first slow request in an outage to its last, and so
counted 6 s of unrelated slow writes into one freeze of "7.3 s". It now takes the longest unbroken stretch (14a8e2e). It
can still name a living master as frozen, and after a restart that gives masters their old slots it names few or none.

**Full disks stopped a cluster** ([since fixed](full-disks.md)). Nine nodes shared a disk of 7.8 GB, and used 3.5 GB of
it (a14fb53). Twice we cut the power of all, and every key was back after 9 s, 2 s of them spent switched off. The third
cut came while the new copies from the second were being made. The keys were back after 10.6 s. But a dead master's log
is kept until its successor has three copies of the data, so the disk now held three generations of logs, and eleven
seconds later it was full. No master could open a new segment, so none could get a lease from its backups, and reads
stopped too. The witness gave up after a minute, so this run's history was never checked.

Nothing freed space in that state. It lasted five minutes, until we moved three nodes' folders to another disk. Within
8 s every slot was served, and within 24 s the old logs were gone. The manual's rule for sizing disks, twice the space
in use, had allowed for one restart and not for two in a row. It now says so.
