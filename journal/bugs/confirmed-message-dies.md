# A confirmed message died with its publisher's node

**State:** fixed in 0.6.0 ([how](../kept-messages.md)). The rest of this page is about 0.5.0, where it was: open. We undid the fix below, 96363ae8. Its wait outlasted the timeouts that the manual gives direct clients, which would then publish twice. It also came with a changed limit of a fault test, which nobody had checked.

**Found by** a reading of the manual (W25).

**How it showed.** In the simulator, a node answered a direct `PUBLISH` and was killed. A subscriber at another node got nothing, and was not closed.

**Cause.** The node answered before it had even asked who subscribes. Only a proxy's connections waited for the delivery.

**Fix.** Every connection waits for it. A message that dies with its node is then one whose request had no answer.

Telling the subscribers was not built. Their nodes cannot know what a dead node had yet to send, so every death would close every subscriber of the cluster, and each would then miss more.

**Cost.** A direct `PUBLISH` waits for up to two round trips between nodes. In one run on a busy machine, it took 300 µs in place of 80, and a pipeline of 50,000 was no slower. While a subscriber's node is silent, all of a node's publishers wait for the verdict, or for 0.6 s in every 5 s, and so do the replies behind theirs. That can outlast a client's own timeout. `SPUBLISH` waits for nothing.

**What remains.** A message is lost if the link to the subscriber's node fails, as the manual says. So it is if the publisher's map does not have that node yet (`known_bug_a_message_is_lost_if_its_node_has_yet_to_hear_of_the_subscribers`). No fix for that was tried.

**Test.** `known_bug_a_confirmed_message_is_lost_with_its_publishers_node` in the simulator. [One fault test changed](../changed-fault-tests/rare-storms.md).
