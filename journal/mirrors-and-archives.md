# Mirrors and archives

A studio needs a way out of the cluster, and a way back in time. Both tools are clients of [the feed](feed.md), and share one reader. The mirror writes with [the writer of `follow`](following.md).
They were first built in 76535c61, and then ported to today's writer, snapshots and steady time. An option that was not chosen was built only if it names a commit, so its figures are calculated.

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
Now a job reads up to 16 slots at once for as long as each takes a single request. With the source 80 ms away, an archiver had 512 small slots after 3.9 s, and 12.1 s before.

## When not to copy again

Our first plan emptied all slots that were behind at once, since a lone Valkey can list only all its keys. After a long cut of the link, the second data centre would then have been empty for hours. Now a slot is emptied only when its new copy is in the tool's memory.

For the same reason each position names its cluster. An empty cluster at the old address would otherwise wipe the only copy. `--copy-again` is a flag of its own, since `--replace` tends to stay in a service's command line.

## Comparing while the source is written

In 76535c61 only `--finish` compared, with the writers stopped, so the stop grew by 15 s for each million keys.

| option | verdict |
|---|---|
| Read both sides twice. | A hot key never settles. |
| A transaction that reads some keys and the feed's position, as `follow` does with `INFO`. | It needs a new command at the nodes, and a reply has a limit. |
| **Copy the slot once more, and halt its changes at that copy's position.** | Chosen. The archiver already asks for such copies, a copy has no limit, and the halt and the judging are those of `follow`. |

Up to 1,024 slots, and 64 MiB of copies, wait at once. A halted slot lags for as long as the target is read, which raised the metric to 1.0 and 1.4 s in the two runs below.

## Ending a copy

`--finish` used to be a second mirror that took over. If it then found the source still being written, no mirror was left. It now asks the running ones, through the keys that `follow --switch` uses: all must settle before any finishes.

`follow` releases deadlines in rounds, and stops its source itself. We cannot stop a cluster's writes, so the operator does, and the stop includes one pass over the copy's keys. Rounds would need a word from the operator between two of them, within the horizon's few seconds.
`follow` also keeps its stage in one key, which a script checks together with a position in another slot. A Valkey cluster refuses that, so a mirror writes `finishing` into each position.

**A target can go back.** A Valkey that restarts from an old file shows the stamp of an earlier process, which looked like a takeover and ended the mirror. A process's name now begins with the target's time, so a lower one means a loss, and the mirror goes on from the positions that are left.

## Redis as the target

76535c61 could not mirror fields that expire to Redis. Redis reads no payload of Valkey's for them, so they go as `HSET` and `HPEXPIREAT` to any other server. And it takes no field's deadline from 2⁴⁶ ms on, so a hold of 127,000 years cannot be written.
There, fields are held by 2⁴⁵ ms, and a true deadline from the year 3084 on stops the tool. Keys keep the long hold, since the year 9999 is a common way to say "never".

## Libraries after a takeover

No script can load a library, so no batch can carry one. Both tools used to check their position and then send `FUNCTION LOAD`, and a process that stalled in between could bring back an old library.

| option | verdict |
|---|---|
| The new process loads the libraries again now and then. | It mends nothing once the copy is in use. |
| The new process closes the old one's connections. | It needs an admin, and misses a connection that is yet to be accepted. |
| **At Redis and Valkey, a transaction that watches a position.** | The slot is halted meanwhile, or a busy one would spoil each attempt. |
| **At a cluster of ours, an attempt for one revision of the functions.** | That is how the proxy keeps its own attempts from running late. The position is checked after the revision is read, and whoever takes over makes the next revision with an empty change. |

## The archive's files

| option | verdict |
|---|---|
| A file of changes for each slot. | This was the plan. It takes up to 16,384 syncs a second. |
| A new file each second. | 600,000 files a week for each archiver. |
| One plain log. | Rewinding one player reads all changes of a day: 390 GB for six busy nodes. |
| **One log of frames, each sorted by slot, with an index.** | Chosen. It takes two syncs a second, and a restore reads the indexes and its own slots' pieces. |

