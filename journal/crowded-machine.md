# A crowded machine: a thousand nodes, and threads that poll

**Summary.** Among 1,000 nodes on 32 cores, five seeds of five now have all keys back within 0.55 s, with no false death and no change of coordinator. The cause was who waited for a core, and hardly how much work there was.
A stock client's median read fell from 156 µs to 83, because its threads no longer stop polling. **That still misses Valkey's 59 to 71, and the p99 is about four times Valkey's.** No run had a host that withheld 17%, as [the earlier failures](upkeep.md#a-thousand-nodes) had.

All runs are from virtual machines of 32 EPYC cores, with [these scripts](data/crowded-machine). *Withheld* is the seconds that the cores waited for the host. No answer was wrong.
The trials are 691b4cf2, 7abb0f78, 3cdc30de and 4c8ad34e.

## A thousand nodes

Each row is one run of 30,000 requests a second, with a kill and then a cut. Keys must be back within 2,000 ms, and other keys may wait 1,000. These builds alternated. The new one also has other work of its day.

| build | seed | back, ms | others' wait | false deaths; takeovers | heads left | withheld |
|---|---|---|---|---|---|---|
| 88878fe3 | 1 | 666; 1,489 | **1,687** | **1; 2** | 1,828 | 4.2 |
| | 2 | 297; 427 | 340 | 0; **2** | 1,327 | 2.0 |
| | 3 | 295; 380 | 536 | 0; **2** | 1,211 | 0.8 |
| 833ab96b | 1 | 310; 544 | 186 | 0; 0 | 8 | 3.1 |
| | 2 | 229; 508 | 187 | 0; 0 | 16 | 1.7 |
| | 3 | 519; 517 | 277 | 0; 0 | 16 | 2.3 |
| | 4 | 413; 529 | 297 | 0; 0 | 12 | 5.5 |
| | 5 | 273; 480 | 384 | 0; 0 | 22 | 1.8 |

**The cut now takes about 0.1 s longer** than in the old build's good runs, since the verdict comes later. We did not find out why. A million requests still cost 650 to 680 processor seconds.

### What we found, and what each change gave

The nodes take 17 cores for 207,000 wakings a second, and no function of ours has 1%. A quarter of the machine is idle while dozens of threads wait. The one disk makes 13,000 operations a second, mostly for checkpoints.
These are single runs. We used 25 cores in place of a starved host, which we could not order.

| cores | change | seed | back, ms | others' wait | takeovers | withheld |
|---|---|---|---|---|---|---|
| 32 | none | 1, 2, 3, 2 | 995, 1,387, 403, 759 at worst | 983, **1,324**, 821, 458 | 3, 3, 2, 3 | 34, 46, 8, 4 |
| | no syncs at all, for diagnosis | 1 | 312; 469 | 155 | 2 | 5 |
| | nodes in `SCHED_IDLE` | 2 | **2,005**; 1,429 | **1,203** | 0 | 3 |
| | a session for each coordinator | 2 | 429; 490 | 378 | 0 | 11 |
| | and checkpoints and probes 8 times as seldom | 2 | 242; 453 | 207 | 0 | 4 |
| | sessions, checks and patient first heads (36e2c10f) | 1, 5 | 537, 549 at worst | 420, 375 | 0, 0 | 1, 1 |
| 25 | none | 4 | 942; **4,360** | **1,831** | 2 | 3 |
| | sessions, in six variants | 4 | **a false death, and no load** | | 0 or 1 | 0 to 66 |
| | sessions, two cores each, awaited pings count | 4 | it loaded; our script lost the rest | | | 185 |
| | as 36e2c10f | 4, 2, 2 | **2,288**, 1,154, 1,345 at worst | **2,203, 1,235, 1,074** | 1, 0, 0 | 0, 1, 49 |
| | and one core for each node | 4 | 894; 438 | 480 | 0 | 12 |
| | **and two** | 4, 2 | 1,048, 643 at worst | 478, 277 | 1, 0 | 57, 22 |

1. **Coordinators waited up to 0.3 s for a core,** in spite of the nodes' niceness, and deposed each other. `local up` now gives each a session. Linux shares the cores between sessions first, which needs no privilege. In a control group with the `cpu` controller it does nothing.
2. **That alone made things worse.** A late coordinator had been patient by accident. A prompt one declared a node dead that had waited 0.4 to 0.7 s for a core. We tried to count awaited pings as slow answers, but only one node was that late.
   A longer timeout would slow every real verdict. So a crowded node has a pulse's thread again, which sleeps until the coordinator checks it. If that answers, the node gets 2.4 s. That is also how long a stuck serving thread now lives in a crowd.
