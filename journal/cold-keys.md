# Many cold keys from a long log

**Summary.** After a restart of everything, a recovery master has to fetch 15,000 keys a second from a log of 7,150 segments. It managed 1,200 to 2,800.
It now answers all 15,000. The aim of a p99 of 20 ms is met on one connection, in most seconds through a proxy, and not on 2,000 connections.

## The causes, and what was done

1. **A look-up searched every directory.** They are now merged into about 16 hash tables, which name the segments worth searching ([`locator.rs`](../crates/master/src/takeover/locator.rs), 1b9b8e4b). That takes 5.3 more bytes for each entry, until its segment is replayed.
2. **Every held request ran again when any key came.** Each now waits for its own look-up. One that needs no question, as for an absent key, ends within the request (1b9b8e4b).
3. **The replay made every turn long.** It earned 300 MB/s for the time since its last turn, which is nearly what it can do. A connection gets about 70 requests in a turn. It now earns half of that, and pays for entries too (bc592df6, 5a991ee9).
4. **A proxy's other keys queued behind cold ones.** A slot that is not ready gets its own links (71c9de41).
5. **A backup kept only 32 MB of block tables,** and after a restart at full size it needs 114. Each miss reads a whole directory. We found that by reading, and have not measured it (5535f354).

A hot *slot* cannot be replayed first, since every segment has some of it. So the dead *log* with the most look-ups goes first. Its gain is not measured.

| a look-up by | verdict |
|---|---|
| one table for each slot | It cannot be freed as the replay advances, and a slot of small keys has a hundred cells for each fingerprint. |
| tables only, built as directories come | At 14 to 22 ns a cell in a test build, every freeze at full size would get 35 to 55 ms longer. |
| all directories' buckets side by side, scanned with vector instructions | It still reads 450 kB for each key. |
| **directories at first, and tables once those pay** | Built. The others were ruled out by arithmetic. |

False hits still grow with the log, since a cell has 20 bits. By calculation, about one look-up in ten that passes 7,150 segments reads a block in vain.

## Measured

One slot had 7 million keys in 7,148 segments. These are single runs of a release build with the changes up to 71c9de41, side by side on ten or eleven cores each. Times are in ms.

| 15,000 reads a second | answered before | now | p99 of each second, from the third after the crash | longest wait | the node's own reads: p99 of one second, longest |
|---|---|---|---|---|---|
| one connection | 2,770 of 7,500 | all | 5 to 11 | 320 | 3, 39 |
| 2,000 connections | 1,220 | all | 10 to 50 | 1,049 | 28, 74 |
| through a proxy | 2,380 of 7,500 | all | 9 to 56 | 388 | 5, 84 |

A test build on a busy machine answered 10,200 and 10,600 a second with only the first two changes, which is how we found the third. Through a proxy it answered 8,100, and later 10,400. We have no figures for each change by itself.

## Mistakes

- **A key that is written often has thousands of cells with one signature.** They piled up, a turn of merging took up to 600 ms, and five heirs in a row were declared dead. No test had such keys. A table now names only a signature's first eight segments (930fbe4d).
- **Merging first made a single crash slower.** Among 400 nodes only some dozens of requests wait at each heir. In [the model](full-size.md), beside release 0.3.0, every key was back after 270 ms against 206.
  Look-ups now wait for the merging only in a large pile, which gave 160 against 142 (896da2cb). So that case still pays about 18 ms.

## A master of 20 GB

One master had 135 million keys of 148 bytes in 14 slots, and was killed under 19,000 requests a second. Its 14 heirs shared 32 cores, and had disks of 1 GB/s in memory. This is one run of 3c009444.

| | measured | the model |
|---|---|---|
| the directories were loaded, after the death | 1,186 ms | 113 ms |
| the longest wait of a read, and of a write | 1,251 ms, 83 ms | 486 ms |
| all was in memory | half, when we stopped after 7 s | 6.4 s |

**So the model fails this check by a factor of ten.** Our guess is the backups' cache, which the model lacks. Each had 45 MB of directories and kept 16, so heirs that drift apart have them read up to 14 times.
That cache now grows with the node (4f617418), but the run was not repeated. The cache of segments, 96 MB, may slow the replay in the same way.

## Not built

**Replay on several threads.** A slot of 9.6 million keys came in at under a million a second, while [the replay alone](replay.md) does four million. So the thread's own work is not the first limit, and that should be found first.

**Heirs that hold the directories beforehand.** Among 400 they would spare at most the 90 ms from the manifest to the last directory. Among 1,000, most of the wait comes after the directories.
