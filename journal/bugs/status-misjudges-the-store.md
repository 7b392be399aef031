# `status` took a lost store for a new one, and calls waiting members silent

**State:** partly fixed.

**Found by** an independent test of the operator's tools.

**`lost_store_looks_new`.** With all five members' disks empty, `status` said only that the cluster would form once nodes had joined. An operator who restarts the nodes then loses the last chance of a snapshot.
The coordinators know no node, and running nodes do not call them, so they cannot tell the two cases apart. `status` now names both, and the runbook has the steps. The test is `an_empty_store_may_be_a_lost_one`.

**`running_members_called_silent` is open.** An etcd that starts without a quorum answers only on its peer port, and the coordinators know only the client ports. So `status` calls it silent, and asks for more members than it needs. We have tried no fix. The test is `known_bug_a_member_that_restarts_without_a_quorum_is_called_silent`.
