# Scans that follow the slots, and one rule for those that do not

A stock cluster client scans or flushes each master in turn, and misses a slot that moves to a master that it has visited from one that it has not.
[Eight attacks](bugs/scan-outrun.md) had grown the defence to seven parts, with eleven options and two timers in the node. Three cases were still silent misses, and a node that had just joined could not be scanned without a coordinator.
A review also found that the proxy's own `SCAN` missed keys after a restart.

## The version of the slots in the cursor

We began with the idea that a version in the cursor could replace all seven parts. It cannot. The cursor already had that version, in the form of numbers that are never used twice, and a plain counter had failed twice for lack of bits.
But each master's scan begins and ends at cursor 0, and `KEYS` and `FLUSHALL` have no cursor. So a cursor protects only the time at one master. Nothing that the client sends to B tells when it visited A.

A cursor can do it only if one cursor spans the cluster. That is Valkey's `CLUSTERSCAN`, which nodes now have. Its cursor has a hash tag, so clients and the proxy route it like a key, and the proxy needed no code for it.

## The rule

**A node that has lost slots tells each client to begin again, unless a coordinator has said that the new owners knew before any walk.** A node with a new log has lost the slots of its last one.

The coordinator notes who got slots from whom ([`membership/walks.rs`](../crates/coordinator/src/membership/walks.rs)). A node's report says both which map it has and whether it has lately been walked.
So once a new owner has reported the map, any walk that it met without it is known too. Silence clears nothing, so a lost map, a lost ping and a dead coordinator need no cases of their own.
The error repeats until the new owners know, and then comes once to each address and each older connection, as before. Without a coordinator, the end of all takeovers shows that they know. That fixed the node that had just joined.

| design | result |
|---|---|
| An error for 30 s after any loss. | Not built. A scan that spends longer at the other masters would miss keys, and was safe before. |
| A loser asks all masters directly. | Not built. It needs no coordinator, but the end of a long walk can be known only by asking at each loss. That is a million messages when one node joins a thousand. Nodes of 0.1.0 could not answer. |
| One number for the cluster: the oldest map that any node has reported, frozen during walks. | It missed no key, but failed 8 of the 23 scripts. A scan just after a node's return got an error. Others waited too long, since we counted the wait from the loss and not from the question. |
| The same, counting only versions that change an owner. | It failed 4. While one node lagged, every master that lost slots to anybody gave its own error, so a client needed a try for each. |
| A number for each master, which waits only for its own heirs. | Chosen. All 23 pass. |

The node's file went from 316 lines to 208, and lost both timers and the master's record of who has asked for slots. The coordinator's part has 105 lines, about 50 more than before.
`Heirs` stays in the pings, with one more field. Nodes of 0.1.0 need it, and the rule needs two numbers from somewhere.

Reading the chosen design found one hole before any test did. A master that gave slots to a node without the map, and then crashed and returned, was cleared, since the gain named its old log. A gain from a dead log now holds back every master that has just joined.

**Costs.** A scan that begins before a new owner has reported gets one error, although it may have missed nothing. That was up to a heartbeat of 800 ms, and a review's script got an error in one of four runs, where 0.1.0 got none in three. We guess that this was the cause.
The coordinator now pings such an owner every 100 ms. Under a coordinator of 0.1.0, no loss is ever cleared. So each address gets one error from each upgraded node, and more while a takeover that began with the loss goes on, until the coordinators are upgraded.
If all coordinators die in the moment between a loss and its clearing, and a takeover is unfinished, the loser still refuses direct scans until one returns. The other nodes could tell it, but that is the second design above. `CLUSTERSCAN` works meanwhile.

**Checks.** `no_random_schedule_makes_a_scan_of_each_master_miss_keys_in_silence` passed 300 seeds, of three scans each. We planted four flaws in the coordinator, and the scripts saw missed keys with each:
it noted no gains (9 scripts), went on clearing during walks (3, the random one among them), kept a dead log's gains from a new master (4), or trusted nodes that had not reported to it yet (1).
The rule has no model, and those flaws are no standing mutants. Our first test of the quicker pings failed with them too, because the balancer moved slots again 1 ms before its scan.

