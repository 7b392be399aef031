# A member with an old disk could vote before coordinators had begun to doubt the store

**State:** fixed.

**How it showed.** On real processes, a member with an old disk became etcd 0.5 s after its start. It reached all four others, but two laggards did not reach the two that had the commits. We showed the early vote, and not a loss.

**Cause.** A member waited only if another was silent to it. The laggards may have ended their own wait by then, and make a quorum with it. A coordinator [believes a store](store-loses-a-commit.md) that was out of sight for under 4.5 s.
So one old disk and a partition could do what was meant to take three harmed disks.

**Fix.** Unless all others have shown logs that are no better, a member votes no sooner than 5 s after its own start, or `wait-for-members` if that is less.

**Test.** `an_old_member_to_which_nobody_is_silent_does_not_vote_at_once`.

**Cost.** If all members restart with unequal logs, or some have kept running without a quorum, the store can take 5 s to return although all five are there. It already did while one was away.

**Attacked,** with [random restarts of real members](store-waits-for-two.md), and by taking the fix out, which fails its test. Nothing was found. A member that dies during these 5 s is [waited for 20 s](old-member-outvotes.md), so that wait is now more likely.
