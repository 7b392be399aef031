# `status` took a lost store for a new one, and calls waiting members silent

**State:** fixed.

**Found by** an independent test of the operator's tools.

**`lost_store_looks_new`.** With all five members' disks empty, `status` said only that the cluster would form once nodes had joined. An operator who restarts the nodes then loses the last chance of a snapshot.
The coordinators know no node, and running nodes do not call them, so they cannot tell the two cases apart. `status` now names both, and the runbook has the steps. The test is `an_empty_store_may_be_a_lost_one`.

**`running_members_called_silent`.** An etcd that starts without a quorum answers only on its peer port, and the coordinators know only the client ports. So `status` called it silent, and asked for more members than it needed.
Its client port is open all the same, so a member that takes a connection and answers nothing now counts as waiting, as long as there is no quorum. A paused one looks the same, so `status` says "waits or hangs".
The port's queue fills in the end, since nobody empties it. So a member that was seen open keeps that state until it answers or refuses. With a queue of 64, which was full within 15 s, two members were still shown as waiting a minute later.

To ask the peer port would tell the two apart, but needs a new setting, and a hole in firewalls that admit only members there. The test is `a_member_that_restarts_without_a_quorum_is_not_called_silent`.
