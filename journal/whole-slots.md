# Room in whole slots

A slot has one owner, so free memory that is spread thinly over many nodes is no room for it. We had added it up all the same, and
slots stayed unavailable while `status` claimed room for three failures. Now `status` and the limit on growth count whole slots,
a few nodes keep room for the largest ones, and a recovery packs slots one by one when memory is short.

## The problem
Two scripts from an outside test showed it, on real processes.

| scenario | before | now |
|---|---|---|
| One slot fills 80% of a node, and seven other nodes are filled to 55%. The first is killed, and is back empty after 2 s. | The slot stayed unavailable beside the empty node. `status` had claimed room for 3. | All is served. The others had been filled to 76, 69, 69, 76, 69, 14 and 14%, and `status` said 2. |
| Twelve nodes are 89% full, with `--absorb 1`. All are killed, and one returns 8 s after the others. | 13,969 slots were served 40 s later. | All were served before the last node returned. |

There were four causes.
- Slots were handed on only if each new owner would keep a quarter of its free memory.
- A division cut the slots into one run for each node, by the time to replay. One slot too many spoiled it.
- Slots that had been handed on once could go only to a single node.
- Memory that was promised to a recovery master was counted a second time as it arrived, until the copies were made. So in a
  restart of everything all nodes looked full. Nodes now report how much of their data is inherited, and the coordinator works
  out the rest from the map, which also survives a change of coordinator.

## Counting room
Each master reports its four largest slots. Three are placed one by one. The fourth is the *grain*: no other slot is larger, so
pouring the rest into a node wastes less than that. A random test checks that whatever is counted as room can really be packed.

| way to hold growth back | verdict |
|---|---|
| every node keeps room for the cluster's largest slot | It is simple, but one slot of 10 GB would cost a cluster of 60 GB nodes a sixth of its memory. Not built. |
| make room when it is needed, by moving small slots off some node | The large slot would wait for all those moves. Not built. |
| **every node keeps one grain, and the few emptiest keep room for the large slots** | chosen |

In the unit tests, 400 nodes with 41 equal slots each fill to at least 94%. Forty nodes, of which one has a slot of 80%, fill to at least 85%.
The balancer would have evened out the nodes that keep room, so it now gives them smaller shares when they need that.

## What is left
- Four ways to fail are tried, and not every set of victims: the fullest nodes, those with the largest slots, and one of either together with the emptiest.
- The limit follows the heartbeat. A slot that was not among the largest can outgrow its room within one, and `status` then says so.
- A master whose slot no longer fits anywhere is refused growth in its other slots too.
- If only some slots of an assignment fit elsewhere, all are handed on, and those that fit nowhere wait together on one node. That is done twice at most.

## Logs without an end
A log whose newest segment could not be reached was divided as if it were empty, and one node once got 600 of its 784 slots.
Closed heads keep their digests, so the coordinator now takes the sizes from the newest digest that it can get. With none at all,
it assumes slots of the cluster's average size.

## A restart of everything
Dividing each dead log scanned the whole map three times. The orphaned slots are now grouped once in a turn. In a restart of 400
empty nodes on a busy machine, the longest division took 11 ms.
