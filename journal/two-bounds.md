# The steady time as two bounds

**Summary.** [The steady time](one-clock.md) was safe against wrong clocks, and not against delays. In three places it turned an interval into a guess, and then treated the guess as known.
Now each place keeps both ends, and uses the one by which nothing ends early. The bugs are [the stalled coordinator](bugs/stall-leaps-the-time.md) and [the slow answer](bugs/era-from-a-slow-answer.md).

## At a node

A node has one guess and three pairs of bounds. We tried to make do with fewer.

| bounds | what they say | who uses them |
|---|---|---|
| Its vote | What its own clock knows. That is one offset, unless it has the time from slow answers. | other nodes and the coordinator |
| The checked ones | What the answers since its last doubt allow, if its crystal is sound. | Keys expire by the lower, and lifetimes count from the upper. |
| The proven ones | The last round's middle, widened at the rate that the rounds have measured, and at 1/64 until one has. | the dates of writes, and doors |

- **A vote cannot be the checked bounds.** If all nodes doubt at once on a starved machine, all would vote with wide bounds, and the time that each still has would be lost (argued).
- **Wide votes must not blur narrow ones.** The median of five wide votes and the founder's is wide, so nobody could ever narrow. The narrow ones now count alone, within what all allow. The model's `RoughVotesBlur` shows the need.
- **Keys cannot expire by the proven bounds** (built). On a starved machine every round is slow, so those widen to a round trip. The audit, three at once on four cores, then found keys served 13 to 50 ms past their dates in all three runs.
- **Only answers that the silent could not outvote narrow anything.** In seed 73 of an intermediate build, two of four nodes were cut off for 2 s, agreed with each other, and were 33 ms from the rest.

Only whole milliseconds between the guess and a bound count, so on a quick network both are one number. The upper one stands still while the bounds narrow, or `PTTL` could exceed what was given.

A node asks its slow seats again, one at a time, while its vote is wide and in a round that had a doubt. On slow links no answer is ever close, so the vote also closes in on the guess at 250 millionths, the rate at which any node's time may move.

## At the coordinator

A report gave only one bound of its sender's clock. The other comes from an echo: the sender says which reading of the coordinator's clock it last got, and when.

An era has no upper bound, because whatever it begins at becomes the time. So it begins at the lower, and the old anchors are lowered by the width, lest the next era leap to them.

| question | option | result |
|---|---|---|
| Which offset does the founder get? | Its own, as before. | Exact if all clocks are right. But a fast clock with a slow report can seem the middle one (the model). |
| | **The least that the middle clock can be.** | Chosen. It lags by about a round trip. On the starved machine, the bounds of twelve eras were 0.8 to 6.7 ms wide. |
| How close is close? | 2 ms. | Slow links never get there. |
| | A quarter of the wait, as at a node. | After the usual 0.4 s that is 100 ms, and dates would come so late for minutes (computed). |
| | **2 ms and a 64th of the wait.** | Chosen. |

## The checks

The seeds had stalls of every process, and still missed these bugs, because few keys end just when an era begins. Now every turn of a node notes its two bounds, and a seed fails if a lifetime that any node could have begun would have ended early at any other. The fault `StalledRestart` aims stalls at the messages that carry the time.

That check first allowed only two rounds of drift, like the one for keys, and failed 6 of 700 seeds. In those that we traced, crystals that differed by up to 1/64 had parted behind a cut, through long rounds, or since their anchors were stored.
It now allows all that the crystals can have drifted since the seed began, so it shows only what delays do. The check for keys is unchanged.

## What is left

- The audit's `power-cut-confirmed` failed on a starved machine, with keys served 11 and 13 ms past their dates. That had [two causes](bugs/late-after-power-cuts.md), which are mended.
- Lifetimes are as exact as the crystals, for as long as a node hears no majority or its anchor is not renewed. With a crystal that is a 64th off, that was 46 ms in seed 497 of an intermediate build.
- A job or a request across slots that finds a deadline between the bounds takes the key for alive. Others wait until the lower has passed it.
