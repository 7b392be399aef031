# How a published message finds its subscribers

**Summary.** Redis Cluster sends every plain `PUBLISH` to every node, which 400 nodes cannot afford. Here the owner of a
channel's slot, which we call the channel's *home*, knows which nodes have subscribers. The publisher's node asks the
home, and then sends the message straight to those nodes. That costs two small messages, and one more for each node that
wants the message. If the home is silent or new, the message goes to all nodes. So the messages of one node stay in
order, and a home's crash loses none. On seven real nodes, of which one was killed and another paused, two subscribers
each got all 12,000 messages in order, after 0.5 ms in the median and 110 ms at worst.

Since 0.6.0 messages are also [kept until they have arrived](kept-messages.md), and a roll call has replaced the 3 s for which a new home sent to all.

## What clients rely on

- They subscribe on one node and publish on any other. For example, ioredis picks a random node for each `PUBLISH`.
- A message that is published after a subscription was confirmed arrives. Request-and-reply over channels needs that.
- Whoever gets a message can read what was written before it. A read here [may be answered from the last replicated
  value](saved-reads.md), so a message must wait until its connection's earlier writes are replicated, even outside a
  script.

## The options

We built only the last, because the others lose on properties that need no measurement. The counts are for 400 nodes.

| | a publish costs | a subscription costs | order across channels | if a home dies |
|---|---|---|---|---|
| send to all | 399 messages | nothing | kept | no homes |
| tell all nodes of each channel | one for each subscribing node | 399 messages, and memory on every node | kept | no homes |
| relay through the home | one for each subscribing node, and one more | 2 messages | lost | its messages are lost until subscribers register again |
| **ask the home** | one for each subscribing node, and two small ones | 2 messages | kept | its messages go to all for 3 s |

Games make a channel for each player or request, which rules out the second option. Patterns are few and last long, so
subscriptions to patterns do work that way. Asking the home costs one more hop than relaying through it, but a message
that nobody wants never leaves its node.

## The details that matter

The names in parentheses are mutants: deliberate bugs that the simulator must catch.

- **A node's announcement of a subscription lapses, and is never withdrawn.** It is renewed every 20 s, and believed for
  60 s. If there were a message for unsubscribing, a late one could cancel a newer subscription.
- **A new home says that it does not know the subscribers.** It has heard only from those that have seen the new map.
  Without this, messages are lost (`NewHomeKnowsAll`).
- **Batches of messages are numbered**, since the network may repeat them. A late or repeated batch is dropped
  (`DeliverRepeats`).
- **A script's messages are part of its effects**, and go out when its writes are saved (`MessageBeforeSaved`). In the
  simulator's random runs, scripts publish each new total of an account. No subscriber may hear a total twice, and no
  later read may find a lower one.
- **A dead node's messages are dropped.** The proxy gives up a `PUBLISH` to a silent node, and sends the next one to the
  new owner. [An audit](audit.md) saw message 964 arrive after message 1,020, when the paused node woke. Now a receiver
  drops what comes from a node that its map lists as dead. And a node that learns of its own death forgets its queue,
  and takes no message until it has joined again.

A later audit saw two messages from the proxy change places while slots were moving, probably because they went through
two living nodes. [Confirmations of delivery](bugs/message-order.md) have since put that right.

The next audit saw the same while no slot moved, and that led to a bug. On a connection with unsaved writes, a message
waited for *all* of the node's unsaved writes, but its reply waited only for the connection's own. The publisher could
therefore be answered, and send a second message that went out first. The reply now waits as long as the message does.

## What it costs

A silent home delays all messages of a publisher's node by up to 100 ms, since they stay in order. For 3 s after a node
joins, all that is published on it goes to every node. So does what is published to a slot that has just moved.

A test of ours expected socket.io's plain adapter to keep 50 broadcasts in order, and failed. It fails on Valkey Cluster
too, because ioredis spreads the broadcasts over the nodes. The sharded adapter passes.