## What no master can know

Master B loses slots to A, which the client has visited.

- **The client leaves B out**, since it has read the map anew. Every answer that it got was right when it was given, and it sends nothing more.
- **The client pauses for over 30 s.** It sends what two clients would, of which one scans A alone and the other begins at B much later. An error for a loss of any age would fail the first scan after every rebalancing.
- **Another client of the same address has had the error.** The visit to B looks like that one's next try, which must pass, or no scan could end.

[bugs/scan-outrun.md](bugs/scan-outrun.md) has the longer argument. These now stand in the guarantees, and their tests have twins that use `CLUSTERSCAN`. The pause has since been [fixed in part](bugs/paused-scan.md).

## A cursor at another log

A place in a slot is a hash, and each log hashes with its own secret. The proxy compared its cursor with its own map, so while that map was old, a restarted node at the same address took the old place. The review saw 3 of 31 scans miss about 500 of 2,000 keys.

The proxy now names the log in `INSLOTS`, and a node with another log refuses. We could not put it in the node's cursor: a node of 0.1.0 takes higher bits for a slot beyond the last, and ends the scan in silence.
Such a node refuses the new word, and is asked without it. Other clients of `INSLOTS` get 8 bits of the log's id in the free end of the place, and a cursor of `CLUSTERSCAN` has all of it.
The proxy's own cursor has room for 15 bits within a double, as before. So one change of log in 32,768 in the middle of a slot still goes unseen there.

We read the other cursors for the same hole, and found none. `HSCAN`, `SSCAN` and `ZSCAN` go by a hash that is part of the format. A cursor of `CAPTURE`, which `snapshot` uses, names an assignment and works once. The Rust client has no scan.

## A second reader's attacks

- **The marks.** Logs are numbered in turn, apart from random leaps. So a slot's next log has the same 15 bits only after 32,768 joins, or by that chance. The 8 bits repeat every 255 joins, which a restart of 255 nodes can arrange, but no program of ours relies on them.
- **Restarts during scans.** Through 13 deaths, no scan missed a key in silence: 63 at the proxy, 57 at one of 0.1.0, 62 with `CLUSTERSCAN` and 48 with redis-py, which was told to begin again 21 times. Nor did any of 164 with three nodes and the coordinator of 0.1.0.
- **`CLUSTERSCAN` against Valkey 9.1.2.** Of 33 sets of arguments, two differed: the error's text for `SLOT x`, and where the invented cursor `0-{}-0` begins. Valkey also allows it within `MULTI`.

## One order for all logs

A mark can only make a miss rarer. A cursor must fit a double, and slot and place take 38 of its 53 bits.

| option | verdict |
|---|---|
| Count a slot's owners, and use that as the mark | It still repeats, and the map would need a number for each slot. |
| The proxy remembers its cursors | A scan could not go on at another proxy, or after a restart. |
| A fixed hash, or one keyed by the cluster's id | Clients can read that id, and could then choose keys that collide. |
| **One secret for the whole cluster** | Chosen. A place then means the same at every owner. |

The first coordinator draws the secret, and the map carries it beside the coordinator's name. Coordinators are upgraded first, so every upgraded node has it, and no feature level is needed.
The marks stay for as long as a node of release 0.2.0 can be in the cluster, and can go with the next release.

Two things followed. A log whose locations need 40 bits keeps fewer bits of a hash than a place has, so it now rounds a cursor down.
And a move now brings a slot's keys in the new owner's own order, so that they pile up at one end of one table. Such a pile shows the density of the hashes, and so how many will come. The index then splits its tables at once, as it does for a replay.

| ns for an insertion, one run on a busy machine | 20,000 keys | 200,000 | 1.5 million |
|---|---|---|---|
| in a random order, as a move was | 135 | 297 | 178 |
| in their own order | 320 | 379 | 420 |
| the same, with the estimate | 71 | 136 | 67 |

The estimate was too high in the last case, and the index took 12.1 bytes for a key in place of 10.6.
