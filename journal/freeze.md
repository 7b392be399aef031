# The freeze: how long a crash makes keys wait

**Summary.** The *freeze* is the time from a fault until the dead master's keys answer again, including the time to
detect the fault. When a master's process is killed on a machine with processor time to spare, a request for an
arbitrary one of its keys is answered after **10 to 170 ms**, and a burst of thousands of requests after 45 to 370 ms,
whatever the size of the master: 6 GB take hardly longer than 3 GB. In the first version, which replayed the log before
it served most keys, that took up to 4 s. On hard disks the freeze is now about 1 s. A machine that falls silent adds
about 350 ms, because its silence must first be noticed. No run of the 28 workloads below had a wrong answer or declared
a healthy node dead. Each workload also has time limits. The latest code **missed one in 6 of 58 runs** on machines with processor time to
spare. Earlier code missed them in about a third of the runs on a rented machine that was short of it, where the worst freeze was 5 s.

[on-demand.md](on-demand.md) has the design, and [freeze-first-version.md](freeze-first-version.md) the earlier figures.

## What the time goes to

In this example, one master of 3 GB among 21 is killed.

| step | ms from the kill |
|---|---|
| The [watcher](watcher.md) has proven that the process exited, the end of its log is recorded, and new owners are named. | about 10 |
| The new owners have loaded the [key directories](on-demand.md), and can answer for any key. | about 35 |
| A client has learned the new map, and has read and written 100 keys. | 45 to 100 |
| All is in memory again. The disks alone need 1,500. | about 1,900 |

## The runs

An independent load generator made the faults and checked every answer. [workloads.md](workloads.md) describes each
workload. Each disk was limited to 100 MB/s.

*Sample* is the time until 100 keys have answered that are *cold* (not written lately) or do not exist, and *every key*
is the time until a burst of thousands has been read and written. Times are in ms, and bold ones are over the limit in
parentheses. A run also fails on limits that are not shown here; [data/freeze-runs.txt](data/freeze-runs.txt) has all
figures.

### The latest runs

These are at 5e7efd5, and those of *deep* at be3bba2. *Storm*, *few*, *zombie*, *refused* and the last four ran on virtual
machines of 8 cores, and the others on our own quiet machine with 32 cores.

| workload | passed | sample (limit) | every key (limit) | longest wait of other keys (limit) |
|---|---|---|---|---|
| limping | 4 of 5 |  | 260, 262, 265, 266, 263 | 48, 52, 34, 38, 28 (100) |
| slow-and-busy | 4 of 5 |  | 414, 411, 487, **531**, 389 (500) | 251, 266, 308, 303, 225 (500) |
| flood | 5 of 5 |  | 440, 385, 508, 444, 467 (1,500) | 91, 173, 212, 212, 168 (1,000) |
| storm | 3 of 5 |  | 447, 464, 498, 487, 470 (600) | 77, **225**, 122, 90, **2,020** (200) |
| deep | 1 of 3 | **165**, **141**, 84 (100) | 192, 166, 145 (200) | **104**, 95, 59 (100) |
| few | 5 of 5 | 35, 38, 43, 58, 47 (100) | 288, 286, 305, 381, 258 (600) | 39, 80, 77, 41, 43 (100) |
| zombie | 5 of 5 |  | 454, 442, 440, 431, 432 (480) | 34, 31, 32, 30, 22 (100) |
| refused | 5 of 5 |  | 293, 314, 313, 306, 308 (600) | 17, 17, 28, 17, 18 |
| first | 1 of 1 | 9 (40) | 62 (160) | 32 (50) |
| cold | 1 of 1 | 89 (100) | 135 (200) | 47 (100) |
| huge | 1 of 1 | 92 (160) | 159 (300) | 45 (100) |
| straggler | 1 of 1 | 59 (150) | 154 (220) | 36 (100) |
| crash | 1 of 1 | 58 (120) | 127 (250) | 107 (150) |
| churn | 1 of 1 |  | 48 (150) | 27 |
| second-crash | 1 of 1 |  | 52 (250) | 37 (100) |
| tiny-keys | 1 of 1 |  | 145 (450) | 38 (150) |
| blackout | 1 of 1 |  | 605 (1,500) | 12 |
| spinning | 1 of 1 |  | 868 (2,000) | 294 |
| two-at-once | 1 of 1 |  | 418 (550) | 60 (500) |
| game-day | 1 of 1 |  | 439 (520) | 51 (150) |
| silent | 1 of 1 |  | 476 (600) | 101 (150) |
| thousand | 1 of 1 |  | 461 (600) | 162 (200) |
| sidecar | 1 of 1 |  | 401 (600) | 22 (150) |
| leaderboard | 1 of 1 |  | 183 (400) | 47 (150) |
| lost-tail | 1 of 1 |  | 234 (2,000) | 187 |
| bad-disks | 1 of 1 |  | 1,248 | 85 |
| store-pair | 1 of 1 |  | 729 (2,000) | 323 (1,500) |
| rolling | 1 of 1 |  |  | 28 (250) |

