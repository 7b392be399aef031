# What the fixes in 0.7.0 cost

**Summary.** These runs show no cost, but they cannot rule one out. We discount four of the six, because the host withheld 24 to 108 s of processor time from each.
In the one pair that is left, the new build was about as fast as release 0.6.0 or faster, and a crash froze keys for 18 ms in both.
That shows no gain either: it is one pair, and in every pair the host withheld more from the old build.

Release builds of `88878fe3` (release 0.6.0) and `4ec08e29` (a development build of 0.7.0) ran by turns, the old one first, three times each and with no run to warm up.
The clusters and their clients shared one otherwise idle virtual machine of 32 AMD EPYC cores and 128 GiB, over loopback. The benchmark's source is the same in both commits.

## The command

A run took 87 to 111 s. Writes waited for syncs, which is the default. The benchmarks check their answers, and no request failed or got a wrong one.

```sh
cargo build --release --locked -p scatterback-bench
bench=target/release/scatterback-bench
$bench sidecar speed --durability disk --seconds 1.5
$bench traffic --nodes 4 --mix ycsb-a --rate 500 --keys 20000 --seconds 5
$bench payments --scenes hot
$bench recovery --fault kill --segment-size 8MiB --warm-up-seconds 5 --svg target/kill.svg
```

## Every run

The columns are in the order of the runs. A cell with three figures has the three rounds of `sidecar speed`. Pipelined means 16 connections with 64 requests each.

| | 0.6.0, run 1 (discounted) | new, run 1 (discounted) | 0.6.0, run 2 (discounted) | new, run 2 (discounted) | 0.6.0, run 3 | new, run 3 |
|---|---|---|---|---|---|---|
| Processor seconds that the host withheld | 107.7 | 50.4 | 73.4 | 24.2 | 3.7 | 0.5 |
| Processor seconds used | 890 | 673 | 780 | 678 | 647 | 683 |
| **`sidecar speed`, at a node** | | | | | | |
| A lone `GET`, median µs | 118 134 86 | 94 118 95 | 94 71 124 | 138 121 116 | 93 102 105 | 77 80 94 |
| A lone `GET`, p99 µs | 293 450 216 | 259 355 326 | 282 181 398 | 432 322 387 | 259 283 356 | 182 192 270 |
| A lone `SET`, median µs | 1108 1642 1011 | 711 1225 815 | 711 547 1242 | 1426 762 898 | 713 713 678 | 425 494 690 |
| Pipelined `GET`s, thousands a second | 3712 2861 3594 | 3031 1530 2637 | 3949 4567 2556 | 2415 4512 2775 | 4124 4218 4613 | 4650 4558 4370 |
| Pipelined `SET`s, thousands a second | 306 192 254 | 281 217 283 | 372 416 301 | 249 344 222 | 287 362 426 | 428 402 371 |
| The same, with one slot for each connection | 318 248 306 | 267 291 318 | 398 480 252 | 272 365 273 | 377 349 475 | 477 470 393 |
| **`sidecar speed`, through the proxy** | | | | | | |
| A lone `GET`, median µs | 305 117 131 | 317 115 109 | 93 90 152 | 310 115 147 | 110 104 96 | 80 95 96 |
| A lone `GET`, p99 µs | 655 491 720 | 689 405 464 | 403 224 746 | 685 419 579 | 460 345 240 | 193 211 287 |
| A lone `SET`, median µs | 1698 1204 1331 | 1437 1051 1211 | 886 1127 1315 | 1576 1101 1405 | 1113 1237 1157 | 687 732 715 |
| Pipelined `GET`s, thousands a second | 1478 1531 1389 | 1425 1346 1278 | 1627 1641 1457 | 1471 1594 1144 | 1719 1318 1884 | 1925 1755 1662 |
| Pipelined `SET`s, thousands a second | 152 178 132 | 170 164 161 | 214 173 169 | 150 123 122 | 158 138 175 | 217 232 191 |
| The same, with one slot for each connection | 344 567 338 | 353 404 391 | 500 372 395 | 319 311 312 | 431 368 371 | 489 482 484 |
| A bare round trip, without the store, µs | 34 57 29 | 38 49 36 | 28 37 43 | 52 48 46 | 35 42 44 | 27 30 39 |
| **`traffic`: 500 requests a second from the Rust client, values of 1 kB** | | | | | | |
| A read, median µs | 334 | 266 | 295 | 334 | 206 | 211 |
| A read, p99 µs | 690 | 628 | 629 | 783 | 504 | 443 |
| A write with `ONCE`, median µs | 1662 | 1379 | 1588 | 1561 | 1156 | 1072 |
| A write with `ONCE`, p99 µs | 2828 | 2447 | 2640 | 2894 | 2460 | 1976 |
| **`payments`: 1,500 clients pay into one key through the proxy** | | | | | | |
| Thousands a second | 10.5 | 11.7 | 9.7 | 12.9 | 13.1 | 14.8 |
| Median ms | 141 | 129 | 157 | 112 | 108 | 100 |
| p99 ms | 172 | 160 | 188 | 149 | 173 | 134 |
| **`recovery`: one of 21 masters is killed with 1 GB** | | | | | | |
| The freeze, ms | 23 | 34 | 19 | 17 | 18 | 18 |
| Until a burst of thousands of keys has answered too, ms | 60 | 126 | 51 | 52 | 50 | 47 |
| The worst wait of other keys, ms | 90 | 55 | 546 | 28 | 21 | 23 |
| Until all is in memory, s | 1.5 | 1.7 | 1.6 | 1.4 | 1.3 | 1.0 |
| Until there are three copies of everything, s | 29.1 | 15.8 | 21.8 | 15.8 | 15.4 | 15.3 |

Some figures of the discounted runs are worse for the new build, although the host withheld less from it:

- In both pairs, the median round of pipelined `GET`s was 27 to 30% slower at a node, and 9 to 10% through the proxy.
- In the second pair, it was slower by the median round in every row of `sidecar speed`. So was the bare round trip.
- Its first run had the longest freeze and the slowest burst.

We know only how much the host withheld from a whole run, and not which benchmark lost it.

## What was not measured

- The p99 of a lone `SET`, which `sidecar speed` does not report. The writes of `traffic` are the nearest figure at a node, and there is none through the proxy.
- Plain writes to one hot key. Each payment is a script that also takes from a random account, nearly always in another slot.
- Any fix by itself. The figures are for all 138 commits between the two builds together.
- Silent failures, overload, memory, TLS, large values, publish and subscribe, and a real network.
