# A restarted publisher's messages were lost behind a cut link

**State:** fixed

**Found by** an independent test of [the fix for a cut link to a channel's home](third-link-loses-messages.md), `restarted_publisher_loses_messages`.

**How it showed.** The publisher's node restarted during the cut. The subscriber then got none of 20 messages, and stayed connected.

**Cause.** Only three tries of an unconfirmed announcement go to all nodes, so a later incarnation heard none until the next renewal.

**Fix.** When a node joins, the channels whose home is silent are announced anew, as patterns already were. Until subscribers have had time for that, a new node sends its messages to all.

**Cost.** Three messages to each node for each join during such a cut.

**Test.** `a_restarted_publisher_learns_of_a_subscriber_that_cannot_reach_the_home` in the simulator.
