# Cheaper writes, and what each request costs

**Summary.** A push, a pop and an `XADD` now take half the instructions, since most write only their header. A root's tally lies in the header too.
The largest gain was in no count: a busy log now uses its cleaned buffers again, which makes large and patched writes two to three times as fast.
Over 36 kinds of request the instructions have fallen by a fifth, and collections write a tenth to a fifth fewer bytes.
Against Valkey this work alone raised the mean from 0.62 to 0.69, and lists from 0.26 to 0.48. That is far from the aims, which were 1.3 and 0.7.

## The problem

Over 61 kinds of request, release 0.5.0 reached 0.68 of Valkey's rate. Lists had 0.23, streams 0.57, `ZADD` 0.30 and reads of large collections 0.34. The profiles were flat.
Timings on our shared machine differ by more than most changes gain, so we first built [a benchmark that counts instructions](../testing/paths/src/main.rs) (8b8e429c).
It runs the client port and the log with its cleaner, without sockets, under valgrind.

It has two blind spots. Valgrind has no AVX-512, so a checksum of a page counts several times what it costs. And it sees neither cache misses nor the kernel. `--time` shows those.

## What each change gained

Instructions for one request, in thousands. Each column adds its change to those before it, and an empty cell was not counted.

| | at first | look-ups and appends (3a54510b) | ends (d5f279b5) | words, replies, branches (da29e8d5) | Lua, ties, parser (9f617cb2) | roots' tallies (19032a9c) |
|---|---|---|---|---|---|---|
| `GET` | 5.4 | 5.3 | | 5.2 | 5.3 | 5.3 |
| `SET` | 12.5 | | | 11.6 | | 11.7 |
| `SET` in `ONCE` | 23.5 | | | 20.0 | | 20.1 |
| `INCR` | 11.1 | 10.1 | | 9.5 | 9.7 | 9.7 |
| `MSET` of 10 | 154 | | | 151 | 103 | 103 |
| `HGET`, large hash | 14.0 | 10.2 | | 9.6 | 9.7 | 9.8 |
| `ZREVRANK` | 30.0 | 21.2 | | 20.0 | | 20.4 |
| `ZADD`, large set | 106 | 88 | | 87 | | 80 |
| `SADD` and `SREM` | 97 | 82 | 80 | 76 | | 70 |
| `LPUSH` and `RPOP` | 90 | | 48 | 46 | | 46 |
| `XADD` with `MAXLEN` | 74 | | 39 | 34 | | 35 |
| Lua, a loop of 1,000 | 676 | | | 675 | 376 | 377 |
| Lua, editing JSON | 241 | | | 238 | 187 | 188 |

The bytes for one replica fell from 981 to 789 for a push and a pop, from 1,004 to 886 for `XADD`, from 982 to 894 for `ZADD`, and from 623 to 564 for `SADD` and `SREM`.

Nanoseconds, on ten times the data. The three builds ran at the same time on a busy machine, once each. The first counted wall time, and the others their thread's.

| | at first | with ends | with reused buffers and prefetched keys (da29e8d5) |
|---|---|---|---|
| `SET` of 16 kB | 22,500 | 22,700 | 6,900 |
| `EXPIRE` of 16 kB | 25,300 | 25,200 | 8,100 |
| `HSET`, hashes of 30 | 5,100 | 4,900 | 2,900 |
| `SETBIT` in 256 kB | 6,800 | 6,200 | 4,300 |
| `LPUSH` and `RPOP` | 14,500 | 8,200 | 6,800 |
| `XADD` with `MAXLEN` | 10,100 | 5,900 | 5,100 |
| `MGET` of 20 | 15,300 | 15,200 | 8,100 |

These overstate the gain of reuse for a large node, where another thread already prepared some of the pages.

## Against Valkey

One pass over 59 kinds of request on a borrowed machine, with three rounds of 0.3 s each, from 49fe681a to 71fc637a. That is before the port threads and the roots' tallies.
Other machines took its processors during the rows that are marked.

| share of Valkey's rate | before | after | aim |
|---|---|---|---|
| `LPUSH` and `RPOP` (marked) | 0.26 | 0.48 | 0.7 |
| `XADD` | 0.52 | 0.53 | 1.2 |
| `ZADD` (marked) | 0.33 | 0.56 | 0.6 |
| `HGET`, large hash (marked) | 0.39 | 0.38 | 1.2 |
| `ZSCORE` (marked) | 0.45 | 0.74 | 1.2 |
| `SET` of 256 kB | 0.45 | 0.99 | |
| `MSET` | 0.65 | 1.04 | |
| `SADD` and `SREM`, the worst | 0.22 | 0.24 | 0.4 |
| geometric mean | 0.62 | 0.69 | 1.3 |

`XADD` rose from 44,000 to 73,000 a second, and Valkey's rate rose with it, which shows how much one pass can be trusted.