- The run of *limping* that failed had a writes' p99.9 of 31 ms against a limit of 20, from stalls before any fault.
- The wait of 2,020 ms in *storm* is as long as its pauses, and 39f1c40 has it too. In earlier runs we traced such waits to
  a write that was sent to the paused node after it had given the slot away. We did not trace this one.
- We cannot explain the two slow samples of *deep*. Each followed a run of the baseline, but so did the third.
- In a copy of *deep* that lasts until all copies are made, the writes' p99 was 4.5 ms, and 3.3 ms without the fault.

Old and new code also ran alternately, three times each. The limits of *limping* were missed by both on that small machine.

| | before | now |
|---|---|---|
| cold, against 39f1c40 on a rented machine of 32 cores: sample | 1,697, 1,710, 1,697 | 90, 88, 81 |
| the same: all is in memory | 1,716, 1,712, 1,708 | 1,886, 1,908, 1,897 |
| storm, against 39f1c40 on 8 cores: every key | 790, 750, 835 | 447, 464, 498 |
| limping, against 39f1c40 on 8 cores: longest wait of other keys | 309, 319, 368 | 46, 98, 58 |
| deep, against [the baseline](baseline.md) on our own machine: every key | 12,659, 13,175, 13,054 | 192, 166, 145 |

### Earlier runs, also on a machine that was short of processor time

Each workload ran five times. The runs before the semicolon were on our own machine with 32 cores, at 98ff907 and
52733cd, and builds at low priority overlapped some of the runs that are listed first. The three after the semicolon
were on a slower rented machine with 32 cores, at 4746727 and twice at 98ff907. Its host withheld processor time in all
three, and most in the first. Rows without a semicolon ran at 4746727 on five virtual machines of 8 cores.

