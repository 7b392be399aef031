# Collections: one tree of pages under every type

**Summary.** A collection is one entry of the log up to 2 kB, and beyond that a B+ tree whose pages are entries and
whose branches count their items. Hashes, sets, lists, sorted sets and streams differ only in how their items are
sorted. On a board of a million, a new score appends 900 bytes, a member takes 59 bytes of memory against Valkey's 80,
and after a crash a rank needs only the pages on two paths. The other design, an entry for each member and an order in
memory, appends a ninth as much and is about three times as fast. It lost because it cannot give a rank until all
members are replayed and sorted, and because it takes more than twice the memory.

## The problem

Leaderboards need ranks in O(log n). A log never updates in place, so every page that a write changes is appended whole,
to memory and to three disks. And whatever is kept outside the log is gone after a crash, just when the freeze counts.
Hashes had a structure of their own ([large-hashes.md](large-hashes.md)), which could not count or sort.

## Two ways to store a sorted set

Both were built on the real log and `View`, in one benchmark that checks that they give the same answers (5927608;
`cargo bench -p scatterback-keyspace` there). The second was taken only as far as that benchmark: it never had commands.
A million members named `player:N`, with random scores. The machine was busy, so times are the range of two runs, and
only their ratios mean much. Bytes are exact.

| | a tree of pages | an entry for each member |
|---|---|---|
| `ZADD` of a new member appends, bytes | 864 | 97 |
| `ZADD` of a new score appends, bytes | 904 | 97 |
| `ZADD` of a new score, µs | 13.7-14.5 | 5.0-5.2 |
| `ZSCORE`, µs | 1.6-1.8 | 0.6 |
| `ZRANK`, µs | 4.8-4.9 | 2.3-2.7 |
| top ten, µs | 1.0-2.0 | 0.13-0.17 |
| memory, bytes a member | 55 | 132 |
| entries | 341,000 | 1,000,001 |
| replaying them, without any disk, ms | 230-300 | 790-1,000 |
| building the order, ms | none | 210-590 |
| the first rank after a crash waits for | nine reads | the whole slot's replay, and then the order |

**Chosen: the tree.** A rank within 400 ms of a crash is out of reach if a million entries have to be read and sorted
first, and that time grows with the board and with everything else in the dead master's log. The order in memory could
be made smaller than this one, but the entries alone take 63 bytes a member, more than the whole tree.

## Getting a new score under 1 kB

A new score changes three leaves: the member's in the tree of names, and its old and new ones in the tree of ranks. It
also changes a count at every level of two paths. These were worked out on paper, with 34 bytes of header for each entry:

| | bytes for a new score |
|---|---|
| plain pages of 512 bytes | about 4,000 |
| branches with their counts in a second entry, and 22 children | 1,050 |
| whole changes buffered in the branches, as in a Bε tree | about 1,000, and ranks must merge the buffers |
| **a tally for each branch**: one byte for each change since the branch was written | 950; measured 900 |

A tally is folded into its branch when its length squared passes twice the branch's size, which makes the sum of the
two costs least. That lets branches be wide, so there are three levels of them and not five. The rest comes from small
leaves (176 bytes), scores without their trailing zeros, and branches stored as columns of the fewest bytes that fit.

The price of small leaves is memory, 45 bytes for each, and each member is stored twice. By that arithmetic a board
whose members are longer than about 22 bytes takes more memory than in Valkey; a UUID takes about a third more.

`cargo bench -p scatterback-commands`, bytes appended on average:

| among a million | a new item | a change or a removal |
|---|---|---|
| `ZADD` | 855 | 895 |
| `HSET` of 40 bytes (1,600 with the old trie) | 799 | 545 |
| `RPUSH`, `LPOP` of 40 bytes | 742 | 699 |
| `XADD` of 40 bytes | 810 | |

## Against Valkey

`scatterback-bench compare leaderboard`, on a quiet machine with 32 cores: a million members of 14 bytes, 50 connections
with pipelines of 16. Valkey 9.1 has two replicas, which it does not wait for. One run each, and `redis-benchmark` times
in steps of 250 ms, so the rates are good to about 5%.

| | Valkey | Scatterback | ratio | aim | before c93140a |
|---|---|---|---|---|---|
| bytes of memory a member, without garbage | 79.8 | 59.2 | 0.74 | at most 1 | 59.2 |
| `ZSCORE`, thousands a second | 499 | 380 | 0.76 | 0.8 | 380 |
| `ZREVRANK` | 173 | 181 | 1.05 | 0.8 | 174 |
| top ten | 380 | 319 | 0.84 | 0.8 | 285 |
| `ZADD` of a new score | 73 | not finished within the run's time limit | | 0.3 | |

On a busy machine, beside a Valkey without replicas, `ZADD` reached 27,000 a second against 93,000, which is 0.29.