3. **Masters left 1,300 heads at the start,** before they knew any round trip. They now begin by expecting the worst.
4. **Linux stacked up to 107 woken threads on one core,** where the mean was 17, and 211 under `SCHED_IDLE`. Each node now keeps to two cores, except while it takes over slots. One core did as well, but leaves no choice beside a busy client. An earlier trial of this had lost, in a build whose overload still fed itself.
5. **Up to 235 nodes took the busy disk for failed,** and copied to the same disk. In a crowd, its ticks are eight times as long. We did not time that by itself.

We did not keep rarer checkpoints, since `durability = "memory"` promises 2.4 s. A niceness of 10, and one session for all nodes, only met the false deaths.

## A stock client's read

Four nodes got 18,750 requests a second each, 80% of them reads. Times are the median and the p99 in µs. These builds alternated, with a tenth of the keys, and at most 0.3 s withheld. The proxy was alone, on its default four threads, with 18,750 a second.

| | 88878fe3 | 833ab96b |
|---|---|---|
| a direct read | 156, 174, 153; 1,036, 1,129, 13,456 | **81, 83, 92**; 460, 2,577, 526 |
| a direct write | 1,150, 1,102, 1,066 | 836, 812, 855 |
| a read through the proxy | 142, 143, 143; 440, 432, 475 | **93, 94, 111**; 278, 273, 351 |

With all keys and the cleaner at work, one round gave 97 and 926, beside Valkey's 71 and 219. A node then took 5.8 cores, where it had taken 4.8. An earlier alternation gave 98 and 160 before, and 102 and 96 after: the old build is as quick whenever it happens to keep polling.

**We guessed that reads waited for the log or the cleaner, and were wrong.** Reads alone took 66 and 206, which is about Valkey's time. With writes, each node has six threads that poll. They passed the limit on runnable threads together, all went to sleep, and began again.

| stages, median and p99 | in the socket | three sends | the round | for the log | the read | withheld |
|---|---|---|---|---|---|---|
| before | 20; 645 | 23; 91 | 81; 912 | 0; 57 | 190; 2,388 | 5.1 |
| all always poll | 9; 102 | 20; 40 | 45; 256 | 0; 36 | 104; 603 | 0.8 |

| option, in single runs | read | withheld | |
|---|---|---|---|
| none | 172; 1,370 and 197; 2,410 and 237; 2,949 and 207; 2,656 | 0.3 to 7 | |
| no port threads | 205; 900 | 0 | |
| only port threads and the answering thread ever poll | 128; 946 | 3.5 | Writes took 2,118. |
| **those two poll until threads exceed the cores by an eighth** | 105; 1,407 | 3 | Chosen. |
| and the others rest for up to 200 ms | 132; 1,921 | 8.7 | No gain. |
| and `sendmmsg` | 106; 1,169 | 2.2 | The three sends still took 20. |
| and the disk's thread never polls | 113; 749 and 89; 702 | 1, 0.1 | No clear gain. |
| the chosen one, on a starved host | 754 to 1,775; **21,000 to 52,000** | 22 to 34 | The old rule never met such a host, so **more polling may be worse there.** |

**Late answers passed for lost datagrams.** When a juror's answering thread stalled, its acknowledgements overtook six answers, and the master barred datagrams for up to 25 s. In four runs of five, over 2,000 of a node's 15,000 reads a second then went by its serving thread.
Waiting 50 ms before the bar ended that, but would send far more into a real limit on packets. The bar is now lifted when the answers come.

What is left is 20 µs of sends, a round of 45, and stalls of any of the five threads that a read needs. [The floor](port-threads.md#where-a-lone-reads-time-goes) of two round trips is about Valkey's time.

## The proxy and the Rust client

Four threads are slower than one only when cores are short. Four such proxies beside the nodes took 825 against 655, and 1,408 against 846 on a starved host. **We have not fixed that,** and such a machine wants `--threads 1`. One proxy, in single runs:

| threads | 1 | 2 | 4 | 4, polling until all cores are wanted |
|---|---|---|---|---|
| among 28 cores | 133; 539 | 110; 406 | 129; 395 | 93; 286 |
| on four of its own | 140; 567 | 117; 452 | 123; 330 | 124; 332 |

So the default stays, and the proxy polls until nine tenths of the cores are wanted, not two thirds. With four proxies on a starved host, such a limit gave 1,495 against 963, which may be a cost or noise.

The Rust client's median on four threads was 147 with the new polling and 334 without, both on a starved host, and 80 at a fifth of the load. **The aim of 0.6 of Valkey's is missed.** Its three datagrams alone take half of that.
