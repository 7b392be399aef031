# `UNSUBSCRIBE` dropped confirmed messages

**State:** fixed for 0.7.0.

**Found by** an independent test of 88878fe3 (`convoys/unsubscribe_drops_confirmed`).

**How it shows.** `PUBLISH` answers 1. Only then does the subscriber send `UNSUBSCRIBE`, and read up to its confirmation. The message never comes: 47 of 900 large ones at a proxy with no fault, and 118 at nodes that paused briefly.

**Cause.** A subscription ended at once, although a confirmed message can still be in three places. It can be on a proxy's feed, or in its node's inbox. Or its node does not have it yet, because witnesses have stood in.

**Fix.** [`leaving-comes-last`](../../docs/rules.md#leaving-comes-last). A node calls the roll, and then waits for its lobby and inbox. A proxy stops counting the client, has both feeds do that, and goes on at the first answer.
So it takes one round trip to the nodes, as before. Below feature level 12 a proxy only pings its feeds, which covers the first place.

Only the last option for the third place was built.

| option | against |
|---|---|
| Wait only for the node's own inbox. | A pause of 50 ms still loses a direct publisher's message. |
| Call the roll only after a stall, or when a witness has spoken. | A node that is behind on a full link sees neither in time. |
| The roll call of `CLIENT CATCHUP` | It needs every node, so each `UNSUBSCRIBE` would wait for any silent one. It is made only every 20 ms. |
| **A roll call that two nodes may leave unanswered** | Three nodes know of each such message. It needs no new message between nodes. |

We first let any such call serve the requests of the next 40 ms. But the silent node may be the publisher, and may find its witnesses just after they have answered. So only a call that all have answered does.
A node also used to answer a call only when it was repeated, if it had a batch under way. It now answers when that has arrived.

On real processes, the script lost none of 300 large messages, and none of 6,000 with a stalled proxy. With the subscriber's node paused, 25 of 25 messages were lost before, and none now.

**What it costs.** With seven nodes on two cores of a busy machine, the median `UNSUBSCRIBE` took 0.09 and 0.08 ms at a node, where it took 0.08 and 0.07. At a proxy it took 0.43 and 0.32 ms, where it took 0.20 and 0.29.
With one or two nodes paused and no coordinator, a pipeline of 500 took 16 ms, where it took 4.

- A direct `UNSUBSCRIBE` waits for a round trip to the other nodes, unless another has in the last 40 ms.
- A node whose subscribers keep leaving asks every node 25 times a second. With 400 such nodes, each would send and get 20,000 small messages a second. We did not measure that.
- While a node is silent, there is a call every 2 ms, and 50 µs more for each node. One call serves all of a pipeline.
- While three nodes are silent for a second and none is declared dead, a subscriber that leaves is closed.

**What remains.** The 40 ms are measured on the node's clock, so a pause that it hides just then can still drop a message. A message that is published while the `UNSUBSCRIBE` is under way may be counted at a node, and not delivered.

**The tests** have `leaves` or `unsubscriptions` in their names, in the simulator and in those of the port and the proxy. The mutant is `LeavingAsksNobody`.
