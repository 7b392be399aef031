# Keeping slot ranges few

**Summary.** Every client parses the map of slot ranges at each failover, and every node gets it. Each crash cut that
map further, because the dead master's slots went to several others, and the node that came back was filled with
whatever the others could spare. The map of sixteen nodes grew to hundreds of ranges. We compared four remedies in a
model, and chose to remember whose slots were lost and to send them *home* when that node returns. On real processes,
100 crashes of 16 nodes then left 65 ranges instead of 225, where a run without crashes left 59.

## The options

- **Neighbours.** A recovery prefers new owners that already own a neighbouring range.
- **Newest.** A node that must give slots away gives those that it got last. This needs no extra state, since
  assignments of slots are numbered.
- **Tidy.** An idle balancer gives a whole range to the owner of a neighbouring one, if both stay within 4% of their
  share of the data.
- **Homes.** The coordinator remembers whose slots were lost, and sends those back when that node returns.

We tried them on a small model of recovery and balancing (`crates/coordinator/examples/ranges.rs` at ba5c850, since
removed). The model has no requests, and allows moves of any size. Crashes come while slots are still moving.

The table has the number of ranges at the end, as means of three seeds. The first figure of each pair is for even data,
and the second for skewed data, in which slots differ up to 40-fold. (Balancing the skewed data alone makes 24 ranges
among 16 nodes and 704 among 400, before any crash.) The last column is the data that is moved for each crash, apart
from the recovery itself. It is counted in nodes' shares, for even data, with 16 and with 400 nodes. All runs ended
within 4% of even.

| | 16 nodes, 50 crashes | 16 nodes, 500 crashes | 400 nodes, 200 crashes | data moved |
|---|---|---|---|---|
| as before | 118, 138 | 164, 163 | 2,121, 2,784 | 0.71, 0.71 |
| neighbours | 75, 67 | 75, 82 | 1,816, 2,294 | 0.81, 0.75 |
| newest | 152, 158 | 775, 800 | 2,270, 3,012 | 0.73, 0.71 |
| tidy | 84, 107 | 123, 122 | 1,611, 1,849 | 0.71, 0.78 |
| neighbours and tidy | 64, 57 | 64, 62 | 1,493, 1,637 | 0.81, 0.79 |
| homes, if both sides stay within 4% | 80, 101 | 781, 819 | 1,070, 1,452 | 0.78, 0.87 |
| **homes** | **16, 24** | **16, 24** | **400, 704** | 0.94, 1.00 |
| homes and tidy | 16, 23 | 16, 23 | 400, 695 | 0.94, 1.00 |

[data/slot-ranges.txt](data/slot-ranges.txt) has other histories of crashes and returns. Homes help in all of them,
except among 16 nodes when the coordinator changes at every tenth crash.

## What we chose

We chose homes (2a1cbde, [`balance/preferred_owners.rs`](../crates/coordinator/src/balance/preferred_owners.rs)). The returning node had to be filled anyway,
so homes add no new kind of move, and recoveries choose their new owners just as before. Homes move more data only when
crashes follow each other closely, because a node that inherits slots while it is empty does not keep them.

The coordinator's note that a slot belongs to a node is a *claim*. The balancer comes to rest, since only a death or a
departure makes a claim, and each move home ends one. A node gets its slots back up to 8% above its share, and the rest
of its claims are dropped. A node that still has others' slots to hand back may for a while go to 50% above its share,
and one move more.

## Wrong guesses

- **We thought that *newest* would do the same without extra state.** It was the worst of all. It seems that inexact
  amounts leave slivers, which are then never the newest again. Homes with the tight limit of 4% failed in the same way.
- **We thought that sending slots home is enough.** But while a node is away the others even out, and they cut up their
  own slots to do so. That left 90 ranges instead of 16. So they now give away the absent node's slots first. That in
  turn did harm when the node never returned (426 ranges instead of 135), until we let a new node take over the claims
  of an absent one.
- **We thought that an assignment is either wholly a node's own or wholly another's.** But a node's own slots and
  another's merge into one assignment if they arrive in one move. The simulator's rolling restart found that.

## On real processes

We ran [`scatterback-bench operations`](moving-slots.md#on-real-processes) with 16 nodes, on a busy machine. Its 50
crashes took the map from 129 to 228 ranges before, and added none in two runs with homes
([data/slot-ranges.txt](data/slot-ranges.txt)). In a third run with homes they took it from 100 to 156, and one request
waited 6,367 ms. That run had low priority while a cluster of a thousand nodes started beside it, and the load average
rose to 283. We take that for the cause of its wait, but its logs were not kept.

With `--nodes 16 --steps crash,crash`, 50 and 100 crashes left 162 and 225 ranges before, and 65 and 65 with homes. The
two runs took 121 s and 125 s. With no crash at all there were 59 ranges. Every history was linearizable, and no replica
leaked.

## What is left

- **Nothing joins ranges.** Those that growth, uneven data or hot slots have made stay. Tidying would take up to 30% off
  among 16 nodes. It would gain more among 400 with skewed data and long absences (889 ranges instead of 2,074, and
  4,181 before homes), but there it moves 2.9 shares for each crash instead of 1.8. We left it out.
- Claims are not stored, and they last an hour. A node that is away for longer, or across a change of coordinator, is
  filled as before.
- Assignments fall less than ranges do, because slots that come home in separate moves stay separate assignments.

## Slots that went back and forth for ever

A simulated cluster moved the same 2,818 slots between two nodes every 300 ms. A third of them held one tiny entry each. A node's weight counted its index, 205 kB in all, but the slots that it
offered counted only their entries, 41 kB. So what looked like a part of its excess was all that it had. An offer now counts the index too.
