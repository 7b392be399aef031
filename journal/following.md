# Following a live Redis

## The problem

The only safe way in was to stop the application for a `SAVE` and a `restore`. RedisShake avoided the stop, but [lost 500 of 500 sessions](snapshots.md) whose expiry was renewed during a slow first copy.
`follow` is a replica to each master of the source, and a client to us. It was first built in 76535c61, together with a `mirror` that shared its writer, so that writer asks little of its target.
That version compared both sides and ended the copy only once the writes had stopped, which took 15 s for each million keys. The aim was now a stop of under a second.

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
Adding 4 × 10¹⁵ ms to every deadline is one mechanism, needs nothing of the target, and keeps the order that `GT` and `LT` use. Its price is a pass over all keys at the end.
A smaller shift of 1,000 years would also fit the fields of Redis, which end in the year 4199, but real deadlines such as the year 3000 would then look held. A real deadline that does look held now stops the tool. It used to come back 127,000 years early.

## The switch

That pass must not lie in the stop. Only the last option was built.

| option | why, or why not |
|---|---|
| A flag for each slot, under which a node expires nothing | The switch would be one write. But every read, both sweepers, the cleaner and the replay would have to know of it, through recoveries and moves, for a feature that a cluster uses once. |
| Release the deadlines after the switch | For minutes, `TTL` would be wrong and a lock would outlive its holder. A `RENAME` could carry a held deadline behind the pass. |
| True deadlines throughout, and repair what has expired early | The target cannot tell a key that has expired from one that never was. |
| Hold only what is about to expire, by a heap in the tool | Any absence of the tool would then spoil the copy, and not only one during a switch. |
| **Rounds with a falling horizon** | As in the migration of a running virtual machine. |

The first round releases all deadlines beyond a *horizon*, a minute and four comparisons ahead, and remembers the keys and fields that stay held. The stream then writes far deadlines as they are, and adds near ones to that set.
A round that takes over 250 ms is followed by another with a nearer horizon, down to 2 s. Then the source is paused, and the last round releases the rest. So the stop depends on the lag and on what expires in the next seconds, and not on the number of keys.

The copy is right as long as it has all of the source's writes before the horizon. The horizon is therefore stored in the target before it is used, and a process that finds one holds all deadlines again. If the horizon passes first, it copies all anew.
That is the price: a switch that breaks off in its last seconds can cost a new copy. A failed switch is undone by the same code as a crash.

- **The source is paused, and then fenced.** `CLIENT PAUSE` ends by itself if the tool dies, but its held writes would then run and be lost. `min-replicas-to-write` refuses them for good, but would outlast a dead tool. So the fence goes up last. It also tells a restarted `follow --replace` that this source is stale.
- **One write decides.** Each process records that it has stopped, and the command that asked marks all of them done in one script. A process that gives up first makes that fail.
- **Following ends before that.** The fenced source goes on expiring keys, and its `DEL` would hit a key that the application has made anew.
- **`GT` and `LT` cannot compare a held deadline with a true one.** For a key they are dropped, since a master sends the command only if it had an effect. For fields the script holds the old deadlines first.
- **What the source has yet to delete** is released once the copy has passed its deadline. Redis lets a share of its expired keys wait, and those would otherwise fill the last round.

## Comparing under load

To read both sides twice would never settle a hot key. So one transaction at the source reads some keys and `INFO replication`. The slot's lane in the writer halts at that offset while the copy is read, and the comparison is exact.
The stream may not pass the offset before the answer has come, which delays it by one round trip. A key that is too large for `DUMP` is compared by its length and deadline, and the report counts those.

Only the process that follows can halt a lane, so `--compare` and `--switch` ask it through a key of the target. To take over instead would have ended the following with each comparison, and could not have stopped several processes at one time.

## Resuming

Writing all 16,384 positions for each checkpoint would cost more than the stream. So each position also carries a *floor*, up to which all slots of its session are saved, and a slot stands at the higher of its own offset and its session's best floor.

**A partial resync is not proof.** After a failover, the new master accepts `PSYNC` from the floor although some slots have applied later writes that it never got. Each slot is therefore checked against `second_repl_offset`.
In the first run of the cluster's test, 4 of 6,383 slots were ahead in this way, and only those were copied again.

