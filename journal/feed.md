# A durable feed of changes

**A record ends with a hidden entry that says what it did, as commands.** That entry is live data of its slot, so the code that saves, cleans, moves and recovers keys needed no change.
Nothing could follow our writes before, so there was no live copy, no way out, and no restore to a chosen second.

It was built twice. The first build is 76535c61, which was never released. The sections up to [the port](#the-port-to-todays-code) are from that time, with its figures.

## Where the changes come from

| option | verdict |
|---|---|
| Read the backups' segments. | The cleaner drops and reorders entries, and a page does not say what changed in it. |
| Keep the snapshots' trail of appended records. | It has the same pages, and ends with each owner. |
| Compare the old and new pages of each record. | It is one hook, but reads every page twice. A list needs ranks, and a stream's rows mean nothing to Valkey. |
| Pass on the clients' commands, and rewrite the random and timed ones. | Some forty special cases. An `INCR` has no value, and a command across slots belongs to no slot. |
| **Have the keyspace tell of its effects.** | Chosen. `View::put` covers strings and deletions, and nine methods of the container cover hashes, sets, sorted sets and lists. |

Streams, fields' deadlines, long strings and whole values need about twenty more calls. A collection that is written with nothing told raises its slot's floor, so a later omission costs readers a copy and does not mislead them.

## The switch

The plan was a header in each slot. But a plain `SET` at a new owner reads nothing, and would have had to fetch that header even with the feed off. The switch is in the map instead, and a new owner's map is never older than that of the last.

## Positions

A change's position is its sequence number. We first gave each slot a cursor of its own, as a stream for `XREAD`. A small cluster has thousands of slots on a node, nearly all idle, so one position now serves a range.
That needs more than the rule that writes outrank their sources, and the model has a counterexample for each of the two gaps:

- An heir that writes nothing drops its source and dies. Its own heir then knows only the numbers of live entries. So with the feed on, a digest has the log's last number, and one is saved before a source is dropped.
- A number that has come with one slot is given to the reader of another, and the log dies before it has written anything. So the first such read appends a record.

## Trades

A participant's change cannot get its place when it is decided. A write that does not read may follow the promise at once, and comes after the trade. So the change follows the promise in its record, readers stop there until the verdict, and an abort deletes it.
A slot's copy has the same trouble. Waiting for an instant without promises could take for ever, and holding trades would make writes wait for a reader. So the copy fixes its instant first, and then waits for the promises that it has.

## Times

| option | verdict |
|---|---|
| A second in each slot's header, which trades carry along. | It is exact. But a new owner must fetch it before any write, and an archive makes each idle slot write once a second. |
| Put the time into the sequence numbers, which already rise across owners. | It is exact, and needs no field. But their top ten bits count losses, and the rest would last 48 days. |
| Let the reader match the shares of trades, as snapshots do. | It needs no clock, but each archive would need two rounds over all slots. |
| **A logical clock in each log. A trade takes the latest of its lenders'.** | Chosen. A new owner's clock may be behind, so each change names its clock, and a reader can tell which times that spoils. |

## Dropping changes

A tombstone for each change would add a third to the cost. A slot has one *floor* instead, and changes below a saved floor just leave the index.
The plan was to trim the slot with the largest feed. Among 5,000 slots that have filled the memory evenly, a slot that turns hot would then keep 1/5,000 of it, and its reader would never catch up.
Trimming by sequence number fails too: after a takeover, one log's changes would all seem older than the other's. So the oldest by time go, a quarter at once.

## What it costs

[A script](data/feed.py) drove one master among five nodes, with pipelines of 64, values of 100 bytes and disks in memory. These are release builds on a quiet machine of 32 cores, three runs each. The benchmark's clock has steps of about 4%.

| | before b3d7707d | feed off | feed on |
|---|---|---|---|
| `SET`, thousands a second | 499, 499, 479 | 479, 428, 428 | 272, 260, 244 |
| `GET` | 726, 726, 694 | 695, 639, 695 | 666, 639, 614 |
| `ZADD` to one board | 52, 56, 50 | 52, 49, 44 | 47, 43, 44 |
| `SET` from one client, without a pipeline | 4.1, 4.3, 4.0 | 3.9, 4.3, 3.9 | 4.4, 4.2, 4.1 |
| bytes that a `SET` sends to each backup | 139 | 139 | 326 |
| `COPY` of 450,000 members, ms | 341, 362, 393 | 321, 359, 357 | 469, 478, 508 |
| the same across slots | 612, 709, 763 | 588, 608, 671 | 877, 919, 836 |

**The aim was that a feed which is off costs nothing, and these runs do not show that.** Pipelined `SET`s were 4 to 14% slower, and `GET`s up to 12%. The code adds only a few tests, a counter and a larger view to each request. We have not found out how much is noise.
With the feed on, a `SET` writes two entries, and one of them is later dropped and cleaned. Its profile is flat.

Reading 100,000 changes took 276 to 340 ms at the node, and 319 to 352 ms through the proxy. They lay in all 16,384 slots, each of which a read has to search. One change of 16 MiB took 118 to 166 ms.

`scatterback-bench recovery --nodes 9 --size 100MB` ran with the tests' build, on a few cores of a busy machine:

| | feed off | with `--feed` |
|---|---|---|
| any key answers, ms | 64, 60, 86 | 48, 62, 57 |
| all in memory, ms | 684, 926, 644 | 990, 761, 777 |
| the dead log, MB | 106 | 133, 132, 126 |

So the freeze is no longer, but a recovery reads the dropped changes that the cleaner has yet to remove. Readers wait until all is in memory.

## What the checks found

[The model](../testing/model/src/feed.rs) has 376,577 states and catches eight planted flaws, and [that of times](../testing/model/src/feed/times.rs) four more. It was written beside the code, and first run after it.
It refuted our first promise, that a reader is told of a gap before its position passes it. A floor can lie beyond a promise or the end of a batch, so the reader is told only before that slot's next change.

A test at the client port found that keys which expire unread were missing from the feed, since the log deletes those itself.
Filling a small cluster with the feed at 25% met its first `-OOM` after 139,921 keys, against 173,977 without it. The coordinator had counted changes as data. Masters now leave them out of their reports, and the figures became 172,936 and 167,866.
Two readers with redis-py, one through the proxy and one at the nodes, each got all 181,082 increments once and in order, through a pause, a rolling restart and a kill. Each had 32 cursors by then, since cursors are split and never joined.
A [review](review-of-the-feed.md) of it and of the tools on top found no fault in the feed itself.

[The simulator's reader](../testing/sim/src/traders/follower.rs) catches seven mutants. [A differential test](../crates/scatterback/tests/real/differential/feed.rs) replays the feed of random commands into Valkey and into the cluster.

## The port to today's code

The design held. These parts are new:

| since then | what the feed does |
|---|---|
| Patches, and the ends of lists and streams in headers | The keyspace tells of a write before the log turns it into a patch, so only the short cuts past the container needed hooks. |
| Convoys | Each slot gets one change for all riders, since they share one promise and one verdict. |
| Scars | A position counts its slots' wounds, so an accepted loss ends only their cursors. `SCARS END` and a lost verdict raise the floor. |
| Lent slots, images, woken masters, standing heirs | Changes are entries, and their index is made from the entries alone, so these needed tests and next to no code. |
| Steady time | Stored deadlines are not dates, so a change converts them. |
| Settings for the whole cluster | The switch is the setting `feed`, and its revision names the run. It has no field in the map. |
| Captures | `CAPTURE key 0 FEED` gives a slot's entries as they are stored, with the position that they have reached. |

### What it costs while it is off

The first build could not tell its cost from the noise of a benchmark. `scatterback-paths` counts a master's instructions for each request:

| | without the feed (31066108) | feed off | feed on |
|---|---|---|---|
| `GET` | 5,285 | 5,296 | 5,297 |
| `SET` | 11,763 | 11,844 | 18,353 |
| `INCR` | 9,712 | 9,754 | 16,046 |
| `SET` of 16 KiB | 64,409 | 64,462 | 156,052 |
| `HSET`, small | 23,514 | 23,696 | 30,104 |
| `ZADD`, large | 80,213 | 80,570 | 92,314 |
| `LPUSH` and `RPOP` | 46,365 | 46,605 | 63,018 |
| `XADD` | 34,760 | 34,851 | 49,171 |
| mean of 36 kinds, as a ratio | 1.000 | 1.003 | |

About 45 of a `SET`'s 81 more instructions are the feed's tests. The rest moves with the compiler's inlining, as do `GETBIT` (1.4% fewer) and `XRANGE` (3.3% more), which the feed does not touch.
Our first try cost a `GET` 90 and a `SCAN` 9%, because two functions had grown just too large to be inlined. We did not time this build.

### A replay must be able to give changes up

The first build's seeds had the feed on only among traders, whose nodes are never full. With it on in the ordinary storms, two of 1,400 seeds never recovered a slot that nearly filled a node.

- In seed 283, the replay brought back changes that had been dropped, and the slot fitted no master. Reserving room by an estimate fails, since those use it up. So a replay that runs out of memory [makes a floor of its own](../crates/log/src/feed/replayed.rs).
- In seed 1153, each heir's own changes were in the way, since no floor was raised during a replay. Those now go last, below a floor that is saved first.

Seeds 0 to 299 and 1153 pass on the final code. [Two tests of the log](../crates/log/tests/log/feed.rs) hold both cases, since no script in the simulator reached them.

The feed's eight mutants were caught at their first or second seed, seven of them by scripts.
A test with real processes showed that redis-rs's cluster client keeps sending a cursor to a dead node, so its reader connects again after an error.
