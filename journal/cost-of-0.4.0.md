# What release 0.4.0 costs

**Summary.** A crash freezes its keys for 29 ms, against 41 in 0.1.0, and a silent failure for 90 against 414. A lone direct read [still takes twice as long](cost-of-0.3.0.md), and **under steady load its median is five times that of 0.1.0**. We have no quiet run of the other commands.

## Method

Release 0.1.0 is 72ec694d, and 46f3cec1 stands for 0.4.0. Later commits, such as the pacing of replays, were not compared. Release builds took turns with no warm-up, on two virtual machines with 32 AMD EPYC cores, one after the other. [The manual](../docs/figures.md) has the commands and the medians.

## Requests and freezes

Our time on the first machine ran out before run 6, so that is from the second.

| | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| release | 0.1.0 | 0.4.0 | 0.1.0 | 0.4.0 | 0.1.0 | 0.4.0 |
| the processors' wait for the host, s | 1.2 | 0.5 | 1.7 | 0.9 | 1.2 | 0.8 |
| A lone `GET`, median µs | 49, 51, 50 | 102, 86, 88 | 53, 53, 47 | 117, 107, 102 | 49, 45, 54 | 104, 101, 106 |
| the same through the proxy | 67, 69, 78 | 71, 72, 62 | 70, 76, 62 | 72, 68, 77 | 76, 77, 73 | 75, 88, 80 |
| A lone `GET`, p99 µs | 129, 168, 176 | 182, 175, 201 | 108, 153, 134 | 243, 259, 252 | 112, 144, 176 | 213, 236, 228 |
| the same through the proxy | 176, 204, 212 | 186, 186, 172 | 187, 176, 160 | 202, 202, 217 | 195, 210, 231 | 220, 256, 214 |
| A lone `SET`, median µs | 449, 490, 481 | 405, 396, 407 | 452, 418, 459 | 434, 453, 473 | 470, 438, 560 | 485, 425, 480 |
| the same through the proxy | 698, 701, 727 | 554, 557, 629 | 576, 755, 564 | 602, 607, 644 | 638, 763, 664 | 579, 719, 637 |
| Pipelined `GET`s, thousands a second | 1026, 1052, 994 | 722, 738, 736 | 1010, 1010, 1120 | 739, 710, 699 | 1056, 1048, 970 | 734, 756, 742 |
| the same through the proxy | 885, 899, 744 | 843, 807, 798 | 821, 757, 902 | 781, 764, 817 | 874, 698, 904 | 809, 738, 819 |
| Pipelined `SET`s, thousands a second | 496, 420, 416 | 493, 481, 491 | 462, 412, 501 | 461, 455, 418 | 413, 450, 387 | 438, 410, 453 |
| the same through the proxy | 203, 213, 205 | 190, 199, 201 | 194, 210, 207 | 193, 199, 188 | 226, 177, 169 | 198, 203, 175 |
| A bare round trip, µs | 27, 40, 30 | 27, 29, 29 | 28, 30, 42 | 28, 39, 36 | 27, 29, 28 | 27, 30, 40 |
| crash: any key answers, ms | 38 | 25 | 41 | 29 | 44 | 33 |
| crash: thousands have answered, ms | 70 | 50 | 70 | 59 | 106 | 67 |
| crash: worst wait of other keys, ms | 33 | 25 | 28 | 21 | 31 | 30 |
| crash: death declared, ms | 4 | 2 | 2 | 3 | 4 | 2 |
| crash: log proven complete, ms | 10 | 5 | 7 | 6 | 14 | 6 |
| crash: directories loaded, ms | 25 | 16 | 31 | 22 | 32 | 21 |
| crash: all in memory, ms | 796 | 775 | 783 | 772 | 798 | 777 |
| silence: any key answers, ms | 425 | 90 | 404 | 90 | 414 | 101 |
| silence: thousands have answered, ms | 462 | 123 | 444 | 142 | 459 | 142 |
| silence: worst wait of other keys, ms | 25 | 64 | 31 | 43 | 38 | 58 |
| silence: death declared, ms | 375 | 43 | 354 | 44 | 371 | 52 |
| silence: log proven complete, ms | 379 | 46 | 358 | 47 | 376 | 55 |
| silence: directories loaded, ms | 405 | 57 | 384 | 59 | 403 | 66 |
| silence: all in memory, ms | 1151 | 808 | 1133 | 819 | 1191 | 816 |

