# Requests across slots

**One master locks all the keys first, runs the request on copies, and decides it with one record.** The proxy holds no state, and a new owner has nothing to do before it answers.

## The problem

The proxy split a transaction by slots. If it was killed halfway, a sword was duplicated or coins destroyed, and no client saw an error.

## The options

Only the last was built.

| option | verdict |
|---|---|
| The votes decide, as in RAMCloud. | Any participant's death would lock the others' keys until its recovery. |
| The home decides. Keys are only watched until they are prepared. | This was the plan. Its model showed that a new owner must then find all of a slot's promises before it takes even a plain `SET`, which [lengthens every freeze](commits.md#the-options). Keys that are only read need saved locks too. |
| **The home decides. Keys are locked, against readers too, from when they are lent.** | Chosen. |

With all locks held at one instant, the trade counts at that instant, whenever its verdict comes. So a `SET` that replaces a promised intent is simply later, and a slot that is only read writes nothing. The price is that readers of a key wait one round trip longer.

Locks are in memory, and any may be lost or taken by an older trade. The vote says that they were not.

## Evidence

- [The model](../testing/model/src/trades.rs) had 138,802 states at first, and caught all six planted flaws. It has one trade, and saves each record at once.
- In the simulator, four clients pay each other across three slots while masters are killed, stopped and cut off, and messages are lost, late or repeated. It checks sums, exactly-once counters and a read after each reply, and catches six mutants. [Random seeds](cuts.md) search for a serial order.
- At f1fd15dd, ten runs in which players traded through two proxies under faults, with 9,000 to 17,000 acknowledged trades each, ended exact. The longest wait was 0.18 to 0.40 s.
- BullMQ, Colyseus, Celery 5.7, Sidekiq 6.4, RQ, Dramatiq and Centrifuge 0.37 ran through a default proxy without hash tags.
- Glances, and writes that go in several parts, are in no model. The simulator does not run glances.

## Late writes

A participant cannot compare a stamp with its own clock. So the home says by how much the stamp had expired when the keys arrived, and the participant counts back from when it lent them.
A trade waits for departed clients and kept keys *before* it locks, since those could not go on afterwards.

**A wrong guess:** that the stamp could be judged with the vote. A busy master has forgotten that time by the end of a long script, so each repeat was late again. A trade that becomes a job now has it judged first (98878578).
That alone did not help. A wait of 20 ms for one participant also threw the run away, and the next attempt had an old stamp. A long trade now waits 640 ms, unless a map shows a death (5acda674). The audit's `long-trades` could not load its data in 45 s before, and then passed.

## Long trades

The run is a task like any other, so it becomes a job. Keys and writes go 256 KiB at a time, and all writes are staged as intents. Writing new collections ahead would halve the bytes, but the sweeper would have to know of promises.
The home prolongs its loans, and a participant ends them when its map shows another owner of the home slot.

| with 500,000 items | seconds |
|---|---|
| `RENAME` of a list, a set, a hash, a sorted set | 0.12, 0.21, 0.40, 3.8 |
| `RENAME` of a string of 40 MiB | 0.8 |
| a transaction of 50,000 commands | 3.4 |
| 3,000 `ZINCRBY`s of one sorted set, beside a key in another slot | over 130, and then 3.8 |
| a script with 300 of them | 6.8 |

Each page that a run lacks costs a round trip and another run. After 16 runs, a trade also borrows the pages with the nearest numbers, as many as cost what the run did (45b0e95f). That is the gain in the fourth row.
A pass over all promises in every turn was quadratic too. A test with 30,000 keys took over 300 s, and one with 20,000 takes under 9 s since f1fd15dd.

## An atomic `MGET`

| option | verdict |
|---|---|
| A trade. | It takes three round trips and holds up writers. For 2, 100 and 1,000 keys it took 0.87, 3.6 and 17 ms. It remains as the fallback. |
| Each master says for how long its keys have been unchanged. | Not built. The proxy would have to time its request, and its clock can stand still. |
| Read twice, and compare. | Always two round trips. |
| **Compare with what each master had saved by its last reply.** | Chosen. It is the same as reading twice, with any earlier reply as the first round. |

