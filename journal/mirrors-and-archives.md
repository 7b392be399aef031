# Mirrors and archives

A studio needs a way out of the cluster, and a way back in time. Both tools are clients of [the feed](feed.md), and share one reader. The mirror writes with [the writer of `follow`](following.md).
An option that was not chosen was built only if it names a commit, so its figures are calculated.

## Reading 16,384 slots

Each slot is copied at its own time, and a mirror saves its position only when it changes. So the slots' positions all differ.

| option | verdict |
|---|---|
| A request for each slot. | 330,000 requests a second, for a lag of 50 ms. |
| A request for each node, from its least position. | An idle slot, or one that has come from a log with lower numbers, would have the node's whole feed read again. |
| Follow the cursors that the replies give. | They split at each move, and never merge. Each blocked one needs a connection. |
| **Form the runs anew every 50 ms, of neighbours that have caught up at the same node.** | Chosen. Any other slot is read alone, once or a few times. |

A slot is not read while it is being copied. So no copy and no change of one slot are ever under way together, and the sinks need no ordering of their own.

At first each job copied one slot at a time, so even a small cluster took 4,096 round trips. Under the audit's load, that was minutes, for a snapshot too.
Now a job reads up to 16 slots at once for as long as each takes a single request. With the source 80 ms away, an archiver had 512 small slots after 3.9 s, and 12.1 s before. The table below is from before that.

## When not to copy again

Our first plan emptied all slots that were behind at once, since a lone Valkey can list only all its keys. After a long cut of the link, the second data centre would then have been empty for hours. Now a slot is emptied only when its new copy is in the tool's memory.

For the same reason each position names its cluster. An empty cluster at the old address would otherwise wipe the only copy. `--copy-again` is a flag of its own, since `--replace` tends to stay in a service's command line.

## The archive's files

| option | verdict |
|---|---|
| A file of changes for each slot. | This was the plan. It takes up to 16,384 syncs a second. |
| A new file each second. | 600,000 files a week for each archiver. |
| One plain log. | Rewinding one player reads all changes of a day: 390 GB for six busy nodes. |
| **One log of frames, each sorted by slot, with an index.** | Chosen. It takes two syncs a second, and a restore reads the indexes and its own slots' pieces. |

The second sync is for the frame's header. With one, a crash and damage would look alike, and a restore could not say which it has met.
Each file begins with the place of every slot's newest copy. That tells a restore where to begin, and the archiver what to delete, and it keeps damage in older files from mattering.

## Where the changes are replayed

| option | verdict |
|---|---|
| At the cluster. | Clients would see a day of old states, and the feed would record them. A `RENAME` from a key outside the pattern needs that key too. |
| On RDB values in the tool. | It is a second implementation of 29 commands, with consumer groups. |
| On a client port and a log without backups, inside the tool. | It worked, in 4aedf52b, and took 235 lines. It had to guess the log's size. |
| **In the scratch store that replays append-only files.** | Chosen, so that there is one such store. Only the keys that change go through it, and the result is an RDB file for the ordinary loader. |

A clock at zero would have kept it from expiring keys, but `XCLAIM` clamps its times to the present. It holds the deadlines as a mirror does.

## Measurements

Four nodes had 200,000 keys in all slots, and each took 3,750 writes of 200 bytes a second, half `SET` and half `HSET`. A relay delayed all traffic to the target by 40 ms each way.
A probe wrote a key, and polled the target directly. All processes shared eleven cores of a busy machine, in the build of the tests. Each row is one run of 20 s.

| target | tools | until all slots follow, s | lag: median, p99, worst, ms | the tools' cores |
|---|---|---|---|---|
| four nodes of ours | 1 | 30.5 | 105, 190, 201 | 0.44 |
| four nodes of ours | 4 | 6.6 | 96, 159, 166 | 0.51 |
| a lone Valkey | 1 | 17.9 | 92, 156, 156 | 0.46 |
| an archive in memory | 1 | 2.1 | | 0.19 |

One mirror should thus keep up with six such nodes with a third of its core to spare, and 400 nodes need about 64. We have not run that many.
Over that link, `--finish` took 63 s. A mirror reads and claims all its positions before it sends anything, 512 at a time, so each start with all slots takes about a hundred round trips.

The archive had 144 MB after 407,000 writes.

| replayed | one key, s | all keys, s | a dry run of that, s |
|---|---|---|---|
| on a log | 0.08 | 10.9 | 5.5 |
| in the scratch store | 0.11 | 12.9 | 5.6 |

## What was checked

- The round trip through `follow` and `mirror` also passed with `BOARD_MEMBERS=1000000`.
- The tests caught three planted flaws: deadlines that are not held, a gap that is overlooked, and slots whose times differ by up to 50 ms.
- A mirror and two archivers were killed every few seconds, during two rolling restarts and while a node joined, and one archiver was paused for longer than the feed lasted.
  The mirror ended the same as its source. Of 24 seconds, 13 were restored with all trades whole, and the 11 in the gap were refused.

## What went wrong

- A stream entry of 10,000 fields stopped a mirror to Valkey for good. It is too wide for a script, so the writer sends it in a transaction, and our commands did not name their slots.
- No command sets when a consumer was last seen, so those times differ in a mirror and after a rewind. The tests compare all else.
- `follow` ended when another program took the port of a master that had just died. Another test did that by chance, and now one does it on purpose.
