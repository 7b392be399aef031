# Three sound members of the store waited for two that had failed

**State:** partly fixed.

**How it showed.** On real processes, in an attack on [the rule of the shown logs](old-member-outvotes.md). Two members showed a third their better logs, and failed. The third waited for them for ever, although the other two had kept running and had every commit.

**Cause.** A member shows its log only until it becomes etcd. So one that had kept running counted as having nothing.

**Fix.** Before a member waits, it asks the running ones what they know to be committed. A log that ends within that is not waited for.

**Test.** `better_logs_are_not_waited_for_if_a_running_member_has_all_that_they_have`.

**Cost.** One more call to each running member, in each round of such a wait.

**What is left.** The three still wait if none of them is known to have the last write of the two. etcd does not tell where its log ends, and tells its commits only once it has been part of a quorum.
If none of the three has that write, no rule can both go on and keep one old disk harmless. They see the same whether it was never committed and the two are gone, or one of their own disks has forgotten it and the two are slow.
We chose to keep the commit. `known_bug_three_members_wait_for_two_that_showed_a_last_write_and_failed` shows the wait, and `members_that_wait_for_two_better_logs_go_on_once_they_are_restarted` the remedy.

**Attacked,** on real etcd. No test had a running member that lagged, so taking any running member's word for the commits went unnoticed. `better_logs_are_waited_for_if_the_running_members_lack_their_commits` now fails for that.
In 152 random rounds, up to two members lagged and up to two kept running. The others restarted, and up to two failed again: for a moment if one disk was old, and otherwise for good. No commit was lost, and the store always returned.
One round showed [a needless wait](served-starts-count.md). The test above fails without the fix. Partitions and mixed releases were only read.