A profile showed 40 to 50% of a read's time in cache misses, so c93140a walks the trees for 16 pipelined requests level by
level, which makes their misses overlap. I expected a third more speed. For reads it gained next to nothing, since the second
descent costs about what the misses did. It stays for `ZADD`, which has twice as many misses: on a busy machine, beside
Valkey, that went from 0.24 to 0.28 of Valkey's rate. The top ten gained from something else in that commit: either end
of a tree is read without its tallies.

Since f0fdf40 there is no second descent: a read goes straight to the leaf that was found ahead of it, and descends only if the name is
not there. Without a network (`cargo bench -p scatterback-commands`, median of batches, two runs each) that took `ZSCORE` from 1.77 µs to 1.27, and `ZREVRANK` from
3.92 to 3.42. Sharing the look-ups of the root among the 16 requests, and a leaner search of branches, gained nothing, and were not committed.

We have no quiet run since. These are two runs of each at f9f6c03, all four at once on a busy machine, with half a million `ZADD`s:

| thousands a second | Valkey | Scatterback | aim |
|---|---|---|---|
| `ZSCORE` | 234, 278 | 521, 461 | 0.8 |
| `ZREVRANK` | 138, 148 | 222, 222 | 0.8 |
| top ten | 399, 332 | 470, 420 | 0.8 |
| `ZADD` of a new score | 76, 74 | 33, 35 | 0.3 |

Valkey's `ZSCORE` ran while our boards were being loaded, so its 499 above is the fairer figure to compare with.

One more run of each at dd9e0f3, on a quiet machine, in thousands a second: `ZSCORE` 461 against Valkey's 521 (0.88), `ZREVRANK` 181 against 159, the top ten 347 against 362,
and `ZADD` 34 against 111 (0.31). Those meet the aims, the last with no margin.

## After a crash

A rank is a chain of nine dependent reads at first, and of four once the upper branches are back. A command that needs
many pages asks for all of one level at once (`View::gather`).

With a board of a million and 1 GB on a master that is killed under 20,000 requests a second, on the quiet machine, no answer
was wrong, all keys were back in 543 ms and the slowest request took 774 ms. The aim is 400 for both. Two remedies were tried on
half that board, twice each on a busy machine. Neither helped, so neither was committed:

| | all keys back, ms | slowest request, ms |
|---|---|---|
| as it is | 222, 262 | 387, 296 |
| rehearsing six times as many of the requests behind a held one | 423, 337 | 470, 341 |
| fetching all the siblings of a branch that is not back | 427, 817 | 495, 863 |

A trace then showed why. The board's new owner is bound by its one thread. Each request ran 4.6 times, once for every page that it lacked,
and a look-up took 3 to 10 ms, most of it waiting for the replay's turns. The replay, which would have ended the look-ups, got only 64 kB in a turn
however long the turn was. These runs are on four virtual machines of 8 cores, of which the first was twice as fast as the others:

| | slowest request, ms | all in memory, ms |
|---|---|---|
| as it was | 608, 2,874, 3,634, 3,106 | 3,060, 4,482, 4,535, 4,749 |
| short turns of the replay whenever a look-up is under way (not committed) | 682, 2,337, 4,045, 3,605 | 3,463, 6,880, 8,934, 8,328 |
| and the replay gets at least 300 MB/s (09ef75c) | 556, 2,010, 2,281, 2,203 | 2,126, 2,646, 2,868, 3,021 |
| and requests that had all their pages are not rehearsed again (368cbd8) | 567, 1,415, 1,957, 2,507 | 2,231, 2,385, 2,578, 3,218 |
| and a held request is not refused while only recovering keys are behind it (3e2cafa) | 454, 1,302, 1,669, 1,152 | 2,303, 2,786, 3,709, 2,930 |

Favouring the look-ups alone made things worse, which we had not expected. [freeze.md](freeze.md) has the results on 32 cores.

## Freeing pages

Deleting, replacing or expiring a key touches no page, so a sweeper has to find them. It used to go round all large
hashes at a fixed rate, and 100 hashes of 4 kB, rewritten 2,000 times a second, filled 256 MiB in 40 s. Now the log
notes each root that is replaced, and each page that a client writes pays for deleting one. The same load keeps 1 MB
live (eaddcdb). After a recovery each collection is checked once, behind those that are known to be dead.

A collection's id is the sequence number of its first entry. A random id would need a look-up to see that it is free,
and during a recovery each attempt would draw, and wait for, another one.

## Commands that are too large

Nothing proceeds in steps: a command does its work in one turn, or gets an error and has no effect. Two things keep
that rare. A large batch builds a new tree from the bottom up, and leaves the old one to the sweeper. And a removal that
keeps only a few items copies those in the same way. What remains is a removal of more than about 6,000 members from a
sorted set that stays large, which has to be sent in parts. [The limits](../docs/commands.md#limits) list the others.

## What I got wrong

- `KEYS` and `SCAN` read every entry of a slot, so the pages of one large board made `KEYS` fail. The differential test
  found it. A bit of the index's hash now marks hidden keys, and scans pass over them unread.
- The first simulated clients hung up sooner than their own `BLPOP` timed out, and so never got an answer.
