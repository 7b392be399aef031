# A coordinator that is cut off with a few nodes

**Summary.** A standby that only dead nodes answer no longer takes over, unless the store has stood still for 3.2 s.

## The problem

A coordinator that was cut off with two of nine nodes, but still reached the store, was replaced, and its two nodes were declared dead. Since those still answered it, it took over again after 3 s and declared the other seven dead.
It could not tell a partition from a disaster in which only those two were left.

## The options

| option | why not |
|---|---|
| Take over only with a majority of the nodes. | A cluster that has lost most of its machines and its coordinator would never go on. Not built. |
| With any minority, wait for the store to stand still. | A standby trusts the store for 1.6 s after it last heard the active coordinator. After this wait, such a disaster would need an operator. Not built. |
| **Wait for that only if no living node answers.** | Chosen. The other side soon declares the few dead, so this is the lasting state of a partition. |

The store is all that the two sides share, and an idle cluster does not write to it. So while any node is dead, the active coordinator writes every 1.6 s, if it hears some node.

## What failed

- **The first version left the trust of 1.6 s alone.** In one seed, a standby that was cut off took over within that time, and admitted its two dead nodes again.
- **On a store whose writes take a second, the new writes got the coordinator replaced** every 6 to 13 s, since it does not answer standbys while a write is overdue. They now stop once a write has taken over 350 ms, until one is quicker.

## What is left

The old behaviour remains for an idle cluster whose last write was that slow. And without pulses, a standby can take over before its few nodes are dead. Its verdicts on the others then wait 2.4 s, in which a coordinator on the larger side must replace it.