A later pass timed 31779224, which has the port threads, in the same way on a virtual machine of 32 cores. Its host withheld up to 16 s in each 85, so the figures are rough. It left out `ZINCRBY`, `ZADD` on small sets and `MULTI`, which flatters the mean.
The mean of 58 kinds was 1.10, and 0.45 for each second of processor time. Lists had 0.44, `XADD` 0.75, `ZADD` 0.34, `HGET` of a large hash 1.36 and `ZSCORE` 1.66.
The worst were `DEL` of large hashes with 0.22, `EXPIRE` of 16 kB with 0.27, and `SADD` and `SREM` with 0.34. So of the aims above, only the large reads' are met.

## The ends of lists and streams

A push wrote a leaf, three tallies and the header. We weighed three layouts on paper, for items of 100 bytes.

| option | verdict |
|---|---|
| The two end leaves are pages that the header names. | It spares the tallies, but a push is still two entries. |
| Both end leaves lie in the header. | A pop needs no descent. But the header averages 1 kB, which every command checks, copies and compares. A capped stream changes it in three places, and like entries mislead the search for a patch. |
| **New items wait in the header, and popped ones are skipped.** | Chosen. The header is half as large, a trim reads no page, and the tree keeps its format, its counts and its sum. A pop still descends to read its item. |

Any other change first settles both ends, so no other code had to learn of them. Readers by rank, snapshots and the check after a loss did.
A stream skips nothing at its back, where `XSETID` could then allow an id below a skipped one. A stream with groups has no ends, since each delivery would write them again.
Items of over 256 bytes do not wait: each is written again with every later one, which by our sums then costs more bytes than its tallies.

## One tally for a tree

The plan was one tally in the header for all of a tree's branches, and we had guessed that it would double `ZADD`. But a set of 500,000 has about 600 lowest branches.
A header of any useful size meets each of them once, and must then write its tally all the same. By our sums the whole design saves 11%, for an eviction policy and further round trips in a recovery.
**Only the root's tally moved**, which saved 8%, and needs neither. Up to about 40 kB a tree has no other.

## Memory that is used again

The kernel took a quarter of the serving thread for `SET`s, and nearly half for `EXPIRE` of 16 kB. The cleaner gave each page back, and the next buffer had it cleared and mapped again.
Now a buffer that is being emptied keeps its pages for the next one, while the log opens two buffers a second. That takes at most eight segments, and a third of the free memory.
The allowance is judged again at each step, so a full log still cleans without a reserve.

## What had been lost since 72ec694d

We ran the same benchmark on that commit.

| | 72ec694d | before this work | now | what had come |
|---|---|---|---|---|
| `GET` | 4.1 | 5.4 | 5.3 | The door's stamp, the check of freshness, dates to pass over, and larger structures for each request. No part exceeds 0.3. |
| `INCR` | 7.5 | 11.1 | 9.7 | The same, and 1.7 for judging and dating the write. |
| `HGET`, large hash | 12.1 | 14.0 | 9.8 | |
| `LPUSH` and `RPOP` | 70 | 90 | 46 | [Patches](patches.md), which halved its bytes, and the above twice. |
| `SADD` and `SREM` | 70 | 97 | 70 | The same. |
| `MULTI` of three | 55 | 90 | 79 | The same, with a quarter of the bytes. |
| Lua's loop | 674 | 676 | 377 | Nothing, although its ratio had fallen from 0.33 to 0.20. We did not find why. |

So no one change was to blame. Collections have won it back, and the cheapest requests have not. A lone read also pays [a round trip](hidden-pauses.md), which no count shows.

## Smaller things

- **Lua's arithmetic names its operands and its result** by their places on the stack, and a second loop runs what needs only numbers. A step of the loop went from 56 to 26 ns. Operands as a tagged union, our first attempt, made 31.
- **The sweeper of pages rests for a millisecond between turns while clients are served.** It used to run without a pause after each `DEL`, ahead of the next request.
- **A command prefetches all its keys,** and a scan its entries.

## What we tried or weighed, and left

| idea | result |
|---|---|
| A cache of decoded branches | Not built. Several threads read the log, so each would need its own, and the writer would have to void them all. A page's look-up went from about 1,400 instructions to 900 without it, and requests that are read ahead share their upper branches. |
| Commands that name their edits | Not built. Comparing whole words, and looking in place before searching, left the comparison at under 4% of a list's write. |
| One code unit, with thin or fat LTO | The same instructions to within 1% in the mean, for builds two to three times as long. |
| A loop of our own for short checksums | 12 to 22 ns less for each, up to 400 bytes, or about 4% of a `SET`. It needs unsafe code and detection beside the library. |
| A cheaper hash for the keys of pages | Not built. SipHash is 4% of a `SADD`, but an image holds fingerprints that the next build must understand. |

## What we got wrong

- We expected leaner look-ups to give `ZADD` a factor of two. They gave a fifth of its instructions, and at first no time that we could measure: it waits for memory.
- The benchmark at first let real processor time end a turn, so its bytes varied by a fifth under valgrind (4af76674). Its first baseline therefore shows fewer bytes for `MSET` and `MULTI`. With `--time` they write the same before and after.
