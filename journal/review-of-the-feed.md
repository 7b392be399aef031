# A review of the feed and its tools

A reviewer who had written none of it had 45 minutes to find lost data and wrong results in the feed, `follow`, `mirror`,
`archive`, `restore --at` and the restore of append-only logs.

**Read:** their three pages of the manual; most of `copying`, `following`, `tail`, `archive` and `snapshots`; the feed's
commands, appending, reading and trimming. **Not read:** `following/replica.rs`, the loader, the feed's index and the cutter.

## What was found

The copying itself held. The faults were in how a copy ends, and in two tools at once. The tests are in `copies.rs`, and
each failed before its fix.

| finding | cause | fix |
|---|---|---|
| A mirror that was left running with `--replace` went on after `--promote`, and took the promoted slots again. | It took the missing positions for a failover at the target, and began anew with the same flags. | `--replace` holds only for a process's first attempt. |
| `follow` showed no lag, although a slot that had lost its position key took no more writes. | The script's empty reply was parsed like its nil, which means success. | Any text is an obstacle. |
| After an interrupted `--finish` of some slots, one of all slots said that the copy was ready, without sending or comparing anything. | One marked slot spoke for all. | The mark names its slots. A resumed run also warns that it does not look at the source. |
| A mirror back into the source with `--replace` was accepted, and changes then circled for ever. | Only a cluster's own id was checked. | `mirror` and `archive` do not begin on an unfinished copy. |
| A first copy into a lone server with `--replace` scanned all its keys for each few slots: 5 times for 1,000 slots. | Only slots that no writer had claimed were known to be empty. | The keys are listed once, at the start. |
| The append-only log of a Valkey that had once been a mirror was refused, for 16,384 reserved keys. | Even their deletion counted. | It is passed over. This one has a unit test, and was seen with the program. |

Two more came from reading alone. A second `mirror --promote` would have advised `--replace`, and now succeeds. And a
slot that is copied again during `--finish` now counts as a write, which has no test.

## What the review left open

- A mirror or an archive that exists already when its cluster becomes the target of a copy gets deadlines that are held
  twice. That cluster's `--finish` sends the true ones, but what is promoted or rewound to before then never expires.
  Holding only once would mend it, but would make a true deadline of 4 × 10¹⁵ ms a deletion.
- A deadline between the years 128,000 and 255,000 becomes the latter.
- By reading: a process that has been taken over can still load functions until it notices, which takes a mirror up to
  30 s. And its `Batch::give_up` can stop its successor, whose next run copies those slots again.

## What became of those

Each fix has a test in `copies.rs` that failed without it.

- **A source that becomes a copy.** A claim writes a slot's position key before any held deadline, so the feed shows it in
  time. The slot then loses its place, and a capture that has a position key is refused. To fail at the change itself would
  have failed for ever, since each run meets it again. To wait instead would have captured the slots over and over. The
  slot's earlier changes in the same read are dropped too, so an archive's gap can begin a little before the claim.
- **Functions.** Both tools now read a position key before they change libraries. One that is already on its way still
  arrives. A script cannot load a library, and a `WATCH` of a busy slot's position might never succeed. That was not tried.
- **`Batch::give_up`** is now a script that checks the process. Before, it also left a position key in a promoted copy.
- **Far deadlines** are refused by `--finish`, where the source can still be changed, and shift elsewhere.
  Holding maps all deadlines into fewer, so some must coincide. A refusal in `hold` would stop
  a whole mirror for one key, and make an archive or an append-only log that ever had such a key unusable.

## What held

Each result was compared by `--finish` where that applies, and by a separate script.

| tried | result |
|---|---|
| 90,000 random requests of about 90 forms, with deadlines of 1 to 30 ms on keys and fields, some across slots | The same 8,895 keys in a mirror to Valkey, and after `restore --at`. |
| As many at Redis 8.8 | The same 8,883 keys after `follow`, and from its append-only folder. |
| Transactions of 6 MB or of 700 keys in as many slots, and commands of 8,000 words, with seven kills of each tool | The same keys by `follow`, `mirror` and an archive that was not killed, but for the far deadline above. |
| A flush, 31,000 evictions, and a target at its `maxmemory` | The same keys in the mirror. |
| A limit on the size of temporary files | `restore --at` names `TMPDIR`, and changes nothing. |
| A cluster of 0.3.0 | `archive` stops. `follow` copies, stops at a field that expires, and waits at a request across slots, where it names the level. |

Not tried: the feed during a roll, snapshots in parts, migrations, and crashes of nodes beyond those in the tests.

## The time of a first copy

Five nodes, a proxy, the load and the tool shared three cores of a busy machine, so these are rough. There were 25,000 keys.

| | 20 writers | 50 writers with pipelines of 8 |
|---|---|---|
| `mirror`, with slots in bit-reversed order | 8,915 and 10,319 slots after 20 s | 6,484 slots after 20 s |
| `mirror`, with slots in 64 runs | all after 12 and 14 s | 7,329 slots after 20 s |

The first guess was that round trips alone were to blame. But only neighbouring slots share a read of the feed, and the
old order left up to 8,192 copied slots without a neighbour. No test guards the order. With the processors saturated, a
first copy is still slow.

The review also built groups of slots that were sized by bytes, at the same time as `490d39d1` made them of slots that
take one request. It was dropped as a duplicate, and never landed. With groups of 512 KiB, a snapshot under the heavier
load took 2 to 5 s instead of 9 to 25. But during one of 1.2 million keys, the p99 of `GET` rose from between 0.7 and
2 ms to between 2.6 and 4.1 ms.
