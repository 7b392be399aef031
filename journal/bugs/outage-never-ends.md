# After an outage, one node in a crash loop kept an absent node's keys unassigned

**State:** fixed.

**How it showed.** In `control/outage_never_ends`, the absent node's keys were never served, although its log was
complete.

**Cause.** Every join prolonged the wait for returning nodes by 4.8 s, also the same node's again and again.

**Fix.** Only a node's first join in an outage counts. If most of the cluster has returned and is down again, all count
anew.

**Tests.** `a_node_that_joins_again_and_again_prolongs_the_wait_only_once`.

**Cost.** None.

**Attacked.** On real processes, two ways remained to keep the keys unassigned for as long as the run lasted. Each now has a test that fails without its fix.

- A crashing node that took a new name at each start made a first join each time. All nodes that are new since the outage now count as one (`a_node_that_takes_a_new_name_at_each_start_prolongs_the_wait_only_once`). The keys were then back after 5 s.
- An outage could be noticed before the assigner had seen all of its deaths, and the cluster then seemed smaller. A few crashing nodes passed for most of it, so all joins counted anew. Three crashing nodes kept the keys away in 4 runs of 21, and the one whose log we read had this cause. The size is now taken from the map
  (`one_crashing_node_is_no_second_outage_although_the_first_was_noticed_early`).

**Attacked again.** Both of those tests fail with their fixes taken out. Reading found no other way to prolong the wait.
