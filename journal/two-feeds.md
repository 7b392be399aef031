# Two feeds for each subscription

**Summary.** A proxy held each subscription at one node, and closed its clients when that node went. A gateway with a channel for each player was so closed by every restart of any node, and lost 814 of 11,955 messages in eight.
It now holds each at two nodes in different racks, and replaces one without a gap. In the same test, one restart closed nobody and lost none of 5,542. A `PUBLISH` between two proxies takes 281 µs where it took 113 ([the measurements](kept-messages.md#what-it-costs)).

## Merging

Only the last option was built.

| option | against |
|---|---|
| one feed, and nodes keep messages for a subscriber that returns | every node would keep all messages for some seconds, and a dead node's would be gone |
| pass on the first feed, and hold the second's messages until the first has shown them | a queue for every subscription at all times, and a paused first node delays everything until the verdict |
| all of a proxy's subscriptions at the same two nodes | one barrier would serve them all, but a node takes only so many channels |
| **pass on whichever feed shows a message first** | needs both feeds to be without gaps |

A feed shows each node's messages in order and skips none, so the last stamp from each node is all that the proxy keeps. A message that was confirmed before another was published comes first on both feeds, and so in the merge too.

Only a new feed is dangerous. It begins in the middle, and may show message 7 while 5 is still on its way to the old one. So its messages are held until the old feed's node has called the roll, and every node has had its earlier messages confirmed there.
The model has a counterexample without either of two more conditions. A witness does not answer while it knows of a debt to the caller. And the call begins again if a node dies without an answer, since it may have made witnesses of nodes that had answered.

All subscriptions of one node take the same second node, so a death costs a few roll calls, whatever the number of channels and proxies. A crash of the remaining node before that has ended closes the subscribers.
A roll must not depend on such a race, so a node that is asked to stop tells the proxies, and waits up to 2 s for them to leave.

The merging has no I/O, and the simulator runs it. One random seed in 25 crashes, pauses or restarts one node after another, and fails if a proxy closes anybody.

## Counting

`PUBSUB NUMSUB` took all clients of another proxy for one, so Socket.IO waited for five answers of eight. A proxy now tells its nodes how many clients share a subscription.

- **Counting only at the first node** would be wrong from that node's death until the proxy has told the second. So both have the number, with an id, and whoever adds them up takes each id once. The mark of the first is only for a client that asks each node directly.
- **Numbers in the announcements** would give `PUBLISH` its count at once, even in a script. But each client's `PSUBSCRIBE` would then go to all nodes, and a new home would count too few.
  Instead receivers return their counts with their confirmations, for which the reply waits anyway, and the node corrects the integer in that reply. That is too late for a script, and for a receipt: see [below](#counting-for-scripts-and-receipts).
- **A client that is counted must get the message,** since programs wait for a count and then publish once. So a subscription is made for no clients, and the number is raised when both feeds have it. The client's confirmation waits for that, and messages wait behind the confirmation.
  A `SUBSCRIBE` to a new channel takes 502 µs where it took 343.

A test caught what we had missed: a client that repeats its own `ONCE` got the corrected count first, and the receipt's count then. The node now corrects counts only under names that a proxy has made up.

The simulator caught a second slip. A node said of a whole command that some other node had not heard of it, and the proxy then distrusted the subscriptions in it that were sound. It now names them.

## Counting for scripts and receipts

A script acts on its count before the message goes out, and a receipt keeps it. Both saw only their own node's subscribers, which behind a proxy is mostly none. Only the last option was built.

| option | against |
|---|---|
| refuse the request, and let the proxy count and send it again | a pause for each, and a count to carry through `ONCE`, transactions and trades |
| send an empty message ahead on the bus | it would wait in order behind real ones |
| keep counts for a while | a program that waits for its `SUBSCRIBE` and then runs the script must be counted |
| **drop the run, ask the nodes, and run it again** | Chosen. It is a hold like any other. The dropped run goes to its end, so all its channels are counted together. |

The interpreter knows whether a call's result is used. Locks and queues that publish and drop the count therefore pay nothing. Through a proxy to five nodes on three cores of a very busy machine, a script that drops its count took 598, 690 and 353 µs, and one that returns it 960, 706 and 992 (medians of 500, in turn). A transaction with `PUBLISH` takes the same path.

`PUBSUB CHANNELS` and `NUMPAT` in a script [followed later](overtaken-messages.md#lists-in-scripts).
