# Nobody tells the time

## The problem

In 72ec694d the coordinator read every node's wall clock, took the majority, and told it to the nodes. That failed in three ways.

- **It counted only the machines that were up.** With 3 of 7 clocks two hours fast, a crash of two right machines deleted 5,000 of 5,000 keys that had an hour to live. So did a restart of nine nodes in which the two fast ones came first.
- **It kept the time on its own monotonic clock.** A hidden pause of that one process therefore falsified what it told every node. [Three rounds of fixes](bugs/paused-coordinator-sets-time.md) left four forms open, and made a joining node wait without a bound.
- **A second mechanism ran beside it** for upgrades, with seven known bugs of its own.

## The design

Each node counts for itself ([`Ballot`](../crates/protocol/src/clocks.rs)). An answer has two values: the machine's wall clock, and the time that its node keeps.

1. Wall clocks set the time only as a majority of *all* machines. One that is down keeps its vote until it is drained.
2. Otherwise a node goes by the time that most of those asked keep. Such a time stems from an earlier majority, and a wrong wall clock never gets into it. So expiry goes on however many machines are gone, and a joining node needs no majority.
3. A node is *in doubt* when it joins, when its wall clock jumps, and when a question comes with a later time than its own, which shows a hidden pause. It then serves no key until a round that began afterwards has a verdict.
4. If no node has a time and the missing machines could still make a majority, they are awaited for two minutes after the last that came. Then the middle clock decides, provided that three machines are up, which a recovery needs.

The third point covers both directions: judging a deadline, and setting one. It also covers the receipts of `ONCE` and the ids of streams. The expiry watermark waits until no node is in doubt, and follows the slowest of their times.

## The options

**How many to ask.** A panel of nine cannot stand for a thousand machines: with 49% of the clocks wrong, nearly half of the panels have a wrong majority.

| option | questions of a node | why not |
|---|---|---|
| Ask all in each round. | 1,000 in 0.8 s | Its steady work grows with the cluster. |
| Let the panel decide. | 8 | The model finds the wrong time at once (`PanelDecides`). |
| Rotate the panel, and keep all answers. | 8 | A paused node would need 50 s to outvote its own old answers (computed). |
| Demand that a larger panel is unanimous. | 32 | A few dead members make everyone fall back to asking all (argued). |
| **The panel confirms, and only a census changes the time.** | 8, and at most 16 over time while it is contradicted | Chosen. |

When all nodes start together, the three that joined first take a census, and the others learn from them through their panels. In the unit test, a thousand nodes know the time within 1 s, after fewer than 80 questions each.
When most clocks are stepped, every node takes one census. That is a million small messages at full size, and we have not run it on real processes.

**What to do without a time.** Machines that are gone for good and machines that will be back in a minute look the same, so some wait is unavoidable.

| option | why not |
|---|---|
| Forget a machine that has been down for some minutes. | A long repair of the right rack would then give a wrong rack the majority, although every node knew better. |
| Keep two times, an early one to expire by and a late one for deadlines. | No late one is known while only slow clocks are up. And `EXPIRE key 0` would not delete. |
| Refuse only writes. | We built this first. Seed 122 then found a slow clock answering `ONCE` with a final error, since a command can depend on the time and yet write nothing. `SET ... PXAT` on a fast clock would even be confirmed and dropped (read in the code). |
| **Serve no key.** | Chosen. Requests are held for a heartbeat, and then get `-TRYAGAIN` with the reason. |

**Nodes of 0.1.0** ask nobody, and wait to be told. While one is up, the coordinator counts the same ballot for it in each heartbeat ([`old_clocks.rs`](../crates/coordinator/src/membership/old_clocks.rs)). It keeps no time between rounds, and calls a clock wrong only if two rounds in a row find the same error, so one pause cannot mislead it.
We had hoped to delete the telling outright, but `can_tell_time` does not help: at level 4 an old node ignores it.

## The model

[`clocks.rs`](../testing/model/src/clocks.rs) runs the real ballot for seven machines, with any three clocks wrong, any machines down, any panel and any answers lost. It finds no wrong time in 7,008 states, and finds each of six planted flaws.

## What it gains and costs

This landed as ab3e9d19. On real processes, none of the 5,000 keys is lost in any of the three scenes, or with the nodes returning 8 s apart. The simulator passed 2,000 ordinary seeds, 200 quiet ones and 400 wide ones.

Sixty nodes on three busy cores were ready after 0.58 and 0.65 s, against 0.46 and 0.47 s before. The new build was a development build, so that overstates the cost of learning the time through panels.
Each node sends 16 small messages in a heartbeat where it sent one, and the coordinator none where it sent one to each node.

## Wrong guesses

- We thought that one paused machine could mislead nobody. The model found that it can, if a joining node's clock is slow by the length of the pause and the two are most of three machines that are up. That is the second limit below.
- At first a silent machine counted against the kept time for as long as it was up. One node of four with a wrong clock then waited 14 s beside one whose answers were lost. A machine that is silent for a whole round now counts as down, for the second rule only.

## The limits

The first two have counterexamples in the model's tests. In each, a node sees just what it would see if the others were the wrong ones.

- If every node has restarted, and half of the machines stay away for two minutes more, the clocks of the rest decide.
- While the right wall clocks are no majority, machines whose monotonic clocks stood still together can set the rest back, if they are most of those that are up.
- A master that was paused with *all* its clocks standing still, and was not declared dead, learns of that from the questions that have queued up for it. With two threads, a client's write can reach it just before those do, and then gets a deadline that is early by the length of the pause. Closing that would cost each write with a lifetime a round trip before it runs.

`known_bug_once_with_the_right_time_is_refused_after_clocks_were_fast` did not fall out. There most clocks are wrong, and [the refusal is needed](bugs/future-watermark.md) for as long as receipts are dropped at all.
