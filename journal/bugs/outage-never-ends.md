# After an outage, one node in a crash loop kept an absent node's keys unassigned

**State:** fixed.

**How it showed.** In `control/outage_never_ends`, the absent node's keys were never served, although its log was
complete.

**Cause.** Every join prolonged the wait for returning nodes by 4.8 s, also the same node's again and again.

**Fix.** Only a node's first join in an outage counts. If most of the cluster has returned and is down again, all count
anew.

**Tests.** `a_node_that_joins_again_and_again_prolongs_the_wait_only_once`.

**Cost.** None.