A review found that an earlier owner can go on writing under the map that a new one already has. So slots with sources always take the trade.

## Measurements

These are from `testing/bench/trade_figures.py`, with the tests' build of 5acda674, eight cores of a machine with a load of about 70, and disks in memory. **There is one run of each, and none on a quiet machine.** Valkey 9.1 is one server that saves nothing.

| one client, five nodes, median ms | 0.3.0, split | trades | Valkey |
|---|---|---|---|
| `MSET` of 1 and 2 keys, 2 ms apart | 0.70, 0.90 | 0.77, 1.54 | 0.12, 0.12 |
| the same, back to back | 0.41, 0.58 | 0.47, 1.46 | 0.03, 0.03 |
| `MSET` of 100, 1,000 and 20,000 | 2.2, 14, 183 | 4.9, 19, 280 | 0.08, 0.41, 7.9 |
| a pipeline of 100 `MSET`s of 2 | 5.5 | 20 | 0.14 |
| `MGET` of 1, 2 and 10 | 0.10, 0.18, 0.37 | 0.14, 0.21, 0.37 | 0.03, 0.02, 0.03 |
| `MGET` of 100, 1,000 and 20,000 | 1.05, 6.6, 92 | 0.54, 1.9, 242 | 0.06, 0.24, 4.8 |

So a lone trade takes 2.0 writes, and one straight after another 3.1, where the aim was 2.5. We suspect the records that settle the one before. Appending a participant's three together lowered that ratio only from 2.85–3.10 to 2.72–2.87, in three runs each.
The widest `MGET` comes straight after its keys' `MSET`.

| payments a second | within a slot | across slots | with a Zipf skew of 0.99 |
|---|---|---|---|
| 0.3.0, five nodes, 64 clients | 19,000 | | |
| trades, the same | 20,000 | 6,400 | 1,100 |
| four nodes on a core each, 64 clients, two runs | 19,600, 21,200 | 7,900, 9,300 | 1,800, 1,900 |
| eight such nodes, with twice the proxies and clients | 35,700, 37,300 | 11,500, 14,800 | 1,700, 1,400 |
| Valkey, 64 clients | 67,000 | 86,000 | 65,000 |

Twice the nodes gave 1.5 times the trades, and 1.8 times the other writes. With the skew no client starved: each made at least 9 trades in 2 s, and none waited over 0.7 s.

## Two ways to starve

Eight clients each wrote one hot key together with a random one for 4 s. In the first version their counts ranged from 1 to 691, and a plain `GET` of the hot key waited for all 4 s.

- A trade that had queued for 20 ms was late, since those ahead of it had written its key. Its repeat counted as the youngest, and was late again. A trade now keeps its age, and its write counts as of when it was sent.
- The next trade took the key in the same turn in which the last one freed it. Ordinary requests now get a turn between the two.

Each client then made 206 to 210 trades, and no request waited over 50 ms. That is about 400 trades a second on one key.

## What is left

- Snapshots and accepted losses are the subject of [cuts.md](cuts.md).
- A hot key is locked for a whole trade, even at its home, so a skewed load does not grow with the nodes. [Convoys](convoys.md) share that lock.
- Each trade takes a connection of its own, and so a pipeline of them is four times slower than split writes were.
- A script is run again for each page and each undeclared key that it lacks.
- The proxy learns that a script uses further slots only from its first run, and orders a departed client's script only by the slots that it declares.
- Nodes keep the code that finishes a split transaction, for proxies of 0.3.0.

## A departed client's script in an undeclared slot

The proxy makes later writes wait for a departed client's, by the slots that those name. A script may now use others, so a newer write there does not wait.

| option | its cost |
|---|---|
| Every script of a departed client counts as writing all keys | One such script for a dead master stops all writes at that proxy. |
| Only a script that is known to stray does | That misses each script's first use at a proxy. |
| Its stamp ends at its arrival in undeclared slots, so that it is refused if it is late there | The close comes after the attempt has left, so connected clients need that too. Job queues would then be late on most of their hot keys. |

We use the last two together, with the stamp only for a first use. That use also waits for other departed clients, in all slots. A test showed an older value coming back before this.
