# The index of keys, and the pages under the log

**Summary.** A master finds each key's entry in its log through an index. Our budget was 40 bytes for each key beyond
its name and value, and the entry's header takes 23 of those. A slot may hold eight million keys or one. It must be
possible to scan or drop one slot without touching the others, and resizing must never make the serving thread pause. So
each slot has small tables of 8-byte cells, sorted by hash (79b05c0). A key then costs 35 bytes, against 71 in Valkey.
We also tried keeping the log in the kernel's huge pages, which made a recovery's replay slower.

## Why not a library's hash table

We did not try one. Its sizes are powers of two, so a cell costs anything from 10 to 21 bytes, and it has no order for
`SCAN` to rest on. Our tables can have any size, and a cell costs 9 to 13 bytes.

| keys of 24 B with values of 100 B | further bytes a key |
|---|---|
| a real node's resident memory, 7 million keys in one slot | 35 |
| Valkey 9.1, in the same run | 71 |
| the log's own account: 1, 160 and 16,384 slots | 33.7, 33.6, 34.3 |

**A mistake.** At first the limit for `-OOM` went by the index's actual size. But tables grow in steps. So a master
whose number of keys stayed the same, with deletes and new keys, was refused writes when its tables happened to be
roomy. The limit now counts 11 bytes for each cell, whatever the tables are doing.

## Huge pages lost

Small programs had shown a replay to be four times faster on huge pages. That holds only for memory which the virtual
machine's host has not taken back, and a recovery comes after a quiet spell. So we ran `measure replay 512 8192 160 ...`
after a pause of 4 s, three times each, at a load of about 35.

| pages | replay of 100 B values, MB/s | of 1 kB values | longest pause of the serving thread | a random read, 100 B |
|---|---|---|---|---|
| **4 KiB** | 195-271 | 601-700 | 1.3-9.7 ms | 1.2-1.6 µs |
| huge, for buffers (31e0783, removed in d75ea26) | 151-219 | 278-385 | 9-17 ms | 0.8-1.0 µs |
| huge, for the index too | 147-205 | 196-306 | 10-28 ms | 0.7-1.2 µs |

Huge pages do make reads a quarter faster, and on bare metal they deserve another try. But one page fault stops the
serving thread for milliseconds, and compaction could no longer give back part of a buffer cheaply. They came back later
for large logs' new writes, with [another thread to fault them in](replay.md#each-change-by-itself).

Faulting in small pages eight at a time (45076dc) raised the replay of 1 kB values from 519-691 to 697-854 MB/s, in four
runs each at a load of 40. It did nothing measurable for values of 100 B, which are bound by cache misses. Nor did
taking 32 pages at a time, or keeping the tables emptier. Sizing the tables for a replay in advance seemed not to be
worth it, but [later it was](replay.md#each-change-by-itself).
