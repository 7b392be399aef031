# Separate machines in three zones

**Summary.** We measured 309 faults under load on clusters of 24, 96 and 201 rented machines, and on 1,005 nodes that shared the 201. No answer was wrong, and every read-back found every saved write. One run could not be read back, because its disks filled and it timed out.
**The aims for the freeze were missed, and by more the larger the cluster.** A silent master's keys were back after 124 ms among 24 machines, 183 ms among 96, 270 ms among 201, and 508 ms among 1,005 nodes, where the aim is 100. The runs found five flaws that loopback had hidden. The two largest clusters ran before the fix that matters most to them.

## The questions

We wrote these down before we rented any machine. [The earlier runs](separate-machines.md) predate the pulse, the jury, confirmed reads and woken masters, and had one zone.

1. **How often is the pulse wrong on a real network, and what does a safe read cost there?** On loopback no datagram is late unless its thread is, and all processes share one host's pauses, so [the counts behind the limit of 50 ms](pulse.md) miss the case of one guest that is paused alone. A confirmed read costs a round trip to the backups, which takes 40 µs on loopback and 1 ms between zones.
2. **Do the freezes hold when every disk, link and power cut is separate?** On one machine the median silent freeze is 73 ms, but racks and zones miss their aims, and [the backlog on shared cores](where-requests-wait.md) gets the blame. Separate machines show whether that is so. A killed process there also keeps its unsynced writes. We start with 24 nodes, which is the least that uses copysets with equal zones and racks, and grow only as far as the trend leaves in doubt.
3. **Does anything break at 1,000 nodes that one crowded machine hides?** There a failure freezes keys for 11 s, with 31 nodes on each core and no pulse. That says nothing about the design. Several nodes on each of many machines can.
4. **Does pacing a replay end the waits that followed each fault among 201 machines?** We added this question after those runs. The flood needs more disks than one link can keep up with, and 24 machines hardly showed it. With 96, a log of 80 segments still has a disk for each.

## The set-up

Each node had a virtual machine of four cores, a disk of 8 GiB, TLS, `memory = "2GiB"` and otherwise default settings, from `scatterback generate`. A loop stood in for systemd. Five more machines had etcd, and three of those a coordinator. There were six racks, or twelve among 201 machines.

A round trip took 2 ms between any two machines, so we added no delay between zones. The network was tunnelled at the cost of the machines' own cores, and the machines' speed varied from one cluster to the next. Only runs G and H, and C and D, are comparable with each other.
**We could not offer the customer's 18,750 requests a second for each node.** At 9,000, the median read took 7 to 29 ms, and at 17,000 it took half a second, although no node was declared dead.

