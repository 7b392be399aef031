# Counting room for failures in whole slots

**Summary.** A cluster refuses growth once its other nodes could no longer absorb the data of failed masters. But a slot
has one owner, so free memory that is spread thinly over many nodes is no room for a large slot. We had added that
memory up all the same, and a slot stayed unavailable while `status` claimed room for three failures. Now `status` and
the limit on growth count whole slots, a few nodes keep room for the largest slots, and a recovery packs slots one by
one when memory is short. With equal slots, 400 nodes can still fill to 94%.

## The problem

Two scripts from an independent test showed the problem on real processes.

| scenario | before | now |
|---|---|---|
| One slot fills 80% of a node, and seven other nodes are filled to 55%. The first is killed, and is back empty after 2 s. | The slot stayed unavailable beside the empty node. `status` had claimed room for 3. | All is served. The others had been filled to 76, 69, 69, 76, 69, 14 and 14%, and `status` said 2. |
| Twelve nodes are 89% full, with `--absorb 1`. All are killed, and one returns 8 s after the others. | 13,969 slots were served 40 s later. | All were served before the last node returned. |

There were four causes.

- An owner that ran out of memory could [hand slots on](handing-slots-on.md) only if each new owner would keep a quarter
  of its free memory.
- The coordinator divided a dead master's slots into one contiguous run for each node, by the time that they would take
  to replay. One slot too many spoiled the whole division.
- Slots that had been handed on once could go only to a single node.
- Memory that had been promised for a recovery was counted a second time as the data arrived, until that data had been
  copied to backups. So in a restart of the whole cluster, all nodes looked full. Nodes now report how much of their
  data is inherited. The coordinator works out the rest from the cluster map, so the count also survives a change of
  coordinator.

## Counting room

Each master reports its four largest slots. The coordinator places the first three one by one. It calls the size of the
fourth the *grain*. No other slot is larger than that, so filling a node with the remaining slots wastes less than one
grain. A randomized test checks that whatever is counted as room can really be packed.

| way to hold growth back | verdict |
|---|---|
| every node keeps room for the cluster's largest slot | It is simple, but one slot of 10 GB would cost a cluster of 60 GB nodes a sixth of its memory. Not built. |
| make room when it is needed, by moving small slots off some node | The large slot would wait for all those moves. Not built. |
| **every node keeps one grain, and the few emptiest keep room for the large slots** | chosen |

In the unit tests, 400 nodes with 41 equal slots each fill to at least 94%. Forty nodes, of which one has a slot of 80%
of its memory, fill to at least 85%. The balancer would have evened out the nodes that keep room, so it now gives them
smaller shares when they need that.

## What is left

- The coordinator tries four sets of failed nodes, and not every set: the fullest nodes, those with the largest slots,
  and one of either kind together with the emptiest.
- The limit is updated with each heartbeat. A slot that was not among the largest can outgrow its room between two
  heartbeats, and `status` then says so.
- A master with a slot that no longer fits anywhere is refused growth in its other slots too.
- If only some slots of an assigned range fit elsewhere, all are handed on, and those that fit nowhere wait together on
  one node. That is done twice at most.

## Logs whose end is unknown

A dead master's newest segment has a *digest*, which gives the sizes of its slots. When that segment could not be
reached, the log was divided as if it were empty, and one node once got 600 of its 784 slots. Earlier segments keep the
digests that they were opened with, so the coordinator now takes the sizes from the newest digest that it can get. With
none at all, it assumes slots of the cluster's average size.

## A restart of the whole cluster

To divide each dead log, the coordinator scanned the whole map three times. It now groups the slots without an owner
once in each turn of its event loop. In a restart of 400 empty nodes on a busy machine, the longest division took 11 ms.
