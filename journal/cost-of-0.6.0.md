# What the fixes of 0.6.0 cost

**Summary.** Dated writes, the steady time and kept messages together cost scattered `SET`s 5 to 9% in the median, and other writes nothing that
these runs can show. Pipelined direct reads were 11% slower in the median, which we had not expected and have not traced.

We timed `add62693` and `f5becd65` alternately, three times each, on a quiet virtual machine of 32 AMD EPYC cores. Each run started
`local up --nodes 4 --memory 2GiB --disk-rate 0 --rebalance off` with its disks in memory, and used `valkey-benchmark` with a million
random keys and values of 100 bytes. Direct requests all went to one slot. That tool stops at an error, but does not compare values.

The figures are thousands of requests a second, in the order of the runs. In the first pair, the host withheld 10 s of processor time from
0.5.0 and 1 s from 0.6.0, and 0.1 s in each other run. So that pair counts for little.

| request | clients × depth | 0.5.0 | 0.6.0 | ratio of medians |
|---|---|---|---|---|
| direct `SET` | 32 × 32 | 495, 561, 545 | 320, 527, 499 | 0.92 |
| direct `GET` | 32 × 32 | 554, 827, 852 | 529, 791, 735 | 0.89 |
| direct `SET` | 50 × 1 | 56, 68, 75 | 55, 76, 65 | 0.95 |
| direct `SET` | 1 × 1 | 4.0, 5.1, 4.7 | 4.8, 4.8, 4.2 | 1.03 |
| direct `INCR` of one key | 32 × 16 | 457, 501, 470 | 472, 474, 380 | 1.00 |
| proxy, `SET` | 32 × 32 | 379, 435, 437 | 397, 415, 393 | 0.91 |
| proxy, `SET` | 50 × 1 | 52, 63, 60 | 64, 54, 55 | 0.92 |
| proxy, `GET` | 50 × 1 | 54, 70, 63 | 75, 54, 69 | 1.09 |
| proxy, `HSET` | 50 × 1 | 42, 62, 57 | 61, 61, 57 | 1.07 |
| proxy, `SET` of one key | 50 × 1 | 48, 65, 73 | 66, 68, 64 | 1.01 |
| proxy, `DEL` of absent keys | 50 × 1 | 46, 58, 65 | 63, 60, 59 | 1.03 |
| proxy, `PUBLISH` to nobody | 50 × 1 | 56, 69, 76 | 71, 72, 69 | 1.03 |

Every median of 0.6.0 lies within the range of 0.5.0, so none of these ratios is certain. The three changes were timed only together. A key that
two proxies contest, the Rust client and large values were not timed here. [Abandoned writes](abandoned-writes.md) has its own figures from a busy machine.
