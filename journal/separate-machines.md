# Separate machines

Everything else in this journal ran on one computer, where a killed process's writes survive in the page cache and
no packet is ever late. These runs used rented virtual machines, with etcd, TLS on every port, a password,
`--durability disk` and the default `--failure-timeout` of 350 ms. A power cut there drops all unsynced writes.

- **With one node on each of 7, 10, 45, 56, 100 and 159 machines, no answer was wrong and no saved write was lost.** One living
  node was declared dead, [among 159](#159-machines).
- From 45 machines on, the freeze was under 1 s in the median, and 1.5 s at worst. **At 7 and 10 it missed the 2 s**, by far at 7.
- The floor is CPU, and the largest part of that goes to the tunnelled network.
- **400 machines have not been tried.** We could not get them, and 159 servers were the most. [400 nodes on 16 machines](#400-nodes-on-16-machines)
  gave right answers, and froze for 0.2 to 1.4 s.

## The set-up
A node had one core, `--memory 1GiB` and `--disk-rate 100MB`. At 7 and 10, three of the machines also ran a coordinator and
etcd; the larger runs gave those three machines of their own. At 27005ba each machine was installed by step 5 of
[operations.md](../docs/operations.md), with a stand-in for `ssh`. **The machines had no running systemd**, so a loop ran each
unit's command as its user, and restarted it after 2 s. The units themselves were [tried later](bare-machine.md).

The network was tunnelled, at the cost of the machines' own cores. Speeds vary between runs, and processors by up to a
factor of 2 between machines. The disks that we timed wrote 300 to 420 MB/s, and synced in 0.5 to 1 ms.

The load was `bench witness`, from machines of its own. A *freeze* is the longest time for which some request for the dead
master's slots had waited over 50 ms. It includes reads of absent keys, which wait for a whole slot.

A master was killed, lost its power, was paused, or was cut off in one direction for 3 or 4 s. Twice in each run two failed
together: by one cut, and by power cuts about a second apart. Then a disk was slowed, and at last all lost their power.

## Faults
One run each, but see below for 7.

| machines | 7 | 45 | 10 | 56 | 100 |
|---|---|---|---|---|---|
| commit | 27005ba | 27005ba | a14fb53 | a14fb53 | a14fb53 |
| round trip, ms | 1.0 to 1.7 | 1.2 to 1.4 | 0.7, 0.9 | 0.8, 1.0 | 1.0 |
| one stream, MB/s | 60 to 71 | 62, 63, 153 | 177, 203 | 144, 188 | 181 |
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

At 45 two witnesses watched, and each fault counts with the worse figure. Even between faults some requests waited
50 to 100 ms. In most faults other keys waited 0.1 to 0.2 s, about the time it takes to leave a silent backup.

**At 7, the faults came faster than the cluster healed.** Making three new copies took 7 to 9 s. A returning node was still
filling up at the next fault, so the others' logs grew. Then heirs began to die before they had made their copies, and their
own heirs had to read several logs: the last twelve freezes took 1.7 to 4.8 s, where the first five had taken 1.0 to 2.0 s.
Three kills 14 s apart froze for at most 1.34 s. We have [tried to cure this](repeated-faults.md), and have not: on slower machines it still reached 7.6 s. Twice, reads of keys that the witness took for
another master's waited about as long as the freeze (1.3 and 4.6 s). We think that those slots were moving off the dead node.

That column is the second of two runs with the same faults. **The first was as right, and its worst freeze was 5.9 s.** It has
no median, because the witness ends an outage only after half a second without a slow request, and keeps one figure
for each master in it. So for the second we also started a short witness around each fault.

## 159 machines
One brief run at 452c9f5, with each fault once. A round trip took 1.0 to 1.6 ms, and one stream carried 136 to 164 MB/s. The load
was 11,500 requests a second, and the dead logs had 53 to 61 MB. The 120,615 saved writes in the history were linearizable, and
7.5 million keys were read back.

| fault | freeze, s |
|---|---|
| a master is killed | 0.38 |
| its machine loses power | 0.57 |
| it is paused | 0.61 |
| it is cut off one way | 0.67 |
| two are cut off together | 0.78, 0.88 |
| a slow disk | none; waits of up to 0.39 |
| all lose power, for about 4 s | 11.8 |

**There was one false death**, while the keys were being loaded and before any fault. The node itself was running: its log shows it
giving up on all three of its backups in the same instant, and hearing again 0.35 s after the silence began. So its machine was off the
network for just the `failure-timeout`, and the verdict was by the book. We do not know what stopped the tunnel. Its keys were back within a second.

## 100 machines, on the last code
One run at e530daf, with two witnesses: 0.9 ms a round trip, 157 MB/s a stream, 19,000 requests a second, and 60 MB of data a node. Twenty faults
came 6 to 8 s apart, and each counts with the worse witness's figure.

| fault | freeze, s |
|---|---|
| a master is killed | 0.42, 0.36, 0.27, 0.33, 0.31 |
| its machine loses power | 0.74, 0.61, 0.63, 0.61, 0.64 |
| it is paused | 1.50, 0.89, 1.17, 1.25, 0.96 |
| it is cut off one way | 0.62, 1.33, 0.74 |
| two are cut off together | 0.95, 0.78 |
| a slow disk | none; waits of up to 0.42 |
| all lose power, for about 5 s | 11.9 |

**The median was 0.69 s, and the worst 1.50 s.** Other keys waited at most 0.3 s, and there was no false death. The 295,797 saved writes in
the histories were linearizable, and 5.6 million keys were read back. Detection and the lease set the floor here; the median core was under half busy. We have
not found out why pauses took longer than power cuts. (A first start of this run was ended by mistake after one fault, with nothing wrong.)

## 400 nodes on 16 machines
This is no substitute for 400 machines, but it has their map, coordinator and connections on a real network. Each machine had eight
cores and 25 nodes, and three of them also a coordinator and etcd. One run at 9c362b3, with the default timeout: 1.5 to 2.8 ms a round trip,
153 to 285 MB/s a stream, 10,000 requests a second, and logs of only 11 MB.

| fault | masters lost | freeze, s | longest wait for other keys, s |
|---|---|---|---|
| a master is killed, twice | 1 | 0.22, 0.26 | under 0.05 |
| a machine loses power | 25 | 0.73 | 0.34 |
| it is paused | 25 | 0.84 | 0.27 |
| it is cut off one way | 25 | 0.82 | 0.32 |
| its disk falls to 20 operations a second | 0 | none | 0.83 |
| two are cut off together | 50 | 1.38 | 1.01 |
| the active coordinator's machine loses power | 25 | 1.44 | 0.47 |
| all lose power, for about 4 s | 400 | 17.7 | |

There was no false death. The 238,523 saved writes in the history were linearizable, and 3.7 million keys were read back. With logs so small,
the lease and the detection set the floor. The machines were under half busy.

## What sets the floor
A silent master is declared dead after about 0.37 s, and a killed one at once, though its lease lasts 0.2 s more. The rest is
replay. At 27005ba we read each machine's counters every 50 ms. These are the heirs' means during a replay:

| | 7 machines, 3 kills | 45 machines, 22 deaths |
|---|---|---|
| the replay, s | 1.1 to 1.2 | 0.27 to 1.07 |
| **the core was busy** | **95 to 96%** | **71 to 95%** |
| of all time, withheld by the host | 22 to 23% | 12 to 25% |
| the serving thread ran | 18 to 22% | 10 to 20% |
| **it was ready, and waited for the core** | **57 to 62%** | **30 to 62%** |
| received, sent, MB/s | 34 to 40, 34 to 41 | 29 to 91, 10 to 31 |
| the disk was busy | 9% | 4 to 14% |

So it is **CPU, and not the disk**. But CPU and network are not apart here. In a `perf` profile of those three kills (13,000 samples),
the tunnel's process took 27% and the serving thread 33%, of which 14 were in the kernel. The disk threads took 8%. TLS's ciphers took under 2%.
Our own largest function was not replay but the sweep, with 5%: holding that back during a replay is worth a try.
At 45 the slowest replays had the least busy heirs, so those also waited for something else, which we did not find.

At a14fb53 a log of this size had four heirs, and we guessed that more would help. It now has eight (088febe). The median freeze at 45 is about
what it was at 56, on a network half as fast: that fits the guess, and does not prove it.

## Throughput
Clusters of 8 to 64 nodes at 452c9f5, one run each, on the same machines: 1.3 to 2.4 ms a round trip, 141 to 164 MB/s a stream.
For every eight nodes, a machine of eight cores sent `bench traffic --mix game --keys 50000` for 10 s at each rate.

| offered, for each node | 8 nodes | 16 | 32 | 64 |
|---|---|---|---|---|
| 2,500 a second: answered, in all | 20,000 | 40,000 | 80,000 | 160,000 |
| median read, write, ms | 3, 22 | 4, 28 | 5, 38 | 9, 50 |
| 5,000: answered | 40,000 | 80,000 | 160,000 | 319,000 |
| median read, write, ms | 7, 40 | 10, 61 | 15, 71 | 24, 89 |
| 10,000: answered | 80,000 | 160,000 | 320,000 | 626,000 |
| median read, write, ms | 10, 63 | 18, 81 | 31, 116 | 58, 200 |
| the worst sender's p99 of reads, ms | 110 | 457 | 668 | 4,941 |
| 20,000: answered | 157,000 | 300,000 | 574,000 | 1,039,000 |
| 30,000: answered | 229,000 | 370,000 | 683,000 | 1,188,000 |

**Eight times the machines answered 5.2 times the requests**, at most. The last two rows are overload, with waits of seconds and
late senders. No request failed, no answer was wrong, and nobody was declared dead.

The nodes' cores were 84% busy at the lowest rate and 91 to 97% from 10,000 up, with a fifth to a quarter withheld by the host.
So again the floor is CPU, and it is spent by the packet rather than by the request. Our reading of why it grows less than
in proportion: each sender talks to every node, so in a larger cluster fewer requests share a packet. Skew adds to it. At 64 the
hottest node had 2.3 times the mean, and the balancer was still moving slots.

Two earlier tries told us little. In one, three senders offered the same 900,000 a second to 10, 56 and 100 nodes, and were
themselves the limit. In the other we gave the machines back before we had saved the reports.

## Two machines first
At first we could have only two, of 8 cores each (2.1 ms, 176 MB/s). One had eight nodes on one disk
(`--disk-rate 35MB`), the coordinators and the load. The other had the one or two nodes that we broke.

| run | commit | faults | the dead logs | freeze, median | worst | false deaths |
|---|---|---|---|---|---|---|
| one node | e07f032 | 12 | 54 to 119 MB | 1.0 s | 1.1 s, and one mismeasured | 0 |
| one node | 93f460b with 123fd61 | 12 | 58 to 122 MB | 0.9 s | 1.0 s | 0 |
| two at once | the same | 6 | 31 to 109 MB each | 1.4 s | 1.6 s | 0 |

Two more double faults found the nodes still empty, and are left out. No answer was wrong.

## What went wrong
**A healed cut cost a second outage.** After each of four one-way cuts of 4 s, the node came back, slots moved to it,
and requests for them waited 1.7 to 2.2 s. The servers drop a connection that has gone dumb
([peer-connections.md](peer-connections.md)), but our client kept its own, and waited for TCP's next retransmission.
It now leaves the connections of a node that has left the map (123fd61). Waits of about 1.1 s were still seen three times at
a14fb53. The likely cause was [an attempt to connect that began during the cut](reading-the-rest.md#the-wait-after-a-healed-cut) (76201c9).

At 27005ba we made eight more such cuts on 7 machines, with only 100 MB, so that a long freeze could not hide such a wait.
The freezes took 0.7 to 1.06 s, no single request waited over 0.93 s, and **no wait of 1.1 s was seen**.

**The first witness mismeasured.** It took a master's first and last slow request in an outage, and so counted 6 s
of unrelated slow writes into one freeze of "7.3 s". It now takes the longest unbroken stretch (14a8e2e). It can still
name a living master as frozen, and after a restart that gives masters their old slots it names few or none.

**Full disks stopped a cluster** ([since fixed](full-disks.md)). Nine nodes shared a disk of 7.8 GB, and used 3.5 GB of it (a14fb53). Twice
we cut the power of all, and every key was back after 9 s, 2 s of them spent switched off. The third cut came while the
second's new copies were being made. The keys were back after 10.6 s, but there were now three generations of logs on
the disk, since a source is kept until its heir has three copies. Eleven seconds later it was full. No master could open a
head, so none had a lease, and reads stopped too. The witness gave up after a minute, so this run's history was never checked.

Nothing frees space in that state, and it lasted five minutes, until we moved three nodes' folders to another disk. Within
8 s every slot was served, and within 24 s the old logs were gone. The sizing rule, twice the space in use, had allowed for one
restart and not for two in a row. It now says so.
