# The index, and the pages under the log

A key may cost 40 bytes beyond its name and value. The entry's header takes 23. A slot may hold eight million keys
or one, must be scanned and dropped by itself, and must never make the serving thread pause.

Each slot has small tables of 8-byte cells, sorted by hash (79b05c0). A library's table was not tried: its sizes
are powers of two, so a cell costs anything from 10 to 21 bytes, and it has no order for `SCAN` to rest on. Ours
can have any size, and costs 9 to 13.

| bytes a key beyond 24 + 100 | |
|---|---|
| a real node's resident memory, 7 million keys in one slot | 35 |
| Valkey 9.1, in the same run | 71 |
| the log's own account: 1, 160 and 16,384 slots | 33.7, 33.6, 34.3 |

**A mistake.** At first `-OOM` went by the index's actual size. Tables grow in steps, so a master whose number of
keys stayed the same, with deletes and new keys, was refused when its tables happened to be roomy. The limit now
counts 11 bytes a cell, whatever the tables are doing.

## Huge pages lost

Small programs had shown replay four times faster on huge pages. That holds only for memory which the virtual
machine's host has not taken back, and a recovery comes after a quiet spell. `measure replay 512 8192 160 ...` after
a pause of 4 s, three runs each, load about 35:

| pages | 100 B: MB/s | 1 kB: MB/s | longest turn | a random read, 100 B |
|---|---|---|---|---|
| **4 KiB** | 195-271 | 601-700 | 1.3-9.7 ms | 1.2-1.6 µs |
| huge, for buffers (31e0783, removed in d75ea26) | 151-219 | 278-385 | 9-17 ms | 0.8-1.0 µs |
| huge, for the index too | 147-205 | 196-306 | 10-28 ms | 0.7-1.2 µs |

They do make reads a quarter faster, and on bare metal they deserve another try. But one fault stops the serving
thread for milliseconds, and compaction could no longer give back part of a buffer cheaply.

Taking small pages eight at a time (45076dc) raised replay of 1 kB values from 519-691 to 697-854 MB/s (four runs
each, load 40). It did nothing measurable for 100 B values, which are bound by cache misses; nor did taking 32 at a
time, or keeping tables emptier. Sizing the tables for a replay seemed not worth it, but [later was](replay.md).