No request failed or got a wrong answer. **After a silent failure, other keys waited longer than in 0.1.0 in all three pairs.**

The three `compare memory` and Valkey's `compare freeze` ran side by side, three times. Memory was 1.35, 1.34 for 0.1.0 and 4.71 for Valkey each time, and Valkey froze for 22.880, 21.552 and 22.664 s.
`compare loss` did not start on the first machine, where we had not installed `nft`. On the second, while the host was starved, we lost none of 15,490 acknowledged writes, and Valkey 97,473 of 125,458.

## Did the last features slow `GET` and `SET`?

A noisy machine had suggested 10 to 25% more processor time than at 6d0e8037. The two builds ran at once on 16 cores each, and then swapped, for 0.6 s a case. All ranges overlap, and no median rose by more than 7%. Runs this short cannot rule out a loss of that size, which [the feed's runs](feed.md#what-it-costs) also hint at.

| the master's CPU time for a request, µs | 46f3cec1 | 6d0e8037 |
|---|---|---|
| `GET` | 23.30, 25.08, 25.77, 21.07 | 31.44, 21.99, 21.92, 28.57 |
| `GET`, pipelined | 3.09, 3.49, 3.48, 3.06 | 3.27, 3.48, 3.19, 2.74 |
| `GET`, pipelined through the proxy | 1.68, 1.36, 1.84, 1.36 | 1.77, 1.68, 1.59, 1.33 |
| `SET` | 38.81, 35.98, 35.11, 35.41 | 38.33, 34.96, 29.94, 36.93 |
| `SET`, pipelined | 5.60, 5.11, 5.76, 5.90 | 5.23, 5.10, 7.73, 5.45 |
| `SET`, pipelined through the proxy | 8.57, 7.88, 7.72, 8.75 | 7.85, 7.13, 8.44, 8.71 |

## The tail

Each run measured 12 s, and counted from when a request was due. Times are the median, p99 and p99.9 in µs. **We discount round 3**, in which the processors waited 81 s for the host. In the others they waited under 1 s. Time ran out for a third run of 0.1.0.

| round | server | reads | writes | cores | disk, MB/s |
|---|---|---|---|---|---|
| 1 | 0.1.0 | 38; 430; 6,472 | 794; 1,811; 7,345 | 2.93 | 22.1 |
| 1 | a bare echo | 18; 66; 160 | 20; 70; 170 | 1.0 | |
| 1 | Valkey | 63; 157; 1,566 | 67; 160; 1,376 | 0.43 | |
| 1 | 0.4.0 | 178; 575; 888 | 899; 1,829; 2,580 | 2.94 | 23.5 |
| 2 | 0.1.0 | 35; 450; 1,349 | 753; 1,786; 3,220 | 2.94 | 24.7 |
| 2 | a bare echo | 18; 56; 95 | 19; 58; 98 | 1.0 | |
| 2 | Valkey | 67; 178; 2,762 | 70; 186; 2,630 | 0.44 | |
| 2 | 0.4.0 | 203; 847; 2,970 | 1,018; 2,946; 7,703 | 2.92 | 23.1 |
| 3 | a bare echo | 29; 117; 809 | 31; 120; 831 | 1.0 | |
| 3 | Valkey | 85; 833; 2,935 | 88; 841; 2,939 | 0.49 | |
| 3 | 0.4.0 | 1,475; 11,954; 21,467 | 7,634; 28,576; 39,049 | 2.56 | 19.5 |

The aim for the reads' p99 was 0.7 of Valkey's, and it is 3.7 and 4.8 times that. We suspect [the round to the backups](hidden-pauses.md), but took no profile.

## Breadth and disk bytes, on a starved host

All of these ran at once on separate cores, while the processors waited 177 s for the host, so **we discount their rates**. Time ran out before hashes of 68 fields, sorted sets and `SETRANGE` had been measured for their disk bytes.

| at 87% full, with 100 MB/s | MB/s at 3,750 writes a second | bytes a write | flooded, writes a second | then the log over its live entries |
|---|---|---|---|---|
| `SET` of 500 bytes | 29 | 7,771 | 36,370 | 1.66 |
| `SET` of 20 bytes | 5 | 1,467 | 93,649 | 1.21 |
| `HSET` of 20 bytes, hashes of 30 | 8 | 2,184 | 41,944 | 1.26 |

Each case below is one round of 0.3 s on nine cores, as our rate over Valkey's. The geometric means are 0.64 and 0.63. Two cases with TLS are missing: Valkey did not start for them beside 0.1.0, and the run of 0.4.0 reached its time limit there.

| case | 0.4.0 | 0.1.0 |
|---|---|---|
| GET 100 B, one client | 0.54 | 2.59 |
| GET 100 B, unpipelined | 0.73 | 1.53 |
| GET 100 B | 0.58 | 1.47 |
| MGET of 20 | 0.46 | 1.12 |
| SCAN, 100 at a time | 0.48 | 0.77 |
| connect, GET, close | 0.59 | 1.02 |
| PUBLISH to 50 subscribers | 1.03 | 0.85 |
| proxy: GET 100 B, unpipelined | 0.85 | 0.87 |
| proxy: GET 100 B | 0.85 | 0.95 |
| SET 100 B, one client | 0.59 | 0.62 |
| SET 100 B, unpipelined | 1.63 | 0.88 |
| SET 100 B | 1.30 | 1.59 |
| proxy: SET 100 B | 0.45 | 0.80 |
| proxy: SET 100 B over many slots | 0.82 | 0.45 |
| MSET of 10 | 0.40 | 0.87 |
| SET 100 B with EX | 1.40 | 0.92 |
| INCR of one hot key | 0.64 | 0.78 |
| GET 16 B | 0.66 | 1.39 |
| GET 1 kB | 0.79 | 0.75 |
| GET 16 kB | 0.75 | 0.95 |
| GET 256 kB | 0.42 | 0.49 |
| proxy: GET 16 kB | 0.42 | 0.62 |
| GETBIT in 256 kB | 0.51 | 0.07 |
| SET 16 B | 1.08 | 1.56 |
| SET 1 kB | 0.74 | 1.64 |
| SET 16 kB | 0.64 | 0.65 |
| SET 256 kB | 0.93 | 0.78 |
| SETRANGE in 256 kB | 0.22 | 0.01 |
| SETBIT in 256 kB | 0.25 | 0.01 |
| EXPIRE of 16 kB | 0.22 | 0.11 |
| APPEND 50 B to 64 kB | 0.61 | 0.03 |
| HGET, hashes of 30 | 0.67 | 0.99 |
| HGETALL, hashes of 30 | 1.56 | 2.96 |
| HGETALL, hashes of 500 | 1.65 | 1.51 |
| HGET, hash of 500,000 | 0.47 | 0.56 |
| HSET, hashes of 30 | 0.82 | 0.39 |
| HINCRBY, hashes of 30 | 0.82 | 0.50 |
| proxy: HINCRBY, hashes of 30 | 0.60 | 0.66 |
| HSET, hash of 500,000 | 0.85 | 0.59 |
| ZSCORE, set of 500,000 | 0.33 | 0.96 |
| ZREVRANK, set of 500,000 | 0.66 | 0.53 |
| ZREVRANGE top 100, set of 500,000 | 0.74 | 0.68 |
| ZREVRANGE top 10, sets of 50 | 0.58 | 1.26 |
| ZADD, set of 500,000 | 0.46 | 0.43 |
| ZINCRBY, set of 500,000 | 0.40 | 0.62 |
| ZADD, sets of 50 | 0.43 | 0.50 |
| LRANGE of 100, list of 100,000 | 0.68 | 0.80 |
| SISMEMBER, set of 200,000 | 0.32 | 0.48 |
| SINTER of two sets of 100 | 4.94 | 2.59 |
| XRANGE of 20, stream of 50,000 | 1.04 | 0.73 |
| LPUSH and RPOP, list of 100,000 | 0.34 | 0.29 |
| SADD and SREM, set of 200,000 | 0.24 | 0.34 |
| XADD with MAXLEN 10,000 | 0.52 | 0.47 |
| DEL of hashes of 10,000 | 0.18 | 0.46 |
| Lua: a loop of 1,000 steps | 0.28 | 0.52 |
| Lua: rate limiter | 1.60 | 1.60 |
| Lua: lock, then compare and delete | 1.00 | 1.09 |
| Lua: cjson inventory edit | 1.54 | 1.37 |
| MULTI of three writes | 1.02 | 0.93 |

## Figures that left the manual

[comparison.md](comparison.md) has the earlier comparison with Valkey. In builds before 0.1.0, TLS added about 25 µs to a read (`traffic --tls`), and a running snapshot raised the p99 of reads by up to 30% (`traffic --snapshots FOLDER`). A snapshot of under 1 GB ran at 82 MB/s.
