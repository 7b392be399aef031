# Nodes that live, but are no good

**Summary.** A node that lost packets kept its slots, and one that kept falling silent got them back every time. The coordinator now *shuns* both kinds, and trusts them more slowly after each relapse.
A lossy node is declared dead on purpose, because its backups can hand its data on far sooner than it can.

## The problem

With 3% of its packets lost, one node of twelve had a p99 of 211 ms for writes, which is TCP's timer, while `status` called it `ok`. A node whose link was down for 1 s in every 5 got slots back after each of 12 deaths in a minute.
Both figures are from release 0.1.0.

## How to notice

| signal | verdict |
|---|---|
| The latency of the node's writes. | Not built. A slow disk elsewhere or a flood looks the same, and a node without slots shows nothing, so it could never clear its name. |
| TCP's count of retransmissions. | Not built. It too needs traffic, and the simulator would not cover it. |
| **Gaps in the numbers of the pulse.** | Chosen. Each link has 100 samples a second with or without load, and the median over a node's links tells its loss from a partner's. |
| **Verdicts of death that the same process outlives.** | Chosen. A restart is left out, since an operator causes many. |

A node must lose three times as much as the median node, or a bad network would have its nodes shunned one by one.
At first a node rounded its loss to whole percents, and counted its links to the coordinators too. With 1% lost between all nodes, a healthy one was evicted once in 20 minutes. Both can turn the median into 0, and rounding makes 2% of 1.5%.

We first shunned at the second wrong verdict in a minute. But a master that wakes now [gets its slots back for almost nothing](woken-masters.md), whereas shunning it costs a replay and three new copies. So it takes a third.
Our first version also counted its own eviction as a strike, which the simulator showed.

## How to take its slots away

We built both ways. One of twelve nodes lost 5% in each direction under 36,000 requests a second. These are development builds on eight cores of a very busy machine, so the longest waits are rough.

| | the longest write to its slots, 25 MB | with 750 MB more in 41 slots |
|---|---|---|
| Move them, as in a drain (8cfdbb19). | 515, 833 and 1,422 ms | It still had 2 slots after 30 s. |
| **Declare it dead**, if its segments have all their copies (0900580c). | 422 ms | It had none left, in both runs. |

At these sizes the difference is small, and the longest waits include the seconds before the loss is noticed. We chose by what happens at 60 GB, which we did not run: a move sends every byte over the bad link,
and each key that is asked for meanwhile risks TCP's timer. A recovery does not use that link at all. The move remains for a node whose log lacks a copy.

## Results

In single runs, fewer than 100 requests of the last 10 s took over 100 ms with a loss of 3%, of 5%, of 5% in either direction alone, with the flapping link, and with a process that was stopped for 180 ms in every 200.
When three other nodes crashed as well, 185 did, in a run that shared its cores with another.

## The only node with room is shunned

In seed 1878, a full cluster's only empty node had three strikes. The owners of 188 slots had no memory to replay them, and a stopping node waited too, for longer than a recovery may take.
Slots that no trusted node can take are now handed on to a shunned one, which serves them better than nobody.
