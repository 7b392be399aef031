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

**Tests.** `an_old_member_cannot_outvote_members_whose_etcd_is_slow_to_start`, in which etcd takes longer to start than
`wait-for-members`. The model finds the old shortcut as its flaw `TrustOthersWait`.

**Cost.** A member that returns late, while others are still away, waits its own 5 s. If a member answers and then dies
for good before there is a quorum, the others wait 20 s for it. An etcd that takes over 20 s to start counts as a member
that stays away.

Merely dropping the shortcut would leave the bug for an etcd that takes over 5 s to start. Waiting for ever for a member
that has been heard would let one failure stop the store.

**Attacked,** by reading the waits for members that are silent or becoming etcd. They held, but
[another fix](store-damaged-database.md) had opened a second way to the same loss.