| workload | nodes; fault | passed | sample (limit) | every key (limit) | longest wait of other keys (limit) |
|---|---|---|---|---|---|
| first | 8; kill, 48 MB | 3 of 5 | 13, 10; 17, 18, 18 (40) | 81, 44; 110, 117, 128 (160) | 27, 11; 46, **53**, **55** (50) |
| deep | 21; kill, 3 GB | 5 of 5 | 45, 91; 99, 88, 87 (100) | 131, 143; 183, 187, 183 (200) | 50, 57; 59, 70, 64 (100) |
| cold | 21; kill, 3 GB | 2 of 5 | 81, 95; 77, **110**, **114** (100) | 161, 156; 167, 167, 180 (200) | 52, 76; 57, 63, 53 (100) |
| huge | 21; kill, 6 GB | 4 of 5 | 77, 73; 96, 92, 98 (160) | 140, 139; 184, 193, 191 (300) | 77, **222**; 65, 61, 70 (100) |
| few | 5; kill, 1.5 GB | 5 of 5 | 59, 59, 45, 54, 68 (100) | 274, 374, 371, 330, 304 (600) | 28, 40, 63, 32, 19 (100) |
| straggler | 40; kill, 1.5 GB, slow disks | 4 of 5 | 73, 66; 122, 79, 64 (150) | 179, 140; **252**, 189, 194 (220) | 47, 29; 40, 62, 54 (100) |
| crash | 100; kill, 1 GB | 3 of 5 | 71, 54; **153**, 105, 117 (120) | 142, 109; 233, 206, 198 (250) | 76, 89; **186**, **152**, 134 (150) |
| churn | 20; kill after heavy overwriting | 4 of 5 |  | 50, 58; 134, 82, **183** (150) | 37, 48; 2,788, 65, 89 |
| second-crash | 24; two kills in a row | 3 of 5 |  | 52, 52; 82, 109, 63 (250) | 44, 17; **198**, **115**, 23 (100) |
| tiny-keys | 21; kill, 30 million keys | 5 of 5 |  | 156, 131; 144, 168, 156 (450) | 77, 56; 52, 84, 74 (150) |
| blackout | 12; all killed and restarted | 5 of 5 |  | 633, 1,178; 872, 986, 732 (1,500) | 141, 616; 96, 72, 39 |
| spinning | 21; kill, 3 GB, hard disks | 5 of 5 |  | 712, 847; 1,070, 1,002, 976 (2,000) | 409, 307; 301, 421, 338 |
| zombie | 12; cut off, paused | 5 of 5 |  | 428, 421, 450, 454, 406 (480) | 30, 27, 30, 38, 26 (100) |
| refused | 12; connections reset | 5 of 5 |  | 310, 292, 328, 317, 309 (600) | 17, 22, 38, 28, 38 |
| two-at-once | 24; two failures at once | 5 of 5 |  | 392, 393; 408, 406, 397 (550) | 272, 22; 26, 53, 57 (500) |
| game-day | 48; four fall silent | 4 of 5 |  | 442, 427; **731**, 483, 458 (520) | 59, 48; **165**, 66, 66 (150) |
| silent | 100; silence, 1 GB | 4 of 5 |  | 464, 496; **610**, 570, 567 (600) | 114, 112; **193**, 148, 131 (150) |
| thousand | 1,000; kill, silence | 2 of 5 |  | 470, 475; **4,942**, **1,138**, **795** (600) | 139, 181; **4,692**, **641**, **281** (200) |
| limping | 20; backups slow, paused, killed | 2 of 5 |  | 268, 263; 294, 270, 268 | 29, 51; **104**, 37, 39 (100) |
| slow-and-busy | 40; kill, 900 MB, busy disks | 0 of 5 |  | **625**, **530**; **1,593**, **1,272**, **503** (500) | **540**, 490; **1,197**, **1,123**, 323 (500) |
| flood | 800; failures on a saturated disk | 3 of 5 |  | 411, 508; **5,062**, 482, 1,092 (1,500) | 269, 403; **5,176**, **1,443**, 499 (1,000) |
| storm | 7; a fault every 10 s | 5 of 5 |  | 437, 432, 434, 445, 425 (600) | 48, 46, 123, 61, 32 (200) |
| sidecar | 12; kill, silence, through the proxy | 5 of 5 |  | 442, 488; 427, 436, 439 (600) | 50, 53; 36, 38, 28 (150) |
| leaderboard | 12; kill, 1 GB | 5 of 5 |  | 170, 238; 186, 209, 281 (400) | 40, 37; 72, 57, 42 (150) |

## What the misses come from

- **Too few processors.** The 1,000 nodes of *thousand* keep three quarters of the rented machine busy before any fault.
  The first version failed there too, with 2,068 ms, whereas it took 484 ms on our own machine.
- **One disk under all nodes.** In *slow-and-busy* the probes themselves write 96 MB, and three copies of that take the
  device about 0.3 s ([bursts-of-writes.md](bursts-of-writes.md)).
- **Two misses are not explained.** Writes waited 2.8 s outside the fault in one run of *churn*, on the rented machine
  at its worst. They waited 222 ms in one run of *huge* on our own machine.
