# A write costs what it changes

**Summary.** The log compares a value with its key's last one, and appends the difference as a *patch*. Only the disks have patches. Memory keeps whole values, so no reader and no type of value knows of them.
Small changes to hashes and strings now take about 10 MB/s of a disk, where they took 48 to 100. Sorted sets still take 35, and the processor's time for large collections has hardly changed.

## The problem

Changing 20 bytes of a hash of 2 kB appended all of it. Three copies, the journal and the cleaner multiply each byte by about twelve, so 3,750 such writes a second took 99 MB/s of a disk of 100 MB/s. `SETRANGE`, `APPEND`, `EXPIRE` and the leaves of large collections had the same fault.

## The options

The figures in this table are calculated, for that hash in a node that is 87% full.

| option | appended for each write | what else it costs | verdict |
|---|---|---|---|
| Pages of 256 bytes. | 300 B | 18% more memory, and three look-ups for each read. | Memory is what the design exists to save. |
| A second hidden key with all changes since the whole entry. | 360 B | 10 to 18% more memory, and two look-ups and a copy for each read. A key on demand takes two reads. | It needs no change to the log. But the node would reach its limit of 95%, and go back to whole writes. |
| A hidden key for each change. | 190 B | A look-up for each patch in every read. | Reads are four fifths of the load. |
| **Patches on disk, and whole values in memory.** | 65 to 190 B | About 10 bytes for each segment of a chain. A key on demand takes up to 16 reads. | Chosen. |

Commands could say what they change, but every type would need its own kinds of patch, and a transaction would have to add them up. Comparing bytes is one rule for all, also for receipts, branches and scripts that rewrite JSON.
The comparison finds up to 16 separate edits, since a new score removes an item in one place and inserts it in another.

A request that has read no key is never compared. That spares a plain `SET` the cache misses on the old value, and keeps it from depending on an older segment.

## The cleaner

A patched value, a *composite*, pins the segments of its chain. A merge of one of them *folds* it, which is to write it whole. So cleaning has become a checkpoint: it goes round the whole entries, and the segments of old patches then cost nothing to drop.
Patches count as garbage, so the bound of 20% holds as before. A segment's score goes by all that a merge would write, since a young segment of patches can pin thirty times its size.

- **Merges used to be independent.** Once a merge has folded a value, the rest of its chain looks like garbage, although the disk needs it until that merge is done. So a merge now waits for earlier ones that have folded.
- **An unsaved composite is not folded,** because a woken master could not undo it. A hot key would always have one, so a write whose chain is being merged is appended whole.
- **Folding frees no memory by itself.** It leaves garbage in other buffers, so it gives way while compaction is behind.

## Recovery

Applying each patch as it comes would leave a whole value of garbage for each, and copy that to three disks. So a replay holds patches until their base comes, which is the usual order, or until the key is asked for or the log ends.
Held patches count against `--memory`, [which they did not at first](bugs/room-on-disks-and-in-memory.md). Most stand for values that have yet to take their own room.

A patch may have a quarter of its value's size, and a chain half. So a chain of a value of 500 bytes has about three patches, and only values of 2 kB reach fifteen.

After an accepted loss, a patch whose base is missing is lost too. So a lost segment can cost later writes to its keys, which it did not before.

## Measurements

**The log alone** (`crates/log/tests/log/patches.rs`, with 32 MiB, 87% full, uniform keys). Bytes for one replica, for each change of 20 bytes, cleaning included:

| value | whole | patches (4a8e20a1) | with even folding (6fd2666e) |
|---|---|---|---|
| 400 B | 1,400 | 391 to 424 | 481 |
| 900 B | 2,968 | 440 | 452 |
| 2 kB | 6,310 | 453 | 435 |
| 4 kB | 12,022 | 436 | 442 |

**Four real nodes** of 256 MiB, 87% full, each with 3,750 writes a second. Each figure is one run, in MB/s of a disk. The aim was 20. The first column is from release 0.1.0. The runs followed a shorter warm-up than that one.

| write | before | e21a9844, quiet machine | a development build, busy machine |
|---|---|---|---|
| `HSET` in 1 kB | 48 | 9 | not run |
| `HSET` in 2 kB | 99 | its warm-up did not end in time | 21 |
| `SETRANGE` in 4 kB | 100 | 10 | 20 |
| `ZADD` in sets of 5,000 | 48 | 35 | 40 |

