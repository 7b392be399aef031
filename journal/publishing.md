# How a message finds its subscribers

Redis Cluster sends every plain `PUBLISH` to every node, which 400 nodes cannot afford. Here the owner of a channel's slot,
its *home*, knows which nodes have subscribers. The publisher's node asks it, and then sends the message straight to those
nodes: two small messages, and one for each node that wants it. If the home is silent or new, the message goes to all. So
the messages of one node stay in order, and a home's crash loses none. On seven real nodes, of which one was killed and
another frozen, two subscribers each got all 12,000 messages in order, after 0.5 ms in the median and 110 ms at worst.

## What clients rely on

- They subscribe on one node and publish on any other. ioredis picks a random node for each `PUBLISH`.
- A message that is published after a subscription was confirmed arrives. Request-and-reply over channels needs that.
- Whoever gets a message can read what was written before it. A read here may be answered from the last saved value, so a
  message must wait for its connection's unsaved writes, even outside a script.

## The options

Only the last was built. The others lose on properties that need no measurement.

| | a publish costs | a subscription costs | order across channels | if a home dies |
|---|---|---|---|---|
| send to all | 399 messages | nothing | kept | no homes |
| tell all nodes of each channel | one for each subscribing node | 399 messages, and memory on every node | kept | no homes |
| relay through the home | one more | 2 messages | lost | its messages are lost until subscribers register again |
| **ask the home** | two more, both small | 2 messages | kept | its messages go to all for 3 s |

Games make a channel for each player or request, which rules out the second. Patterns are few and last long, so they do
work that way. Asking costs one more hop than relaying, but a message that nobody wants never leaves its node.

## The details that matter

- **Announcements lapse, and are never withdrawn.** They are renewed every 20 s and believed for 60 s. With a message for
  unsubscribing, a late one could cancel a newer subscription.
- **A new home says that it does not know.** It has heard only from the subscribers that have seen the new map. The mutant
  `NewHomeKnowsAll` loses messages without this.
- **Batches are numbered**, since the network may repeat them. A late or repeated one is dropped (`DeliverRepeats`).
- **A dead node's messages are dropped.** The proxy gives up a `PUBLISH` to a silent node, and sends the next to the new owner. An audit saw
  message 964 arrive after 1,020, when the paused node woke. Now a receiver drops what comes from an incarnation that its map has as dead,
  and a node that learns of its own death forgets its queue and takes no message until it has joined again. A later audit saw two messages change
  places while slots were moving, probably because they went through two living nodes. We left that, and the proxy's manual says so.
- **A script's messages are part of its effects**, and go out when its record is saved (`MessageBeforeSaved`). In the
  simulator's random runs, scripts publish each new total of an account. No subscriber may hear a total twice, and no later
  read may find a lower one.

## What it costs

A silent home delays all messages of a publisher's node by up to 100 ms, since they stay in order. For 3 s after a node
joins, all that is published on it goes to every node, and so does what is published to a slot that has just moved.

A test of ours expected socket.io's plain adapter to keep 50 broadcasts in order, and failed. It fails on Valkey Cluster
too, because ioredis spreads them over the nodes. The sharded adapter passes.
