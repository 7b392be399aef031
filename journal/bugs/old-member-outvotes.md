# One old disk outvoted a commit although all five members of etcd returned

**State:** fixed.

**How it showed.** In `control/old_member_outvotes`, a key that had been overwritten returned its old value after a
power cut. Two members lagged, one had an old disk, and etcd was slow to start on the two good ones.

**Cause.** A member is silent between its wrapper's end and etcd's first answer. The laggards then no longer counted the
good members as ahead of them. They also skipped their wait for silent members, because another member was starting and
seemed to have waited already. The model had no state for that silence.

**Fix.** Each member waits for the silent ones itself. A member that has been heard since this one started gets four
times `wait-for-members` from when it was last heard. Members name themselves when they ask each other, so a waiting
member cannot miss one that comes and goes between two of its looks. The model has the state `Becoming`, and runs the
real `rule::delay`.

A member also shows its log whenever it asks or answers, and the others remember it. While two logs that have been shown are better than all that can vote, nobody starts. That wait has no limit.

**Tests.** `an_old_member_cannot_outvote_members_whose_etcd_is_slow_to_start`, in which etcd takes longer to start than `wait-for-members`, and `an_old_member_cannot_outvote_members_however_slow_their_etcd_is_to_start`, in which it takes longer than every timer.
The model finds the old shortcut as its flaw `TrustOthersWait`. It takes the wait for silent members to be long enough, and so does not have the remembered logs.

**Cost.** A member that returns late, while others are still away, waits its own 5 s. If a member answers and then dies for good before there is a quorum, the others wait 20 s for it.
If two do so, and both have shown a write that the other three lack, [those wait until an operator restarts them](store-waits-for-two.md).

Timers alone would not do. With only the 20 s, the bug remained for an etcd that took longer. Waiting for ever for any member that has been heard would let one failure stop the store.

**Attacked,** by reading the waits for members that are silent or becoming etcd. They held, but
[another fix](store-damaged-database.md) had opened a second way to the same loss.

**Attacked again,** on real processes. Members [waited for two logs that a running member had too](store-waits-for-two.md), and an old member [could vote too soon](old-member-votes-at-once.md). The count of failed starts, and members of mixed releases, were only read.

Without the rule of the shown logs, its unit test and its two tests on real processes fail. So does the test of a lengthened log, if such a start is not counted.
