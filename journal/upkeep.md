# Beats, patient questions, and a thousand nodes

**Summary.** An idle master sends beats in place of renewals, questions are repeated patiently and answered without a turn, and nodes in a crowd no longer feed an overload by leaving heads.
With 1,000 nodes on 32 cores, keys are back within 0.5 s in the best runs. **But only two runs of sixteen, on five builds, kept the promise**, and a stock client's read still takes 2.6 times as long as Valkey's.

[Later work](crowded-machine.md) found the causes of most of both.

All timings are from a virtual machine of 32 EPYC cores that ran nothing else, unless they say otherwise. Its speed differs from one hour to the next, so single runs show only large effects.

## The problem

Since 0.5.0 every read is confirmed by three jurors, and the lease's renewals went on beside that: 120 messages a second at each idle node. Among 1,000 nodes, with 30,000 requests a second, keys were back after 3.0, 5.7 and 7.0 s, where we promise 2.
Waits for a core outlasted the timeouts. Questions were then repeated, also by TCP, and masters left sound heads, which made the waits longer.

## Beats

No reply rests on the lease, but renewals also showed a stuck master, a silent backup and the jurors' clocks. So a master that waits for nothing now *rests*. It keeps its *standing* until some request has gone unanswered, and the lease runs out. Only published messages need a real lease. They get one on demand, and keep it for 1.6 s.

| option | messages a second, with the answers | a stuck master is declared dead after, ms | |
|---|---|---|---|
| renewals to all, every 50 ms | 120 | 300 to 375 | Still used while anything is awaited, and below level 10. |
| one renewal every 100 ms, to each backup in turn (222c867b) | 20 | **250** to 375 | A test caught the 271 ms. The time of the fault within the interval is unknown, so a longer interval must make verdicts earlier or later. |
| a beat every 50 ms, in turn, and every eighth answered (1fba8be9) | 22.5 | 300 to 375 | An idle master needed 1.2 s to notice a silent backup, and three scenes allow 1 s. |
| **the same, every fifth answered** | 24 | 300 to 375 | Chosen. Nodes with `yield-cpu` beat every 100 ms, and die up to 50 ms later. |
| beats to one juror only | 24 | | Not built. That juror may fail with its master. In turn, the other two report 50 and 100 ms later. |

Beats use the connection, since datagrams may be blocked. Pings, inventories and reports add 3.4 a second. **The pulse is not counted in any of this, and sends about 500.**
Nothing of the lease could be deleted: level 8 needs it, and so do the messages.

## The clock's rounds

They are 27 messages a second. We first doubled the time between rounds whenever a round found little error (222c867b), and then only if it found every seat close (1fba8be9).
**Both were wrong.** Each round corrects the drift, so it looks calm although the crystals differ. With crystals of ±50 millionths, five nodes were then 526 µs apart, where the dates of writes need under 300.
Rounds now slow down, to one in 13 s, only on loopback, where there is one crystal. So an idle node sends 29 messages a second there, and **55 in a real cluster**. To do better, answers would have to carry the raw clocks, so that a node could measure the drift itself.

## Questions

- A repeat waits twice the recent trip of the second slowest juror, and not of the quickest. TCP joins in from the second repeat on.
- A juror may owe four answers, and a late one only one. One for all would make a read wait for the last round too, which is a whole trip between zones.
- The driver answers a question without a turn, and only the deciding answer costs the master one.
- A juror that loses over 1% of its datagrams is asked over its connection, for 0.8 s at first. Six nodes on a busy machine served two readers for 15 s, with a limit on the datagrams to one master. Before, a limit of 1,500 a second got it shunned, and 3,975 were dropped. Now limits of 1,500 and 1,000 drop 145 and 157, nobody is shunned, and it serves 6,400 reads a second. A limit on all packets, TCP's too, was not tried.
- Twenty idle proxies sent 14 requests a second each, so 5,000 would send 72,000. The 1.3 million of 0.5.0 had already gone with [the steady time](one-clock.md).

## A thousand nodes

Each row is one run of 30,000 requests a second, with a kill and then a cut. Keys must be back within 2,000 ms, and other keys may wait 1,000. No answer was wrong. *Withheld* is the host's share in 3 s before the faults.

