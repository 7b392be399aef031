# Collections: one tree of pages under every type

**Summary.** A master stores everything in an append-only log, so a large hash or sorted set must be cut into parts that
can be rewritten alone. A collection is one log entry up to 2 kB. Beyond that it is a B+ tree whose pages are log
entries, and whose branches count the items below them. Hashes, sets, lists, sorted sets and streams differ only in how
their items are sorted. On a leaderboard of a million members, a new score appends 900 bytes, a member takes 59 bytes of
memory against Valkey's 80, and after a crash a rank needs only the pages on two paths. The other design, with a log
entry for each member and the order kept only in memory, appends a ninth as much and is about three times as fast. It
lost because after a crash it cannot give a rank until all members are replayed and sorted, and because it takes more
than twice the memory.

## The problem

Leaderboards need ranks in O(log n). A log never updates in place, so every page that a write changes is appended whole,
to memory and to three disks. And whatever is kept outside the log is gone after a crash, just when clients are waiting.
Hashes had [a structure of their own](large-hashes.md), which could neither count nor sort.

## Two ways to store a sorted set

We built both on the real log, in one benchmark that checks that they give the same answers (`cargo bench -p
scatterback-keyspace` at 5927608). The second design was taken only as far as that benchmark, and never had commands.
The set had a million members named `player:N`, with random scores. The machine was busy, so times are the range of two
runs, and only their ratios mean much. Byte counts are exact.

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

**We chose the tree.** The aim was a rank within 400 ms of a crash. That is out of reach if a million entries have to be
read and sorted first, and that time grows with the set and with everything else in the dead master's log. The order in
memory could be made smaller than ours was, but the entries alone take 63 bytes a member, which is more than the whole
tree.

## Getting a new score under 1 kB

A sorted set has two trees, one by name and one by rank. A new score changes three leaves: the member's leaf in the tree
of names, and its old and new leaves in the tree of ranks. It also changes a count at every level of two paths. We
worked these options out on paper, with 34 bytes of header for each entry:

| | bytes for a new score |
|---|---|
| plain pages of 512 bytes | about 4,000 |
| branches with their counts in a second entry, and 22 children | 1,050 |
| whole changes buffered in the branches, as in a Bε tree | about 1,000, and ranks must merge the buffers |
| **a *tally* for each branch**: a second entry with one byte for each change since the branch was written | 950; measured 900 |

A tally is folded into its branch when the square of its length passes twice the branch's size, which minimizes the sum
of the two costs. That lets branches be wide, so there are three levels of them and not five. The rest of the gain comes
from small leaves (176 bytes), from scores without their trailing zeros, and from storing branches as columns of the
fewest bytes that fit.

The price of small leaves is memory. Each leaf costs 45 bytes, and each member is stored twice. By that arithmetic, a
set whose members are longer than about 22 bytes takes more memory than in Valkey, and a set of UUIDs takes about a
third more.

In a collection of a million items, `cargo bench -p scatterback-commands` measures 545 to 895 bytes appended for each
change, depending on the type ([data/collections.txt](data/collections.txt)).

## Against Valkey

`scatterback-bench compare leaderboard` uses a million members of 14 bytes, and 50 connections with pipelines of 16.
Valkey 9.1 has two replicas, which it does not wait for. `redis-benchmark` times in steps of 250 ms, so the rates are
good to about 5%. The aims were 0.8 of Valkey's rate for reads, 0.3 for `ZADD`, and no more memory.

The latest figures are one run of each at dd9e0f3, on a quiet machine, in thousands a second. `ZSCORE` made 461 against
Valkey's 521 (0.88), `ZREVRANK` 181 against 159, the top ten 347 against 362, and `ZADD` 34 against 111 (0.31). Those
meet the aims, the last with no margin. [data/collections.txt](data/collections.txt) has the earlier runs, in the first
of which `ZSCORE` missed its aim, at 0.76. Before those, on a busy machine and beside a Valkey without replicas, `ZADD`
had reached 27,000 a second against 93,000, which is 0.29.

We made two attempts to speed up reads:

- **Prefetching the trees** (c93140a). A profile showed 40 to 50% of a read's time in cache misses. So the node walks
  the trees for 16 pipelined requests level by level, which makes their misses overlap, and then runs the requests. We
  expected a third more speed. Reads gained next to nothing, since their second descent cost about what the misses had.
  The change stays for `ZADD`, which has twice as many misses: on a busy machine it went from 0.24 to 0.28 of Valkey's
  rate. The top ten gained from something else in that commit, which reads either end of a tree without its tallies.
