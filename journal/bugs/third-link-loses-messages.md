# A cut link to a third node lost a channel's messages

**State:** fixed

**Found by** an independent test with a recorded load, with the script `third_link_loses_messages`.

**How it showed.** The subscriber's node could not reach the channel's home. `SUBSCRIBE` was confirmed, and none of 50 messages from another node arrived.

**Cause.** The home never heard of the subscriber, and answered publishers with a list that it took to be whole.

**Fix.** An announcement that stays unconfirmed also goes to every other node, and a publisher adds what it has been told itself to the home's answer. No message is new, and a node of 0.4.0 just makes no use of it. Closing the subscriber instead would leave it unable to subscribe for as long as the cut lasts.

**Cost.** Three more messages to each node for each such announcement.

**Not examined.** A publisher whose map lacks the subscriber's new node may still drop a message.

**Test.** `a_subscription_misses_nothing_although_its_node_cannot_reach_the_home` in the simulator's `messages.rs`.