| code | seed | withheld | back, ms | others' wait | heads left | false deaths; takeovers | nodes' cores |
|---|---|---|---|---|---|---|---|
| renewals in turn, patient questions | 1 | 0% | **4,045**; 749 | **4,159** | 1,839 | 0; 2 | 19.7 |
| | 2 | 0% | 1,348; 598 | 999 | 232 | 0; 0 | 19.9 |
| and beats, fixed addresses, heirs first (18c2ddd4) | 1 | 11% | 739; **2,115** | **5,010** | 2,373 | 0; 1 | 20.0 |
| | 3 | 3% | 451; 388 | 477 | 69 | 0; 0 | 19.0 |
| and sound heads kept, niceness 10 (660bbd1c) | 1 | 8% | not measured; **2,067** | **5,309** | 29 | 1; 1 | 18.2 |
| | 2 | 5% | 832; **9,985** | **5,050** | 21 | 0; 0 | 19.4 |
| | 3 | 0% | 348; 469 | **1,099** | 150 | 0; 0 | 18.0 |
| | 4 | | the keys could not be loaded | | | | |
| | 5 | 8% | 1,399; 845 | **2,018** | 73 | 0; 0 | 19.7 |
| and renewals put off, niceness 5 | 1 | | the keys could not be loaded | | | | |
| | 2 | 25% of the run | **4,029**; **12,344** | **5,143** | 1,369 | 0; 2 | 19.8 |
| | 3 | 31% of the run | **10,443**; **5,272** | **5,088** | 1,189 | 0; 0 | 13.3 |
| | 4 | 22% of the run | **3,006**; **2,899** | **4,753** | 156 | 0; 1 | 17.8 |
| 570f7296, with port threads and short answers | 1 | 17% of the run | **8,389** at worst | **4,480** | 2,295 | | |
| | 2 | 19% of the run | **6,960** at worst | **4,596** | 1,859 | | |
| | 3 | | the keys could not be loaded | | 1,537 | | |

The last two builds met a starved host, and have not run on a quiet one. In the last load that failed, 50 nodes had found their disks failed, which were all the same overloaded disk, and 1,409 heads were left for silent backups. Other changes to recoveries arrived between these builds, so no row shows one change by itself.

- **A waking costs about 85 µs**, two thirds of it in the kernel, and a request needs seven. That hardly changed from build to build. What is left is the six datagrams of each read.
- **The machine is nearly full before any fault,** and a host that withholds 5% tips it over. A fifth of the cores' time seemed idle, but much of that is waiting for the one disk. In two of the last runs, disks counted as failed, and a thousand heads were left because they did not count (`Uncounted`). That feedback is still there, and is the next thing to cut.
- **Heads.** A spare that passes a trial in a crowd has only been lucky. A crowded master now waits eight times its jurors' recent trips, and at least 100 ms. In an overload it then left 20 to 70 heads, and not 2,000.
- **Renewals came back.** Once answers took 50 ms, the rest ended, and from 250 ms on a master probed 32 nodes and asked for the map. The same wait now delays all that too.
- **A niceness of 10** showed no gain, as 15 [had not](bugs/thousand-on-one-machine.md), and is 5 again. An heir gets its usual priority back while it restores slots, fully so only as root.
- **One address for the code, and huge pages,** had saved 16% each in a trial on eight cores. Here they and the beats together saved 4%. The huge pages took hold on our development machine, but not in these runs.

## Polling

With 21 nodes and 15,000 requests a second, the servers took 966 processor seconds for a million requests, nearly all of it polling. One read ends up to seven waits, so lightly used nodes passed for busy ones.
An answer now counts for nothing and a question for half, which gave 544 and 580. With the threshold for a single-threaded node at 130 µs and not 250, it was 473, and it is now 125. **We had aimed at 450.** The last three runs had a fifteenth of the data. We did not time a lone client on such nodes again.

## A stock client's read

Four nodes had seven cores and 18,750 requests a second each. Each row is one run of 6 s, in µs.

| | median | p99 | Valkey's in the same hour | cores for a node |
|---|---|---|---|---|
| 0.5.0, three runs | 187 to 241 | 692 to 817 | 64; 155 | |
| answers without a turn | 201 | 808 | 63; 154 | 2.9 |
| and an answering thread (f045afb3) | 228 | 1,294 | 62; 142 | 3.9 |
| **and the replication thread asks (07a63908)** | 202 | 736 | 78; 193 | 3.9 |
| the same, with one question at a time | 248 | 1,582 | 78; 193 | 3.9 |

**We guessed that the jurors were the bottleneck, and were wrong.** In the third row the answering and replication threads polled idly for most of their time, and the serving thread hardly at all. It makes about a dozen system calls for each read, and the long tail is its queue.
Without the datagrams it is idle for about half of the time, but the read is only a fifth quicker beside Valkey's, which one run cannot prove. We did not find where the rest goes. The next step is a trace of single reads through the three threads.

Deep pipelines of `GET` had seemed 11% slower than in 0.5.0. In one profile of each on a busy machine, the node used 14% less processor time than 0.5.0, and no new function stood out. That was not timed on a quiet one.