Two masters' streams have no common order, so a migrated slot is copied from a new snapshot of its new master, while that master's stream is spooled.

## Speed

A lone Valkey 9.1.0, the tool and six nodes with their files in memory had a quiet machine of 32 cores, in a release build without LTO. The writes were `SET key value EX 3600`, over a million keys with values of 100 bytes.
A rate counts from the start of `valkey-benchmark -P 32` until the master was told that all was saved. Each cell has the least and the most of three runs.

| | one thread (a3c9971a) | four more that send (ff017566) |
|---|---|---|
| first copy | 7.5 to 8.4 s | 13.8 to 15.0 s |
| `SET`s a second | 127,000 to 140,000 | 69,000 to 76,000 |
| behind after 5 s of 149,000 a second | 1.7 to 2.0 s | 3.2 to 4.5 s |
| `MSET`s of two slots | 10,000 to 11,100 | 13,100 to 14,400 |
| `ZINCRBY`s of one board | 29,600 to 32,100 | 36,100 to 38,400 |

**More threads made it slower.** Our reading is that the senders took each change as it came, so that the thread which makes the batches paid for a whole batch each time and never got ahead. Two threads now send, and small batches are spaced 20 µs apart.
In neither version did a switch under 100,000 `SET`s a second end within the run's last half minute.

**The version with two senders (cfa7464d) missed the aim of 150,000 a second** in three runs on a machine of 32 cores. It was not quiet this time: the host withheld much processor time, so these figures do not settle whether one thread is faster.

| run | first copy | `SET`s a second | behind after 5 s of paced writes | `MSET`s of two slots | time withheld (and used) |
|---|---|---|---|---|---|
| 1 | 12.4 s | 79,331 | 1.8 s, at 100,000 a second | 9,819 | 378 s (579) |
| 2 | 13.3 s | 89,275 | 3.5 s, at 149,000 | 6,624 | 363 s (587) |
| 3 | 12.1 s | 99,896 | 4.0 s, at 148,000 | 6,786 | 292 s (676) |

Each run was cut off at 90 s, with no result for the switch under 100,000 `SET`s a second. All are below the 127,000 at which we meant to go back to one thread; that has not been done.

### In 76535c61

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

## Faults

About 60 kinds of random writes ran against Valkey 9.1 and Redis 8.8, with a board of a million members in the clusters. The tool, its link, our nodes and their masters were killed, and slots migrated key by key and atomically.
That was in 76535c61. After the fixes below, a separate comparison found every value and deadline equal.
With all our nodes paused for 14 s during a first copy, 500 of 500 sessions of 3 s survived, and a limit of 4 MB on the master's output buffer was never met, although 80 MiB waited. Without the hold, the first test in `following.rs` fails.

The present code ran about 85 kinds of random writes against lone servers and clusters of Redis 8.8.0 and Valkey 9.1.0. The tool was killed and paused, its links were cut, our nodes and the source's masters were killed, 150 slots were resharded, and switches were killed halfway.
Each run then switched under load, and a separate script read every value and deadline of about 23,000 keys by ordinary commands. None differed, and the writes stopped for 0.03 to 0.08 s in those eight runs. Everything shared two cores.
With 3,000 new keys a second that lived for 20 s, a hash of 100,000 fields that expire and a list of 220 MB, they stopped for 0.31 s.

## Wrong guesses

- A board of a million members took about 40 s as `ZADD`s, since each member rewrites a page of the index by name. One `RESTORE` of it takes 1.2 s, so a large collection now begins with one of up to 24 MiB.
- We took every propagated command to have had an effect, and dropped the `IDMP` option of `XADD`. Redis 8.8 also sends the repeats that it has dropped, with `*` for their id. `--finish` named 12 streams with an entry too many.
- Redis's atomic migration sends `RESTORE`s with a checksum of 0, which we took for damage.
- Valkey 9.1 closed every connection during the snapshot, and told the replica no reason. It sends fields that expire only to a replica that has announced a version with `REPLCONF version`.
- That version also made each `CLUSTER SETSLOT` wait for us, since we confirm only what is saved. To reshard 150 slots took about 250 s. To confirm what is received would have weakened the application's `WAIT`. We now lower our version once the snapshot has come, and the same resharding takes under 5 s.
