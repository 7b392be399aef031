# Keeping a message until it has arrived

**Summary.** In 0.5.0 a message was sent once and kept nowhere, and five known issues said how it could vanish with no notice. Now the publisher's node keeps each batch until its receiver has confirmed it,
and answers only then. Two *witnesses* stand in for a silent receiver, new homes call the roll, and a receipt keeps its request's messages for the next master.
A direct `PUBLISH` to a subscriber at another node takes 193 µs where it took 124. [Two feeds](two-feeds.md) are the proxy's half of this.

## The problem

| a confirmed message was lost when | because | page |
|---|---|---|
| its publisher's node died | that node answered before it sent | [confirmed-message-dies](bugs/confirmed-message-dies.md) |
| a link was cut | nothing was sent again | [silent-gap-at-cut-link](bugs/silent-gap-at-cut-link.md) |
| the subscriber's node had just joined | the publisher's map lacked it | the same as the first |
| a script was answered from its receipt | the receipt had only the reply | [receipt-without-message](bugs/receipt-without-message.md) |

Reading the code for more of the kind gave three others. A node that was wrongly declared dead kept its subscribers, although nobody had sent to it meanwhile. A new home took its list for whole after 3 s, however far behind a subscriber's map was.
And a subscription was confirmed after 1 s whether or not the others had heard of it.

## A silent receiver

The manual gives direct clients a timeout of 250 ms. An earlier fix, 96363ae8, waited 600 ms for a silent node and was undone for that. Only the last option below was built.

| option | for | against |
|---|---|---|
| wait for the confirmation or the verdict | no third party | 350 ms for a stuck thread, and for ever without a coordinator |
| messages as log entries | the log's own guarantees | three syncs for each, and no order across channels |
| two *carriers* that keep the batches and resend them | the message outlives its node | queues of other nodes' messages on every node. And a dead node's batch must not be delivered anyway, since later messages may have passed it |
| **relays without state, and witnesses that keep one number** | a cut link costs 20 ms, and a witness needs under 100 bytes for each pair | if the publisher's node dies while the receiver is silent, that closes all its subscribers, since nobody knows the channels |

A sender does not resend on a timer. It asks what the receiver has, directly and through a third node, and resends only what the answer lacks, the way that the answer came. Resending blindly would feed an overload.
A relayed question can pass a large batch that is still on its way, so it waits 20 ns for each byte.

## Knowing the audience

A wait of 3 s is a guess, so a new home now asks every node whether it has the map and has announced its channels. That is 400 questions, once, and only when somebody publishes or subscribes. The guess cost 400 copies of each message for 3 s.
We first meant to let a node answer as soon as its map was as new as the caller's. But with a newer one it may know that the slot has left again, and has told the caller nothing. So the caller waits for the newest map that an answer shows.

A subscription is still confirmed after 1 s if a node stays silent, or nobody could subscribe to a pattern while one node is down and no coordinator runs. It is then closed when that node answers or dies.

## Scripts

The first plan was that a receipt names its channels, and a new master closes their subscribers. But a master that runs such scripts nearly always dies with one saved and unsent, so nearly every crash would have closed them.
A receipt therefore keeps the messages, with numbers that let a receiver drop those that it has had.

That leaves the order. A repeat comes to the heir at the same moment as other clients' new requests, and 6 would be published before the lost 5. An outbox in each slot would settle that exactly, but needs a further write after each delivery,
or a new subscriber would get old messages. Instead the heir keeps its first such messages back for 100 ms and sorts them, and a receiver closes the subscribers of one that still comes too late.

With that, 91ed6057 could return: a pipelined script that hides its `PUBLISH` is refused and runs again in its turn. Sharded messages use the same bus, so a trade's home sends them all. `PUBSUB WITHHOLD` stays for level 8, and for a script behind a write in doubt.

## What the checks found

The model has 116,499 states, and a counterexample for each of seven flaws. Three random seeds in 25 now publish and subscribe. They found two holes that the model could not, since it has no node that is dead and still running.
We had thought of both, and judged them too unlikely.

- **Dead nodes confirmed each other's batches** (one wide seed of 120). Three were cut off together, without leases, and a proxy subscribed among the living. A node without a lease now confirms nothing, and refuses to publish after 50 ms.
- **A publisher died with both its witnesses** (two seeds of 240). That is not three independent faults: one partition makes the receiver silent, and leaves only the publisher's own side to bear witness while its lease still runs.
  A fresh lease would not do, since that side may hold three jurors. Witnesses are now in other racks, and every node closes its subscribers when three nodes fail together that do not share one. Losing one rack still closes nobody, and losing a zone closes everybody.

An audit on real processes then found a third: [slots that returned to a restarted node skipped the roll call](bugs/returned-slots-skip-the-roll.md).

On six real nodes, four clients of two proxies ran a script that counts and publishes, beside plain and sharded publishers. The masters concerned were killed 11 times, restarted 6 times and paused twice until they were declared dead.
Six subscribers got every confirmed message for their channels, of 54,424 in all, once and in order. None was closed.

## What it costs

Release builds of 0.5.0 and of this change, with six nodes, two proxies and the client on three cores of a busy machine, without spinning. Each figure is the middle of three runs, and the payload is 100 bytes. Processor time is that of all nodes and proxies.

| | time before | after | processor before | after | pipelined, before | after |
|---|---|---|---|---|---|---|
| direct `PUBLISH`, with home and subscriber at two other nodes | 124 µs | 193 µs | 96 µs | 171 µs | 3.5 µs | 3.9 µs |
| direct `SPUBLISH` | 141 | 163 | 118 | 150 | 2.5 | 3.1 |
| `PUBLISH` from one proxy to another | 113 | 281 | 101 | 237 | | |
| a script that counts and publishes, likewise | 692 | 883 | 739 | 895 | | |
| `GET`, for comparison | 106 | 118 | 99 | 112 | 1.0 | 1.1 |

The runs differ by up to 40%. The direct publisher's cost is the two round trips that it now waits for. The proxy's is its second feed: before, the message never left the channel's owner.
A request that publishes under `ONCE` also writes its messages to the log. While nobody publishes or subscribes, nodes exchange nothing for this.

## What remains

- Two requests that are under way at once on different nodes may publish in either order, whichever wrote first. Only holding a trade's locks until its messages are delivered would change that.
- That a dead node confirms nothing rests on its lease, and so on its clock. Reads ask the jurors each time, which would cost every `PUBLISH` a third round trip.
