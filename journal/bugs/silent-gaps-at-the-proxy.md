# The proxy's subscribers missed messages without notice

**State:** fixed

**Found by** an independent test of the proxy, with the script `sharded_gap`. A reading of the manual had the same for a node's death, as W25.

**How it showed.** In eight drains, 4 to 11 confirmed `SPUBLISH`es never reached a subscriber, which was neither told nor closed. When a subscription's node died, the gap lasted until the verdict. And a `PUBLISH` whose reply was lost got 0, although it might have gone out.

**Cause.** The proxy subscribed again by itself, and hid the lapse on purpose.

**Fix.** Every lapse closes the topic's subscribers, so the proxy no longer asks what became of the node. A lost `PUBLISH` gets `-INDOUBT`, after the same waits as before.

- Passing `sunsubscribe` on, or a new `subscribe`, would keep the connection. But a library that talks to one plain server expects neither unasked, and has no reason to subscribe again. A close is what Redis gives it.
- A `sunsubscribe` may be the answer to the proxy's own, for an earlier subscription of that name. That used to cost a needless renewal, and would now close a new subscriber. So one counts only if no `ssubscribe` follows it.
- The stamps that keep a message from being passed on twice now outlive their topic by a minute, for the clients that come back.

**Cost.** Each stop or death of a node closes the subscribers that had a channel there, and a program that never reconnects must learn to. Publishers see an error at a failure.
A message that dies with its *publisher's* node is [never confirmed](confirmed-message-dies.md), but subscribers get no notice of it.

**Tests.** `a_subscriber_is_closed_if_its_node_dies` and `a_sharded_subscriber_is_closed_if_its_slot_moves_but_not_for_an_earlier_subscriptions_end` in the proxy's `safeguards/messages.rs`. [Seven older tests](../changed-fault-tests/closed-subscribers.md) demanded the silence.
