# What the fixes of 0.5.0 cost

In [the last measurement](#at-the-end), pipelined `GET` and `SET` lost up to 19% of their throughput, and in the first 15 to 35%. One connection's pipelined scripts at the proxy run about 20 times as slowly. We saw no loss for scripts or for `MSET` across slots from 64 connections.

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

## At the end

The commands of `scripts/figures`, without that for memory, ran by turns on 6d0e8037 and 53fd7a11. Slashes part the three runs. The host withheld 48, 1 and 1 processor seconds from the old build's runs, and 18, 3 and 27 from the new one's.

| | 53fd7a11, directly | by proxy | 6d0e8037, directly | by proxy |
|---|---|---|---|---|
| A lone `GET`, median µs | 134 140 114 / 128 102 111 / 134 143 136 | 136 153 199 / 127 145 133 / 135 139 120 | 151 141 144 / 131 106 107 / 135 120 115 | 93 120 103 / 77 106 71 / 80 92 74 |
| A lone `GET`, p99 µs | 285 307 303 / 252 230 262 / 246 322 278 | 406 381 573 / 291 462 364 / 329 513 321 | 328 318 332 / 283 295 265 / 299 257 278 | 260 368 298 / 235 289 235 / 231 285 212 |
| A lone `SET`, median µs | 708 764 695 / 583 476 550 / 520 668 655 | 1004 1020 953 / 718 716 958 / 810 987 730 | 779 725 738 / 714 689 577 / 514 466 593 | 973 951 968 / 761 1094 738 / 703 741 663 |
| Pipelined `GET`s, thousands a second | 628 385 556 / 717 738 698 / 647 615 681 | 643 427 595 / 656 633 501 / 527 628 613 | 601 675 630 / 738 726 739 / 710 755 690 | 577 644 814 / 755 821 636 / 755 778 868 |
| Pipelined `SET`s, thousands a second | 401 335 322 / 439 446 387 / 334 310 361 | 155 147 158 / 157 157 178 / 185 186 162 | 361 388 385 / 420 396 407 / 456 418 354 | 147 145 188 / 156 170 152 / 158 163 154 |

| | 53fd7a11 | 6d0e8037 |
|---|---|---|
| Freeze after a crash (`--fault kill`), ms | 50 / 36 / 40 | 34 / 38 / 44 |
| Until a burst of thousands of keys has answered too, ms | 85 / 67 / 72 | 68 / 68 / 96 |
| Freeze after a silent failure (`--fault freeze`), ms | 79 / 75 / 81 | 114 / 93 / 94 |
| Until a burst of thousands of keys has answered too, ms | 110 / 110 / 115 | 168 / 123 / 132 |

The old and new ranges overlap, except that the proxy's lone read is slower and the silent failure's freeze shorter. But a whole run took 31% more processor time: 1,020 to 1,033 s, against 771 to 849 s. We did not trace that.

## With `durability = "memory"`

`scatterback-bench sidecar speed --durability memory --seconds 1.5` ran by turns on 6d0e8037 and 2447d2f6, which [syncs each close](bugs/close-is-not-synced.md). The figures show all fixes together, and the host withheld under a second from each run.

| | 6d0e8037 | 2447d2f6 | Medians |
|---|---|---|---|
| Pipelined `SET`s, direct, thousands a second | 455 497 415 / 467 467 465 / 439 509 483 | 428 463 460 / 419 372 354 / 380 362 339 | 467 to 380 |
| The same by proxy | 199 196 156 / 196 181 188 / 205 156 193 | 141 208 172 / 188 141 134 / 197 157 191 | 193 to 172 |
| A lone direct `SET`, median µs | 205 206 217 / 198 203 197 / 201 203 208 | 205 185 192 / 201 201 204 / 204 204 220 | 203 to 204 |

## What we do not know

- We did not trace why direct requests are slower.