- **No second descent** (f0fdf40). A read now goes straight to the leaf that the prefetch found, and descends only if
  the name is not there. Without a network (`cargo bench -p scatterback-commands`, the median of batches, two runs
  each), that took `ZSCORE` from 1.77 to 1.27 µs, and `ZREVRANK` from 3.92 to 3.42 µs. Sharing the look-ups of the root
  among the 16 requests gained nothing, nor did a leaner search of branches, and neither was committed.

## After a crash

After a crash the new owner [fetches pages from the backups on demand](on-demand.md), while it replays the dead master's
log. A request that lacks a page is held, and runs again when the page has come. The requests behind it get a *dry run*,
which means that they are run without effect to learn which pages they will need. A rank is a chain of nine dependent
reads at first, and of four once the upper branches are back. A command that needs many pages asks for all of one level
at once (`View::gather`).

We killed a master that had 1 GB and a set of a million, under 20,000 requests a second, on the quiet machine. No answer
was wrong, all keys were back in 543 ms, and the slowest request took 774 ms. The aim is 400 ms for both. We first tried
two remedies on a set of half that size, twice each on a busy machine: dry runs for six times as many requests, and
fetching all the siblings of a missing branch. Neither helped ([the runs](data/collections.txt)), so neither was
committed.

A trace then showed why. The set's new owner is bound by its one thread. Each request ran 4.6 times, once for every page
that it lacked. A look-up took 3 to 10 ms, and most of that was waiting for the replay's share of the thread. And the
replay, which would have ended the look-ups, got only 64 kB in each turn of the event loop, however long that turn was.
Each cell below has one run on each of four virtual machines of 8 cores, of which the first was twice as fast as the
others.

| | slowest request, ms | all in memory, ms |
|---|---|---|
| as it was | 608, 2,874, 3,634, 3,106 | 3,060, 4,482, 4,535, 4,749 |
| the replay runs in short turns whenever a look-up is under way (not committed) | 682, 2,337, 4,045, 3,605 | 3,463, 6,880, 8,934, 8,328 |
| and the replay gets at least 300 MB/s (09ef75c) | 556, 2,010, 2,281, 2,203 | 2,126, 2,646, 2,868, 3,021 |
| and requests that had all their pages get no further dry run (368cbd8) | 567, 1,415, 1,957, 2,507 | 2,231, 2,385, 2,578, 3,218 |
| and a held request is not refused while only recovering keys are behind it (3e2cafa) | 454, 1,302, 1,669, 1,152 | 2,303, 2,786, 3,709, 2,930 |

Favouring the look-ups alone made things worse, which we had not expected. [freeze.md](freeze.md) has the results on 32
cores, and [busy-collections.md](busy-collections.md) a later trace.

## Freeing pages

Deleting, replacing or expiring a key touches none of its pages, so a background sweeper has to find them. The sweeper
used to go round all large hashes at a fixed rate. When 100 hashes of 4 kB were rewritten 2,000 times a second, their
dead pages filled 256 MiB in 40 s. Now the log notes each collection whose key is replaced, and each page that a client
writes pays for deleting one. The same load keeps 1 MB live (eaddcdb). After a recovery each collection is checked once,
after those that are known to be dead.

A collection's id is the sequence number of its first entry. A random id would need a look-up to see that it is free,
and during a recovery each attempt to run the request would draw another id, and wait for that one.

## Commands that are too large

No command proceeds in steps. It does its work in one turn of the event loop, or it gets an error and has no effect. Two
things keep such errors rare. A large batch builds a new tree from the bottom up, and leaves the old one to the sweeper.
And a removal that keeps only a few items copies those into a new tree in the same way. What remains is a removal of
more than about 6,000 members from a sorted set that stays large, which has to be sent in parts. [The list of
commands](../docs/commands.md#limits) has the other limits.

## What we got wrong

- `KEYS` and `SCAN` read every entry of a slot, so the pages of one large set made `KEYS` fail. The differential test
  against Valkey found it. One bit of the index's hash now marks pages, and scans pass over them unread.
- The first simulated clients hung up sooner than their own `BLPOP` timed out, and so never got an answer.
