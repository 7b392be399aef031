# Slots waited although a shunned node had room for them

**State:** fixed in 0.7.0.

**Found by** seed 1878 of an unreleased tree, bbd2ed73, from which the fix is taken.

**How it showed.** A full cluster's only empty node had three strikes. The owners of 188 slots had no memory to replay them, and waited for longer than a recovery may take.

**The cause.** Slots were handed on only to trusted nodes.

**The fix.** A shunned node is the last resort. That **costs** those slots a worse master until the balancer moves them.

**The test** is `a_shunned_node_takes_slots_that_no_other_has_room_for`.