The second sync is for the frame's header. With one, a crash and damage would look alike, and a restore could not say which it has met.
Each file names its format, and its first frame has the place of every slot's newest copy. That tells a restore where to begin, and the archiver what to delete, and it keeps damage in older files from mattering.

## Where the changes are replayed

| option | verdict |
|---|---|
| At the cluster. | Clients would see a day of old states, and the feed would record them. A `RENAME` from a key outside the pattern needs that key too. |
| On RDB values in the tool. | It is a second implementation of 29 commands, with consumer groups. |
| On a client port and a log without backups, inside the tool. | It worked, before 76535c61, and took 235 lines. It had to guess the log's size. |
| **On the copies that a convoy borrows, inside the tool.** | Chosen. It takes 100 lines, and one flag by which a key that was not borrowed does not exist. Only the keys that change go through it, and the result is an RDB file for the ordinary loader. |

Nothing may expire during a replay. 76535c61 held the deadlines as a mirror does, because `XCLAIM` clamps its times to the present, and so a deadline beyond the year 128,000 came back shifted.
Now the clock stands at zero, and only a command on a stream runs at its change's time, or just before its key's deadline. No deadline is altered, and consumers' times come out nearly right too.

## Measurements

Four nodes had 126,000 keys, and took 6,000 writes of 200 bytes a second, half `SET` and half `HSET`. A relay delayed all traffic to the target by 40 ms each way. A probe wrote a key, and polled the target directly.
Everything shared four cores of a machine with a load of 85, in the build of the tests. Each row is one run of 20 s with about 170 probes.

| target | until all slots follow, s | lag: median, p99, worst, ms | the metric: the same | the tool's cores | a comparison, s |
|---|---|---|---|---|---|
| four nodes of ours | 20.6 | 98, 151, 172 | 275, 419, 424 | 0.34 | 25 for 271,000 keys |
| a lone Valkey | 13.4 | 91, 184, 199 | 260, 426, 464 | 0.35 | 43 for 299,000 keys |

The metric is the age of the last round in which all slots were saved, so it also counts the way back and the pause between rounds. We think that most of Valkey's 43 s is its `SCAN`, which takes a round trip for each 1,000 keys.

### In 76535c61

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

One key was restored in 0.11 s, and all in 12.9 s.

## What was checked

- Seventy kinds of random writes ran through a proxy, some in transactions across slots. For 35 s the tools, a node of the source and a process of the target were killed in turn, and Redis and Valkey came back from files that were up to 3 s old.
  The targets were Redis 8.8 and Valkey 9.1, each lone and as a cluster, and a second cluster of ours. In all nine runs, `--compare` passed under load, and after `--finish` a separate script found all of about 3,000 keys and their deadlines equal.
  In five of them it then deleted half of the source's keys, and found all equal again after `restore --at`.
- A list of 150 MB, a string of 21 MB and two boards of 500,000 members were mirrored, changed, compared and restored. The ordinary loader took over a minute for the boards.
- The tests caught three planted flaws: no new revision at a takeover, a transaction that watches the wrong key, and keys whose times differ by 50 ms.
- In 76535c61, a mirror and two archivers were killed every few seconds, during two rolling restarts and while a node joined, and one archiver was paused for longer than the feed lasted.
  The mirror ended the same as its source. Of 24 seconds, 13 were restored with all trades whole, and the 11 in the gap were refused.

## What went wrong

- A stream entry of 10,000 fields stopped a mirror to Valkey for good. It is too wide for a script, so the writer sends it in a transaction, and our commands did not name their slots.
- No command sets when a consumer was last seen, so those times differ in a mirror and after a rewind. The tests compare all else.
- The first comparison under load never ended. We blamed the copier, which waited to find a slot between two reads, and let it claim the slot instead (2cabc8c9). That is sound, but was not the cause.
  A read's position rises only with the changes of its own slots, so an idle range never reached that of its copy. A read that finds nothing now counts as well (f249810e).
