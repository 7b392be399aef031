# A standby named a running node as silent, and the operator waited for it

**State:** fixed.

**How it showed.** At f1c3988f, no coordinator took over in the simulator's seeds 86250283, 86680378, 2000086000369, 2000086020291 and 2000086220696. The simulated operator gives `confirm-disks` only once every node that runs has answered.

**The cause** was in [the fence before a takeover](counter-reached-again.md). A node that did not confirm a fence counted as silent until it answered a ping. In the three seeds that we traced, one node asked to join but answered no ping, as one that has lost its disk does.

**The fix.** Such a node is named as doubtful if its answers had a doubt. Silent and doubtful nodes count alike against the store, and it is fenced as before, so only the report changes. All five seeds now pass.

**The test** is `a_node_that_missed_a_fence_and_came_back_empty_is_doubtful_and_not_silent`, which fails without the fix.

**The cost.** None.

**Attacked.** An attack on 5fccc5cf compared 1,048,576 combinations of states before and after it, and found the same verdict on taking over in each.

**A second case** was found by reading: a node that missed a fence, and then asks to join with no doubt. It is now named as doubtful too, and counts against the takeover as before (`a_node_that_missed_a_fence_and_asks_to_join_without_a_doubt_is_not_named_as_silent`).
The standby does not note whether the request came before or after the missed fence, and only in the second case is the node known to be running.
