# Subscribers of the proxy went deaf or missed messages, and were not told

**State:** fixed.

**How it showed.** After a change of password no message came any more (`proxy/deaf_subscriber`). When a node closed the proxy's shared connection because of a flood, a quiet channel lost most of its messages (`proxy/silent_gap`).

**The cause.** The proxy renewed a lapsed subscription for ever, whatever had ended it, and never told its clients.

**The fix.** When the connection ends, the proxy finds out whether the node is dead. Only then does it renew the subscription silently, as its manual says. Otherwise, and whenever a renewal fails, it closes the subscribers' connections.

**The tests.** The two tests named `a_subscriber_is_closed_if_...` in `crates/proxy/tests/proxy`.

**The cost.** Subscribers must reconnect when the proxy's connection to a living node breaks. A renewal waits for the verdict on the node, even if the channel's slot has moved elsewhere.

**Attacked.** On real processes, 180 subscribers to channels, patterns and sharded channels went through 30 crashes, stops and pauses of nodes and of their proxy. After each, all of them got the next message. A change of password was not tried again.
