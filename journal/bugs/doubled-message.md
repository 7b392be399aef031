# A subscriber behind the proxy got a message twice

**State:** fixed.

**How it showed.** When a node stopped, or packets were lost (the audit's `messages`, `partitions` and `island`).

**The cause.** A message reaches nodes at different times. The proxy got it from one node, lost that node, and subscribed at another that the message had yet to reach.

**The fix.** Each message has a stamp, of its publisher's node and a rising number, which is the same on every node. Nodes show it to the proxy, which passes on only what is later than the last from that node on that subscription.
Our first stamp left out the cluster's id, so a proxy that outlived its cluster would have dropped the next one's messages.

**The tests.** `a_message_is_passed_on_once_although_two_nodes_deliver_it` in `crates/proxy/tests/proxy`, and the simulator's `a_message_has_the_same_stamp_on_every_node`.

**The cost.** A field in `Deliver` that release `8b5a952` ignores, 27 bytes for each message to a proxy, and about 40 bytes for each subscription and node that has published to it. Messages that pass through a node of release `8b5a952` have no stamp.

**Messages without a stamp.** A repeat of one looks just like a second message with the same text, so it could still come twice during an upgrade. The proxy now closes a subscriber to which that could happen.
It does so when it renews the subscription, if that subscriber has had a message without a stamp. If all had stamps, it does so at the first message without one after the renewal. Sharded channels are exempt, since their messages reach only one node.
The tests are `a_subscriber_is_closed_once_if_a_message_without_a_stamp_may_come_twice`, which replaces an expected failure, and `a_subscriber_stays_if_no_message_can_come_twice`.

The cost is that while nodes of `8b5a952` remain, a subscriber can be closed once for each stop or death of its subscription's node. One that had such a message and stayed connected is closed at its next renewal, even after the upgrade.
A proxy of `8b5a952` still repeats messages.

On seven real nodes of `8b5a952`, we delayed a message on its way to all but the subscription's node, and killed that. The proxy of `24f71d60` passed it on twice, and this one closed the subscriber. With new nodes it came once, and the subscriber stayed.
Seventeen subscribers then heard over 10,000 messages a second while four nodes were killed, stopped or paused in turn. With old nodes, and with a mix, each fault closed one to three of them, and none was closed between faults. With new nodes none was closed.

**Attacked.** The stamps were read. In 17 short runs on real nodes, four of them with a node killed, a subscriber heard no message twice or out of order, but each run had only some dozens of messages.

Someone who did not write the closing of subscribers attacked it. Its test fails without it. On seven new nodes, at feature levels 3 and 4, 34 subscribers of channels, patterns and sharded channels listened, half of them in RESP3.
Clients published through the proxy and at every node, plainly, in transactions, and in scripts with and without keys. Each node in turn was killed, stopped, paused or restarted at once. In over 500,000 messages at each level, none came twice and nobody was closed.

That attack found one repeat. A subscriber could be dismissed while its own `SUBSCRIBE` of the same channel waited for other names. That command then gave it the channel back, and it heard the repeat before its connection closed.
The command now stops at such a name. `a_subscriber_that_is_being_closed_does_not_get_its_channel_back` fails without that.
Someone else read that change, and found nothing: a listener leaves its topic in no other way than by being dismissed, which also ends its connection.
