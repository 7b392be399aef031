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

- [The model](../testing/model/src/trades.rs) has 138,802 states, and catches all six planted flaws. It has one trade, and saves each record at once.
- In the simulator, four clients pay each other across three slots while masters are killed, stopped and cut off, and messages are lost, late or repeated. It checks sums, exactly-once counters and a read after each reply, and catches six mutants. It does not search for a serial order, and random seeds do not trade yet.

## Measurements

One client sends requests through the proxy to five nodes, which share three cores of a busy machine. The build is that of the tests. There were two runs, and only the ratios mean much.

| request | median, ms |
|---|---|
| `SET` | 0.86, 1.30 |
| `MSET` of two slots | 1.23, 1.60 |
| a script that also changes a sorted set of 50,000 in another slot | 2.13, 3.55 |
| `GET` | 0.26, 0.41 |
| `MGET` of two slots | 0.60, 1.62 |
| `MGET` of 100 slots | 2.34, 3.40 |

## Two ways to starve

Eight clients each wrote one hot key together with a random one for 4 s. In the first version their counts ranged from 1 to 691, and a plain `GET` of the hot key waited for all 4 s.

- A trade that had queued for 20 ms was late, since those ahead of it had written its key. Its repeat counted as the youngest, and was late again. A trade now keeps its age, and its write counts as of when it was sent.
- The next trade took the key in the same turn in which the last one freed it. Ordinary requests now get a turn between the two.

Each client then made 206 to 210 trades, and no request waited over 50 ms. That is about 400 trades a second on one key.

## What is left

- Snapshots and accepted losses are the subject of [cuts.md](cuts.md).
- A trade cannot become a job. It has about 30 ms on the serving thread, a segment for each slot, and a round trip and another run for each level of a tree.
- A read across slots takes two round trips and a confirmation of each lease, and holds up writers meanwhile.
- Each slot gets messages of its own. An `MSET` of 20,000 keys at first failed after 34 s, because of timeouts that ignored its size and several quadratic searches. It now takes 0.4 s, and the `MGET` 0.7 s where splitting took 0.2 s. Beyond about 28,000 keys, either should meet the limit on work.