[The drill](separate-machines.md#how-a-drill-measures) timed requests through 3 to 16 proxies, and `traffic` added load through the Rust client. We lowered the drill's threshold of a slow request from 50 ms to 20, or 30 in run B and 50 in run D. Noise then often prolongs a stretch, so some freezes are too long.
A pause stopped all of a machine's processes for 2 s, and a killed node was back after 2 s. [The data file](data/three-zones.csv) has a row for each fault.

| run | commit | nodes | MB each | requests a second | seconds between faults |
|---|---|---|---|---|---|
| A | 6d0e8037 | 24 | 600 | 66,000 | 6 |
| B | 6d0e8037 | 24 | 300 | 66,000 | 9 |
| C | 72277506, just before it landed | 24 | 600 | 66,000 | 6 |
| D | the same | 24 | 650 | 218,000 | 6 |
| E | the same | 201 | 400 | up to 275,000 | 2 |
| F | the same | 1,005, five on each machine, with one thread each | 12 | 55,000 | 4 |
| G | the same | 96 | 350 | 80,000 | 2 |
| H | with [paced replays](#a-replay-floods-its-masters-link) | 96 | 350 | 80,000 | 2 |

## The freezes

Each figure is the median and the worst, in ms, of the slowest class of key. Of two figures the median is the worse. The last column is the longest wait of other keys after a pause.

| run | a crash | a pause | a rack | a zone | a power cut of all | other keys |
|---|---|---|---|---|---|---|
| the aim | 50 | 100 | 300 | 500 | | 25 more than usual |
| A | 154, 227 | 170, 453 | 836, **14,274** | **34,447** | | 117, 684 |
| B | | | 377 | 716 and 1,258 | 10,656 | |
| C | 83, 131 | 124, 195 | 206, 234 | 443 and 461 | | 102, 226 |
| D | 83, 90 | 119, 181 | 235 | | | 95, 109 |
| E | 152, 836 | 270, 693 | 354, 407 | 799 and 1,375 | 12,084 | 243, 706 |
| F | 143, 226 | 508, 763 | 1,219 | 2,528 | | 373, 1,069 |
| G | 143, 543 | 283, 879 | | | | 292, 500 |
| H | 118, 560 | 183, 521 | 1,054 and **3,369** | 541 and 654 | | 186, 699 |

- Over E's 100 faults of one or two machines, the median was 248 ms, the p99 693 and the worst 836.
- In B, a machine that was cut off froze its keys for 303 (308) ms, one that could not send for 136, one that could not receive for 174, and one that lost its power for 194 (243). A cut took about 100 ms to reach all machines, which is included. A disk of 20 operations a second cost 52 ms, and a loss of 3% of the packets 197 ms and a death.
- In a power cut of all, the machines were off for about 6 s, and no request waited over 9.1 s. Unsynced writes were dropped, but the machines kept their boot ids, so nobody had to vouch for the disks.
- In A we killed each node's exit helper with it by mistake, as the OOM killer would. The kernel then freed the memory first, and the pulse was quicker than the watcher.
- In H, one of the 16 senders had nine tenths of the waits over 450 ms during the two racks' faults, which began before them. We think that its machine was starved. The others also had some such waits, and we did not find out why.
- In F a pause stopped five nodes, and a zone 335. Proving an end took 55 to 100 ms there, against 25 among 201 machines and 15 among 24, since every node is sent every seal.

Among 24 machines, a silent failure's verdict took 50 to 55 ms, the end 15 more, and the directories 25 more. The rest was the backlog.

## The pulse, and safe reads

| | wrong verdicts | in |
|---|---|---|
| 24 machines: A, B, C and D | 5, 4, 1 and 0 | 8, 5, 7 and 1 minutes |
| 96 machines: G and H | 1 and 2 | 1 and 2 minutes of faults |
| 201 machines | 6 while loading, and 2 | 4 and 5 minutes |
| 1,005 nodes | three machines while loading, and six nodes | 1 and 3 minutes |

The one at an idle cluster followed an absence of 61 ms. Several hit nodes that had just returned and were being filled. Those in B cost their keys 130 to 240 ms.

The cluster's patience kept the count low, at the price of the freeze. Verdicts took about 110 ms in E, and 200 to 360 in F. We guessed that three comebacks are too few to make a thousand nodes patient, and ran the logged absences through other thresholds:

| comebacks needed | E: median wait, wrong verdicts a minute | F: the same |
|---|---|---|
| 3, as now | 132 ms, 2 | 233 ms, 4 |
| 8 in E, 10 in F | 88 ms, 10 | 122 ms, 30 |
| 16 in E, 20 in F | 50 ms, 42 | 50 ms, 64 |

A wrong verdict every second is too high a price, so we kept the rule and looked for the cause of the absences.

On an idle cluster, `PING` took 2.0 ms in the median, a `GET` through the proxy 2.2, a stock client's direct `GET` 4.7, and a `SET` 6.3 either way. The p99s were 7, 10, 11 and 17 to 19 ms. So a safe read costs a stock client one more round trip, and the proxy nothing.

## What the runs found

### A replay floods its master's link

In E, about 350 ms after each fault, the heirs' own keys waited 200 ms, masters left them as late backups, and their pulses were missed. That is when the first segments had been read. Each heir had asked some 85 disks for its whole share of 50 MB at once, and its window allowed 128 MB.

| option | verdict |
|---|---|
| A small window. | A read takes 80 ms, so 2 MB would allow only 25 MB/s. Not built. |
| A setting for the link's rate. | No default is right. Not built. |
| **Pace the requests.** Start at 80 MB/s, grow while round trips stay short, and halve when they do not. | Built. |

We chose the constants with a model of one link, in which a gigabyte comes in chunks 80 ms after it is asked for. Each cell has the seconds taken and the longest queue in ms.

| growth in 50 ms, and reaction | 150 MB/s | 1.2 GB/s | 3 GB/s |
|---|---|---|---|
| 19%; a period without a prompt answer takes off 30% | 7.4, 175 | 1.7, 100 | 1.2, 5 |
| 19%; three late answers halve it | 7.7, 91 | 2.0, 87 | 1.2, 5 |
| **15%; the same** | 7.7, 75 | 2.2, 73 | 1.4, 0 |
| 10%; the same | 8.2, 49 | 2.1, 46 | 1.8, 0 |

So a long replay on a full link still queues for up to 75 ms at times, and on a fast link it loses up to a second. In the simulator, with a link of 150 MB/s, a write at the heir now waits 22 ms. Without pacing, that heir never took the write.

G and H ran one after the other on the same machines, with the same 22 faults, once each. H's build also had new commands, which the drill does not use.

| | G | H |
|---|---|---|
| pulses that were missed and came back | 34 | 8 |
| heads left | 344 | 219 |
| silence until a verdict, median ms | 69 | 51 |
| freeze after a pause, median ms | 283 | 183 |
| other keys' longest wait after a crash, median and worst ms | 193, 395 | 200, 970 |
| all replayed, median ms | 555 | 602 |

That is a gain, and no cure. H's build timed the backups' acknowledgements (28829dae). A review showed that those include a sync, so slow disks would have kept the rate at its least. The master now asks for confirmations, which use no disk (7fa99cf7). Only the simulator has run that form. Moves between living masters are not paced.

Our first try at G and H was useless, since its faults began before the loading had ended.

### An end was copied one chunk at a time

When a zone fails, most dead logs lose a backup of their last head, and that head is copied before any key answers. Each chunk of 250 kB cost a round trip and a sync, so B's ends took up to 1,001 ms, against 15 to 25 without a copy.
The steps now double up to 2 MB (72277506). In the simulator, with trips of 5 ms, 7 MB take 7 fetches and 58 to 128 ms, where they took 30 and 216 ms. Serving an end that has only two copies would be quicker still, but a reply could then show a write that is not saved.

### Dead logs filled the disks

In A, only 10 of the first 44 recoveries had made their copies after 270 s, and some took 200 s. A dead log stays whole until its last heir has finished. The disks then held 3.5 GB of dead logs each, and counted as nearly full. After two zones had failed, all writes were refused for about two minutes. A proxy gave `-INDOUBT`, and the drills timed out. The cluster healed by itself.

We think that copies rested too long because they slowed the heads' syncs, and have not shown that. C had the same faults on faster machines, and its disks stayed under 30%. **So that is still open.** We fixed three smaller things that A showed, none of which C needed:

- When a head's disk turned nearly full, writes were held, but the head was kept for its usual rest. They waited 300 to 700 ms. In the simulator they waited 140 ms, and now under 25 (8839fdb9).
- Copies were put off in case their node returned, even while the disks were full (8839fdb9).
- The trash named files by their inodes, so the second name of a linked replica was never deleted.
