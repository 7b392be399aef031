# Nobody tells the time

This design serves only feature level 8. [The steady time](one-clock.md) has replaced it.

## The problem

In 72ec694d the coordinator read every node's wall clock, took the majority, and told it to the nodes. That failed in three ways.

- **It counted only the machines that were up.** With 3 of 7 clocks two hours fast, a crash of two right machines deleted 5,000 of 5,000 keys that had an hour to live. So did a restart of nine nodes in which the two fast ones came first.
- **It kept the time on its own monotonic clock.** A hidden pause of that one process therefore falsified what it told every node. [Three rounds of fixes](bugs/paused-coordinator-sets-time.md) left four forms open, and made a joining node wait without a bound.
- **A second mechanism ran beside it** for upgrades, with seven known bugs of its own.

## The design

This is the first version. [The review](#what-a-review-changed) changed its last three points.

Each node counts for itself ([`Ballot`](../crates/protocol/src/clocks/ballots.rs)). An answer has two values: the machine's wall clock, and the time that its node keeps.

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

**Nodes of 0.1.0** ask nobody, and wait to be told. While one is up, the coordinator counts the same ballot for it in each heartbeat (`old_clocks.rs`, which only release 0.2.0 has). It keeps no time between rounds, and calls a clock wrong only if two rounds in a row find the same error, so one pause cannot mislead it.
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

## What a review changed

The first version had three limits that could expire a key early, and a node in doubt served no key where 72ec694d had. The first two changes landed as 315535dd.

**Doubt refuses only what depends on the time.** A request's view notes whether it has read the time, or found that one has passed. Only then is it refused, after it has run and before it has any effect.
To take a key for alive needs no certainty, since keys may expire late. That covers the `ONCE` and the `SET ... PXAT` that had defeated "refuse only writes". All requests are still held while the first answers are awaited.

**So there is no need to give up.** Four of nine machines that were two hours fast, and alone after a restart, had served nothing for two minutes and then deleted 3,000 of 3,000 keys.
Now they serve the keys without a lifetime after 1 s, directly and through the proxy, and lose none (real processes). Fewer than half of the machines never decide. Exactly half do after the two minutes, since no majority could contradict them.
To go on setting deadlines by the clocks that are there would lose keys if those are slow. The price is that such a cluster sets no lifetimes until an operator drains the missing machines.

**A write with a lifetime is confirmed first.** Each answer of a backup has its monotonic clock, and one that has gained 2 s on the master's causes a doubt before the answer counts. A close has it too, so a change of head hides nothing.

| option | why not |
|---|---|
| Let the write's own acknowledgement show the pause. | The early deadline is on three disks by then. Withholding the reply does not help, since `ONCE` would fetch it from the receipt. |
| Write the keys again with later deadlines. | A crash in between loses the correction. |
| Let backups refuse an append whose ticket lags. | A delayed append looks the same, and the master cannot take back what it has appended. |
| Send the backups' cluster time. | Their thread does not have it, and one that disagreed for good would keep its masters in doubt. |
| **Confirm the write like a read.** | Chosen. A stamp spares the round trip, but only within 2 s of the grant, however long the lease is. |

These are medians of three runs of `SET ... EX` from a stock client. Four nodes and the client shared three cores of a very busy machine, with development builds and disks in memory, so a real sync would hide more of the cost.

| | before | after |
|---|---|---|
| a lone write, µs | 111 (103 to 207) | 135 (127 to 311) |
| 50 clients, thousands a second | 68 (35 to 68) | 42 (41 to 55) |
| 16 pipelines of 32 | 359 (323 to 398) | 278 (260 to 311) |

**A split time is a doubt** (a5775ade). A clock that is slewed takes the kept time with it, so the second point had been wrong to say that a wrong wall clock never gets in.
With three of seven clocks gaining a twelfth and only *one* right machine down, a key expired early in the simulator. Now a time that most keep does not count while some machine keeps another, which its own wall clock bears out and which the missing machines could prove right.
That also covers machines that stood still together. Following the earliest time would have lost keys to slow clocks. A single drifting or paused machine causes such a doubt only while half of all are missing.

| other attack | result |
|---|---|
| A failure timeout of 10 s let a reading count that had taken as long, and so passed for an error of 5 s. | Found by reading. None counts after 2 s. |
| `restore` leaves out expired keys by the first answer to `TIME`, which could be the guess of a node in doubt. | Found by reading. It now asks by a script, which such a node refuses. |
| `status` called the coordinator's right clock wrong, by the guesses of nodes in doubt. | Fixed. |
| 19 machines restart with 9 fast, and a third of all pairs hear no clocks of each other. So do 21 nodes on 7 machines. | No key was lost. In 10 of 24 seeds nobody heard a majority, and the doubt lasted as long as the partition. |
| With several nodes on a machine, nobody asks those that do not speak for it, so no question shows them a pause. | Their backups' answers now do. |
| Four, five or six machines with two down, and six with three. One clock jumps, and then all nodes restart. | Each read all 500 keys, as in 72ec694d (real processes). We had wrongly assumed that a recovery needs three machines, so two of four now count as half too. |
| All clocks are stepped by -2 h, +5 min and back, with three of six nodes upgraded, under an old and a new coordinator. | All nodes followed each step within 2.5 s (real processes). Keys expired only at the step ahead by nearly two hours, as the manual says. |

## A split reaches every node

In 0.2.0 a node learnt of a split only from its panel, so from ten machines on it stayed sure while its whole panel drifted with it.
But the machine that disagrees is in doubt, and so asks everyone in each round. Its questions now say that its census was split, and whoever hears that takes a census too.
A time that another machine *keeps* also calls for a census at once. Only wall clocks still wait for the pause between censuses, which is 100 s at full size.

| option | why not |
|---|---|
| Take a census after any question that shows another time. | One machine that wakes from a hidden pause would cause a million messages (computed). |
| Doubt on the asker's word. | A machine that merely hears few answers could stop all expiry. |
| Always take a census while half of the machines are down. | It misses a split in which fewer are down, and more of the rest are right. |

In the unit test, 99 of the 100 machines that are up, of 199, drift by an hour, and none is still sure 5 s later. While a split lasts, every node asks all others in each heartbeat.

## Agreement is not transitive

Two unrelated changes shifted the simulator's dice, and a seed of the test with creeping clocks then expired a key 10 s early. The bug was in 0.2.0 too.
Three fast clocks of seven were 2,001 ms ahead of one right clock, and by an error of measurement 2,000 ms ahead of the other. That made a majority of four with a wrong median.
Both right nodes corrected themselves to it, so none was left to show the split. Now a node leaves its own wall clock only if a majority of all machines disagrees with that clock.
The model had missed this, because its clocks are right or wrong by whole hours.

## The limits

- While the right wall clocks are no majority, the time is wrong if no machine with a right clock has kept it: all that have a time have drifted or stood still together. No node can then see any difference from a healthy cluster with the same machines down,
  so only refusing lifetimes whenever a majority is missing would help. The model has the counterexample, and finds none if one sound machine is up and each node asks all.

`known_bug_once_with_the_right_time_is_refused_after_clocks_were_fast` did not fall out. There most clocks are wrong, and [the refusal is needed](bugs/future-watermark.md) for as long as receipts are dropped at all.
