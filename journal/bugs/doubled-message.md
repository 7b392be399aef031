# A subscriber behind the proxy got a message twice

**State:** partly fixed.

**How it showed.** When a node stopped, or packets were lost (the audit's `messages`, `partitions` and `island`).

**The cause.** A message reaches nodes at different times. The proxy got it from one node, lost that node, and subscribed at another that the message had yet to reach.

**The fix.** Each message has a stamp, of its publisher's node and a rising number, which is the same on every node. Nodes show it to the proxy, which passes on only what is later than the last from that node on that subscription.
Our first stamp left out the cluster's id, so a proxy that outlived its cluster would have dropped the next one's messages.

**The tests.** `a_message_is_passed_on_once_although_two_nodes_deliver_it` in `crates/proxy/tests/safeguards`, and the simulator's `a_message_has_the_same_stamp_on_every_node`.

**The cost.** A field in `Deliver` that release `8b5a952` ignores, 27 bytes for each message to a proxy, and about 40 bytes for each subscription and node that has published to it. Messages that pass through a node of release `8b5a952` have no stamp.

**What remains.** Without a stamp, a repeat looks just like a second message with the same text, which must be passed on. So it can still happen during an upgrade (`known_bug_a_message_comes_twice_through_nodes_of_8b5a952`).
The proxy could close its subscribers in place of renewing a subscription at an old node, but every step of an upgrade would then disconnect them.

**Attacked.** The stamps were read. In 17 short runs on real nodes, four of them with a node killed, a subscriber heard no message twice or out of order, but each run had only some dozens of messages.