On the busy machine the cleaner was probably still catching up with the warm-up. Flooded there, the hashes of 2 kB took 41,000 writes a second where they had taken 10,300, with the log at 1.26 times its live entries where it had been 1.64.
**Flooded `ZADD`s came out worse:** 10,600 a second with the log at 1.74, against 15,100 and 1.60 on another machine. We have not found why. Leaves are barely large enough to be patched, and merges that fold are copied one at a time.

**Against Valkey with two replicas,** pipelined, as our rate divided by its rate. Each is the median of three rounds of half a second, and Valkey's own rates varied by up to 17% between the two runs.
Strings in chunks are the first column, and patched chunks the second. So chunks and patches are no alternatives: chunks bound the time, and patches the disk's bytes.

| case | 45b0e95f | e21a9844 | disk bytes for each byte sent |
|---|---|---|---|
| `GETBIT` in 256 kB | 0.09 | 0.50 | |
| `SETRANGE` in 256 kB | 0.23 | 0.46 | from 161 to 25 |
| `SETBIT` in 256 kB | 0.30 | 0.40 | from 120 to 21 |
| `APPEND` to 64 kB | 0.63 | 0.61 | from 105 to 56 |
| `EXPIRE` of 16 kB | 0.06 | 0.28 | from 1,918 to 82 |
| `HSET`, hashes of 30 | 0.35 | 0.54 | from 79 to 13 |
| `HGET`, hashes of 30 | 0.66 | 0.53 | |
| `HSET`, hash of 500,000 | 0.45 | 0.50 | from 40 to 18 |
| `ZADD`, set of 500,000 | 0.29 | 0.39 | from 70 to 46 |
| `ZADD`, sets of 50 | 0.67 | 0.59 | from 55 to 17 |
| `ZSCORE` and `ZREVRANK`, set of 500,000 | 0.44 and 0.37 | 0.41 and 0.41 | |
| `LPUSH` and `RPOP` | 0.28 | 0.27 | from 34 to 20 |
| `SADD` and `SREM` | 0.28 | 0.24 | from 49 to 25 |
| `XADD` with `MAXLEN` | 0.58 | 0.55 | from 21 to 14 |

**The aims of 1.0 for large collections and 0.6 for the worst case are missed.** A composite is still a copy of the whole value, and each level of a tree is still a look-up. The profiles are flat, with nothing above 9% but the checksums of long strings.
The second column also has larger leaves for sorted sets, fewer descents (c5ed1536), and checksums for the blocks of long strings (b2df2eb3). We did not measure those apart, but `GETBIT` owes its gain to the last alone. Nothing on the path of that `HGET` was meant to change.

**The freeze.** One of seven nodes, with 20,000 hashes of 2 kB, was killed. Each line is one run of a development build on a very busy machine, in ms. Every field of every hash was right afterwards.

| | first key | 200 keys | all in memory |
|---|---|---|---|
| never patched | 9 | 28 | 248 |
| 15 random changes for each key | 15 | 52 | 389 |
| those 200 keys have 14 patches each, all in different blocks | 12 | 63 | 245 |
| never patched, with seeks of 8 ms | 170 | 443 | 496 |
| 14 patches, with seeks of 8 ms | 270 | 590 | 694 |

A chain's blocks are read one after another. The directories name them all, so they could be read together.

## What we got wrong

- **We expected the checkpoint to be smooth.** Real nodes wrote 30 MB/s for ten seconds, and then 6. No segment of patches is free until nearly all its keys are folded, so the garbage does not answer to the cleaner's work until the end.
  The cleaner now also goes by the patches in current chains, which answer at once. In the log alone, stretches of 20,000 changes to 2 kB went from 68 to 1,498 bytes each to 415 to 466.
- **A block's checksum was kept by its entry's number, and a mismatch stopped the node.** The cleaner changes an entry's header, so a plain `GETRANGE` stopped healthy nodes until c3ec9322. An audit and a review both found it. No test had read part of a string before and after a merge.
- **We used for writes a guess that had been made for reads.** Guesses named a collection by its id, which two slots can share after a recovery. A pipelined `ZADD` then corrupted the set, until 46262e79. The same review found it.
