# What release 0.2.0 costs

**Summary.** A stock client's direct read takes twice as long as in 0.1.0, its p99 is half as long again, and its deep pipelines are 28% slower. That is the [round trip to the backups](hidden-pauses.md), and we expected it.
The median freeze after a crash was 49 ms against 40, with ranges that overlap. Writes, requests through the proxy, the freeze after silence and memory were no worse, within the noise.

## Method

Release 0.1.0 is 72ec694d, and c8ceaab2 stands for 0.2.0. Later commits were not measured. Two of them change the running program: 3c478be0 (when a socket counts as full) and b4342f12 (the probes of a disk).
The two took turns, three times each and with no warm-up, on a virtual machine with 32 AMD EPYC cores and 128 GiB that ran nothing else. All was on loopback, and all nodes synced to one virtual disk with ext4.
Each run had the four commands of `scripts/figures`, from that commit's own release build:

```sh
scatterback-bench sidecar speed --durability disk --seconds 1.5
scatterback-bench recovery --fault kill --segment-size 8MiB --warm-up-seconds 5
scatterback-bench recovery --fault freeze --segment-size 8MiB --warm-up-seconds 5
scatterback-bench compare memory
```

The first has three rounds. After it, a Python loop on one socket wrote 100 bytes to one key of `local up --nodes 4 --disk-rate 0`, directly: three rounds of 0.7 s with a plain `SET`, and then three with `EX 100`.

`vcpu_wait_s` is how long the machine's processors waited for the host's during a run. It was about three to six times as long in run 1 as in the others, and that run took the longest. So **we discount run 1**, and the manual's figures for 0.1.0 are from runs 3 and 5.

## Medians

Each is the median of all rounds, with the lowest and the highest in brackets.

| | 0.1.0 | 0.2.0 | change | 0.1.0 with run 1 |
|---|---|---|---|---|
| lone `GET`, median µs | 51 (45–63) | 100 (79–106) | +98% | 52 (45–78) |
| the same through the proxy | 85 (69–98) | 75 (68–90) | -11% | 88 (69–98) |
| lone `GET`, p99 µs | 165 (110–216) | 244 (178–332) | +48% | 176 (110–216) |
| the same through the proxy | 246 (186–311) | 244 (191–274) | -1% | 234 (186–311) |
| lone `SET`, median µs | 535 (494–653) | 456 (421–578) | -15% | 544 (494–653) |
| the same through the proxy | 749 (661–885) | 715 (497–853) | -5% | 775 (661–1,074) |
| pipelined `GET`s, thousands a second | 1,017 (667–1,078) | 730 (671–822) | -28% | 1,001 (667–1,078) |
| the same through the proxy | 811 (679–897) | 806 (728–908) | -1% | 795 (679–897) |
| pipelined `SET`s, thousands a second | 384 (337–437) | 457 (362–504) | +19% | 381 (337–437) |
| the same through the proxy | 179 (159–202) | 200 (176–246) | +12% | 185 (159–202) |
| pipelined `SET`s to one slot, thousands a second | 412 (401–441) | 470 (420–532) | +14% | 410 (392–441) |
| the same through the proxy | 306 (294–339) | 348 (292–432) | +14% | 313 (294–351) |
| bare loopback round trip, µs | 32 (28–40) | 29 (26–36) | -9% | 32 (28–40) |
| Python's lone `SET`, median µs | 770 (457–880) | 780 (489–930) | +1% | 701 (457–880) |
| Python's lone `SET ... EX`, median µs | 680 (506–878) | 619 (445–1,165) | -9% | 710 (506–878) |
| crash: any key answers, ms | 40 (36–43) | 49 (36–52) | +24% | 38 (36–43) |
| crash: thousands have answered, ms | 85 (78–92) | 86 (77–101) | +1% | 78 (72–92) |
| crash: worst wait of other keys, ms | 46 (33–58) | 38 (28–44) | -16% | 50 (33–58) |
| crash: death declared, ms | 4 (3–4) | 2 (2–5) | -43% | 3 (3–4) |
| silence: any key answers, ms | 415 (412–418) | 414 (407–426) | 0% | 415 (412–418) |
| silence: thousands have answered, ms | 460 (460–460) | 449 (447–470) | -2% | 460 (460–464) |
| silence: worst wait of other keys, ms | 34 (33–34) | 38 (28–46) | +13% | 34 (33–77) |
| silence: death declared, ms | 368 (363–373) | 371 (352–372) | +1% | 363 (355–373) |
| master's bytes a key, beyond key and value | 38 (37–38) | 38 (38–38) | +1% | 37 (37–38) |

- **A lone read is now quicker through the proxy than directly**, on loopback. Pipelines of reads are about level.
- **The freeze after a crash may be 10 ms longer.** Two runs of 0.2.0 were worse than every run of 0.1.0, and the third equalled the best. Three runs cannot settle that, and we did not look for a cause.
- **We expected `SET ... EX` to be slower than `SET`, and could not see it.** A plain `SET` ranged from 489 to 930 µs, far more than one round trip. The two kinds did not take turns, so a drift of the disk hides the difference. This is no evidence that the round trip is free, and the changelog keeps its figure.
- **We claim no gain for writes.** Their medians are better, but the ranges overlap, and Python's `SET` shows none.
- The manual's earlier 36 µs for a read came from an older build on another day. It cannot be compared with these.

