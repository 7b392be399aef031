# Keeping slot ranges few

Every client parses the map of slots at each failover, and every node gets it. Each crash cut it further: the dead
master's slots went to several heirs, and the node that came back was filled with whatever others could spare.
Sixteen nodes reached 300 ranges ([moving-slots.md](moving-slots.md)).

## The options

- **Neighbours:** a recovery prefers heirs that own a neighbouring range.
- **Newest:** a donor gives away what it got last. This needs no memory, since tenures are numbered.
- **Tidy:** an idle balancer gives a whole run to a neighbour, if both stay within 4% of their share.
- **Homes:** the coordinator remembers whose slots were lost, and sends those back when that node returns.

We tried them on a small model of recovery and balancing (`crates/coordinator/examples/ranges.rs` at ba5c850, since
removed). It has no requests, and moves of any size. These are ranges at the end, means of three seeds, with even
data and with skewed data (slots differ up to 40-fold; balancing those makes 24 and 704 ranges before any crash).
Crashes come while slots are still moving. "Moved" is the data moved for each crash, recovery aside, in nodes' shares, with
16 and 400 nodes and even data. All ended within 4% of even.

| | 16 nodes, 50 crashes | 16, 500 | 400, 200 | moved |
|---|---|---|---|---|
| as before | 118, 138 | 164, 163 | 2,121, 2,784 | 0.71, 0.71 |
| neighbours | 75, 67 | 75, 82 | 1,816, 2,294 | 0.81, 0.75 |
| newest | 152, 158 | 775, 800 | 2,270, 3,012 | 0.73, 0.71 |
| tidy | 84, 107 | 123, 122 | 1,611, 1,849 | 0.71, 0.78 |
| neighbours and tidy | 64, 57 | 64, 62 | 1,493, 1,637 | 0.81, 0.79 |
| homes, if both sides stay within 4% | 80, 101 | 781, 819 | 1,070, 1,452 | 0.78, 0.87 |
| **homes** | **16, 24** | **16, 24** | **400, 704** | 0.94, 1.00 |
| homes and tidy | 16, 23 | 16, 23 | 400, 695 | 0.94, 1.00 |

Other histories, as before → with homes, on even data:

| | 16, 500 | 400, 200 | moved, 16 | moved, 400 |
|---|---|---|---|---|
| the node returns at once, and all comes to rest | 116 → 16 | 1,231 → 400 | 0.98 → 1.00 | 1.40 → 1.00 |
| it returns after the others have evened out | 135 → 16 | 1,315 → 400 | 1.76 → 1.73 | 1.59 → 1.53 |
| a new node comes instead | 135 → 16 | 1,255 → 400 | 1.76 → 1.73 | 1.59 → 1.53 |
| the new node comes first | 153 → 47 | 1,549 → 466 | 1.65 → 1.59 | 1.59 → 1.54 |
| the coordinator changes at every tenth crash | 154 → 155 | 2,154 → 858 | 0.71 → 0.91 | 0.71 → 0.88 |

## What we chose

Homes (2a1cbde, [`homes.rs`](../crates/coordinator/src/homes.rs)). The returning node had to be filled anyway, so
it adds no new kind of move, and heirs are chosen just as before. It moves more only when crashes follow each other closely,
because a node that inherits while it is empty does not keep that. It comes to rest, since only a death or a
departure makes a claim and each move home ends one. A node gets its slots back up to 8% above its share, and the
rest of its claims are dropped. One that has others' slots to hand back may for a while go to 50% and one move more.

Our wrong guesses:

- **Newest first would do the same without memory.** It was the worst of all. It seems that inexact amounts leave
  slivers, which are then never the newest again. The tight limit of 4% failed likewise.
- **Sending slots home is enough.** While a node is away the others even out, and cut up their own slots to do so: 90
  ranges, not 16. So they give away guests first. That in turn was harmful when the node never returned (426, not
  135), until a new node took over the claims of an absent one.
- **A tenure is a guest or it is not.** Own slots and guests that arrive in one move fuse. The simulator's rolling
  restart found that.

## On real processes

`scatterback-bench operations` with 16 nodes. Ranges after each step, and tenures at the end. The machine was busy in
every run. The first run with homes was made before small logs got more heirs (088febe), and the others after.

| | grow | heat | roll | drain | 50 crashes | tenures | uneven | longest wait in the crashes |
|---|---|---|---|---|---|---|---|---|
| before (3d6c8ac) | 49 | 107 | 129 | 129 | 228 | 288 | 3.6% | 466 ms |
| homes | 37 | 100 | 106 | 106 | 106 | 236 | 3.8% | 329 ms |
| homes, etcd | 35 | 98 | 98 | 98 | 98 | 226 | 3.5% | 318 ms |
| homes, etcd, starved | 34 | 95 | 100 | 100 | 156 | 230 | 3.1% | 6,367 ms |

The last ran at low priority while a cluster of a thousand nodes started beside it, and the load average rose to 283.
We take that for the cause of its wait, but its logs were not kept.

With `--nodes 16 --steps crash,crash`, 50 and 100 crashes left 162 and 225 ranges before, and 65 and 65 with homes, in
121 s and 125 s. With no crash at all there were 59. Every history was linearizable, and no replica leaked.

## What is left

- **Nothing joins ranges.** Those that growth, uneven data or hot slots have made stay. Tidying would take up to 30%
  off on 16 nodes, and more on 400 with skewed data and long absences (889, not 2,074; 4,181 before), but there it moves 2.9 shares for
  each crash and not 1.8. We left it out.
- Claims are not stored, and last an hour. A node that is away for longer, or across a change of coordinator, is filled
  as before.
- Tenures fall less than ranges, because slots that come home in separate moves stay separate tenures.
