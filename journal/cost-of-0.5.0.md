# What the fixes of 0.5.0 cost

Pipelined `GET` and `SET` lost 15 to 35% of their throughput. One connection's pipelined scripts at the proxy run about 20 times as slowly. We saw no loss for scripts or for `MSET` across slots from 64 connections.

We compared release builds of 6d0e8037 (release 0.4.0) and a8bd460f, so the figures show all fixes up to that commit together, and none of the later ones. The two ran by turns, three times each, on one otherwise idle virtual machine of 32 AMD EPYC cores. Its host disturbed the first and above all the third run of 6d0e8037.

## Pipelined reads and writes

The command was `scatterback-bench sidecar speed --durability disk --seconds 1`. Each run has three rounds, and slashes part the runs. The figures are thousands of requests a second.

| Requests | 6d0e8037 | a8bd460f | Medians | Change |
|---|---|---|---|---|
| `GET`, direct | 757 774 743 / 773 682 758 / 772 716 740 | 453 480 643 / 692 676 565 / 573 632 664 | 757 to 632 | -17% |
| `GET`, by proxy | 792 835 485 / 734 662 812 / 865 868 847 | 643 530 634 / 629 693 481 / 265 482 537 | 812 to 537 | -34% |
| `SET`, direct | 505 436 416 / 479 431 460 / 483 460 467 | 335 311 414 / 448 428 295 / 290 385 392 | 460 to 385 | -16% |
| `SET`, by proxy | 220 200 152 / 172 184 197 / 225 195 177 | 126 164 185 / 215 162 150 / 151 152 162 | 195 to 162 | -17% |

## Scripts and requests across slots

`valkey-benchmark` ran through the proxy of `scatterback local up --nodes 6`, on tmpfs. The figures are requests a second, one for each run.

| Requests | Options | 6d0e8037 | a8bd460f |
|---|---|---|---|
| A script with `INCR` of one key | `-c 1 -P 64` | 34,126 / 42,987 / 26,997 | 1,758 / 1,741 / 1,466 |
| The same script | `-c 64` | 45,627 / 49,302 / 14,042 | 45,524 / 52,038 / 48,154 |
| `MSET` of two slots | `-c 64` | 11,344 / 26,846 / 7,364 | 22,099 / 25,806 / 25,806 |

The proxy now runs one connection's scripts one at a time, so that [none is overtaken](bugs/script-overtaken.md). The low figures of 6d0e8037 in the last two rows come from the disturbed runs, so they show no gain.

## With the later fixes

The same method compared 6d0e8037 with e56211ad, all through the proxy, with `-r 100000`. The host disturbed the third run of each.

| Requests | Options | 6d0e8037 | e56211ad |
|---|---|---|---|
| `SET` | `-c 16 -P 64` | 315,956 / 342,466 / 289,436 | 321,716 / 354,610 / 279,460 |
| `GET` | `-c 16 -P 64` | 680,595 / 712,604 / 643,791 | 664,908 / 672,359 / 549,261 |
| `GET`, with the median in µs | `-c 1` | 167 / 159 / 207 | 359 / 359 / 391 |
| A function with `INCR` of one key | `-c 1 -P 64` | 46,715 / 43,537 / 39,506 | 1,852 / 1,631 / 1,486 |
| The same function | `-c 64` | 49,505 / 52,576 / 48,544 | 51,573 / 45,086 / 44,603 |
| `MSET` of two slots | `-c 64` | 25,602 / 24,027 / 22,502 | 25,773 / 23,585 / 23,386 |
| `LPUSH` to one list | `-c 16 -P 64` | 311,526 / 362,319 / 257,400 | 304,878 / 312,989 / 250,313 |
| `BRPOP` from that list | `-c 64` | 34,819 / 32,787 / 33,135 | 28,802 / 29,797 / 28,620 |

A lone `GET` takes twice as long, as [three jurors now confirm it](bugs/stale-read-by-stamp.md). Blocking pops lost about 13%.

## What we do not know

- We did not trace why direct requests are slower.
