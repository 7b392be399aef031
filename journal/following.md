# Following a live Redis

## The problem

The only safe way in was to stop the application for a `SAVE` and a `restore`. RedisShake avoided the stop, but [lost 500 of 500 sessions](snapshots.md) whose expiry was renewed during a slow first copy.
`follow` is a replica to each master of the source, and a client to us. It shares its writer, in `copying/`, with `mirror`.

## Applying each change once

A master sends `INCR`, `LMOVE` and `ZUNIONSTORE` as they are, so nothing may be repeated. Each slot of the target therefore has a position, which changes atomically with its keys. The options were judged on paper:

| option | why, or why not |
|---|---|
| `ONCE` | Valkey lacks it, its receipts last ten minutes, and it does not stop a killed tool's last request from running after the next tool has read the positions. |
| `WATCH`, `GET`, `MULTI` | Two round trips, and a connection to itself, for each slot. At 3,750 writes a second over 80 ms, that is 600 connections to each node. Kept only for commands of over 7,900 words, which Lua cannot pass on. |
| **A script that compares and sets the position** | One request, which can be pipelined and repeated blindly, at any target. A new process stamps all positions first, which fences the old one. |

A slot has one batch under way. A change with several slots joins the latest waiting batch of any of them, so batches wait only for older ones, and a hot key's transactions still travel together.

The script also counts the keys that it makes, with two `EXISTS`. Since nothing expires at the target, the count is exact, and a slot with more keys has someone else's. That is what lets `FLUSHALL` and a new copy run unattended.

## Expiry

The design had a flag in the slot header for Scatterback, and a minute of grace for Valkey. That is two mechanisms, and the second fails when the tool is down for 61 s.
Adding 4 × 10¹⁵ ms to every deadline is one mechanism, needs nothing of the target, and keeps the order that `GT` and `LT` use. Its price is a pass over all keys at the end, which the comparison makes anyway.
A smaller shift of 1,000 years would also fit the fields of Redis, which end in the year 4199, but real deadlines such as the year 3000 would then look held.

## Resuming

Writing all 16,384 positions for each checkpoint would cost more than the stream. So each position also carries a *floor*, up to which all slots of its session are saved, and a slot stands at the higher of its own offset and its session's best floor.

**A partial resync is not proof.** After a failover, the new master accepts `PSYNC` from the floor although some slots have applied later writes that it never got. Each slot is therefore checked against `second_repl_offset`.
In the first run of the cluster's test, 4 of 6,383 slots were ahead in this way, and only those were copied again.

Two masters' streams have no common order, so a migrated slot is copied from a new snapshot of its new master, while that master's stream is spooled.

## Speed

A lone Valkey 9.1.2 was the source, and five nodes with their files in memory the target. All shared 11 cores of a machine that was busy with compilers, in the dev profile. Each figure is one run, from the start of
`redis-benchmark -P 32 -r 1000000` until the master was told that all was saved.

| | first version | larger batches | a Valkey replica, in the two runs |
|---|---|---|---|
| first copy of 2 million keys of 100 bytes | 34.3 s | 16.3 s | 3.4 and 4.1 s |
| random `SET`s a second | 95,000 | 156,000 | 454,000 and 350,000 |
| `INCR`s of one key | 230,000 | 149,000 | 720,000 and 651,000 |
| `ZINCRBY`s of one board | 28,000 | 26,000 | 199,000 and 239,000 |
| `MSET`s of two slots | 8,100 | 5,000 | 358,000 and 317,000 |
| `--finish` of 2.7 million keys | 121 s | 40 s | |

The replica kept up with its master, so its rates are the load's. The tool's one thread limits the first two rows. The first version yielded after every 128 changes, and so sent small batches just when it was the bottleneck.
We did not find out whether the two rows that fell are noise. `--finish` gained from reading up to 64 keys in one transaction, in place of two requests for each key.

Five million fields of a hash take `restore` 18 s, in the order of their hashes. Five million members take 233 s, since a sorted set has two orders and those beyond the first `RESTORE` are random in one. That is still open.

## Faults

About 60 kinds of random writes ran against Valkey 9.1 and Redis 8.8, with a board of a million members in the clusters. The tool, its link, our nodes and their masters were killed, and slots migrated key by key and atomically.
After the fixes below, a separate comparison found every value and deadline equal.
With all our nodes paused for 14 s during a first copy, 500 of 500 sessions of 3 s survived, and a limit of 4 MB on the master's output buffer was never met, although 80 MiB waited. Without the hold, the first test in `following.rs` fails.

## Append-only logs

Sending a log's commands to the cluster would have reused the writer. But `restore` keeps keys that exist, takes `--match`, and checks everything first without a cluster, and none of that fits commands that read other keys.
So the tool replays the log itself, with the nodes' own commands on a trade's view, which knows no slots and needs no cleaner. The result is an RDB file. Keys of the base that no command names go straight through.
It replays 2 million commands in 35 s, which Valkey loads in 4.2 s.

## Wrong guesses

- A board of a million members took about 40 s as `ZADD`s, since each member rewrites a page of the index by name. One `RESTORE` of it takes 1.2 s, so a large collection now begins with one of up to 24 MiB.
- We took every propagated command to have had an effect, and dropped the `IDMP` option of `XADD`. Redis 8.8 also sends the repeats that it has dropped, with `*` for their id. `--finish` named 12 streams with an entry too many.
- Redis's atomic migration sends `RESTORE`s with a checksum of 0, which we took for damage.
- Valkey 9.1 closed every connection during the snapshot, and told the replica no reason. It sends fields that expire only to a replica that has announced a version with `REPLCONF version`.