## Every run

| | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| commit | 72ec694d | c8ceaab2 | 72ec694d | c8ceaab2 | 72ec694d | c8ceaab2 |
| `vcpu_wait_s` | **3.25** | 0.59 | 0.77 | 1.16 | 0.55 | 0.54 |
| seconds for the run | 159 | 131 | 139 | 147 | 137 | 140 |
| lone `GET`, median µs | 78, 50, 57 | 91, 88, 79 | 49, 45, 52 | 100, 106, 106 | 48, 63, 56 | 100, 91, 102 |
| the same through the proxy | 81, 89, 92 | 69, 75, 90 | 81, 98, 89 | 78, 71, 88 | 75, 88, 69 | 78, 70, 68 |
| lone `GET`, p99 µs | 202, 176, 167 | 178, 227, 192 | 110, 142, 189 | 205, 271, 250 | 129, 216, 188 | 332, 244, 298 |
| the same through the proxy | 233, 234, 276 | 200, 197, 253 | 229, 311, 288 | 273, 251, 274 | 221, 262, 186 | 204, 191, 244 |
| lone `SET`, median µs | 571, 498, 544 | 428, 448, 464 | 494, 516, 554 | 456, 578, 456 | 512, 653, 568 | 459, 421, 488 |
| the same through the proxy | 899, 775, 1074 | 497, 594, 648 | 661, 705, 882 | 853, 715, 790 | 885, 750, 748 | 746, 621, 715 |
| pipelined `GET`s, thousands a second | 943, 1013, 954 | 774, 822, 819 | 1051, 971, 667 | 716, 676, 703 | 1078, 1001, 1032 | 730, 795, 671 |
| the same through the proxy | 770, 769, 712 | 857, 908, 889 | 815, 897, 795 | 758, 728, 765 | 807, 893, 679 | 794, 875, 806 |
| pipelined `SET`s, thousands a second | 381, 396, 376 | 457, 459, 485 | 437, 393, 337 | 431, 402, 420 | 408, 375, 340 | 504, 458, 362 |
| the same through the proxy | 194, 160, 185 | 246, 212, 210 | 189, 202, 159 | 176, 200, 177 | 160, 168, 196 | 190, 203, 178 |
| pipelined `SET`s to one slot, thousands a second | 392, 436, 393 | 470, 504, 512 | 410, 401, 413 | 463, 425, 464 | 434, 408, 441 | 532, 519, 420 |
| the same through the proxy | 323, 313, 351 | 417, 432, 331 | 339, 294, 298 | 328, 348, 325 | 304, 321, 307 | 379, 364, 292 |
| bare loopback round trip, µs | 39, 30, 30 | 26, 36, 34 | 28, 30, 32 | 28, 29, 28 | 32, 40, 40 | 28, 29, 34 |
| Python's lone `SET`, median µs | 722, 701, 683 | 489, 582, 490 | 666, 516, 457 | 930, 792, 798 | 880, 880, 874 | 720, 780, 811 |
| Python's lone `SET ... EX`, median µs | 710, 733, 688 | 445, 528, 592 | 574, 506, 580 | 1165, 649, 655 | 809, 779, 878 | 619, 674, 616 |
| crash: any key answers, ms | 38 | 49 | 36 | 52 | 43 | 36 |
| crash: thousands have answered, ms | 72 | 86 | 92 | 101 | 78 | 77 |
| crash: worst wait of other keys, ms | 50 | 28 | 33 | 44 | 58 | 38 |
| crash: death declared, ms | 3 | 2 | 3 | 5 | 4 | 2 |
| silence: any key answers, ms | 415 | 414 | 412 | 407 | 418 | 426 |
| silence: thousands have answered, ms | 464 | 449 | 460 | 447 | 460 | 470 |
| silence: worst wait of other keys, ms | 77 | 28 | 34 | 46 | 33 | 38 |
| silence: death declared, ms | 355 | 371 | 363 | 352 | 373 | 372 |
| master's bytes a key, beyond key and value | 37 | 38 | 37 | 38 | 38 | 38 |
| cluster's memory for each byte of data | 1.34 | 1.34 | 1.34 | 1.34 | 1.34 | 1.34 |

Every command succeeded. In the twelve recoveries, no request failed or got a wrong answer.

## Two workloads with a stock client

Each is one run on a quiet machine of 32 cores, with 72ec694d and then 89ef2907. No answer was wrong.

| workload | build | all keys back, ms | other keys' longest wait, ms | reads' p99, ms | CPU for each request, µs |
|---|---|---|---|---|---|
| 21 nodes, 3 GB of cold keys, 15,000 requests a second | 0.1.0 | 118 | 46 | 0.29 | 332 |
| | 0.2.0 | 108 | 36 | 0.38 | 1,062 |
| a crash at 75,000 requests a second | 0.1.0 | 129 | 105 | 1.5 | 198 |
| | 0.2.0 | 176 | **181**, where 150 are allowed | 17.5 | 280 |

So the longer hold of a pipeline did not slow the first. The second passed before and fails now, as [confirmed reads](hidden-pauses.md#under-faults) had suggested it would.
We guess that the first one's CPU goes to backups that now poll, since each read wakes them.
