# `-OOM` during a roll, and in a nearly empty cluster

**State:** fixed, but for the cases at the end. The scripts are `operator/roll_refuses_writes` and `record/oom_when_empty`.

**Who found them.** Independent tests of the operator's tools and of a recorded load.

**How they showed.** In a roll at 55% full, 7 to 36% of new keys got `-OOM`. So did a tenth of them in a cluster that was 1% full, when two of its four nodes paused.

**Cause.** The reserve counts only the nodes that are up. While a rack was away it kept room for a second, and with two nodes up it kept room for the failure of both.

**Fix.** During restarts, each node keeps what is left of the allowance that it had before ([`room-for-failures`](../../docs/rules.md#room-for-failures)). A failure ends that. No room is kept for the failure of all nodes that stay.
That alone left 18 refusals in 5,409 writes: slots that returned counted twice at their node, as dormant and as still to come. They now count once, and both scripts had none, also with `SINGLE=1`, and with three of five nodes paused.

**Not chosen.** To count an absent node's memory as free would need exact figures for data that is held twice, and any error would let the cluster grow too far. The old allowances cannot.

**Cost.** Clients can go on adding data while a rack is away, so a failure just then finds that much less room.

**What is left.** A paused node cannot be told from a dead one, so the rule still asks for room for two more (`known_bug_new_keys_are_refused_while_a_paused_node_is_taken_for_dead`). A coordinator that takes over in a roll does not know the old allowances.

**Tests.** `a_restart_at_over_half_full_refuses_no_new_key`, `a_restart_leaves_the_allowances_as_they_were_and_a_failure_does_not` and `no_room_is_kept_for_the_failure_of_all_nodes`.

**Attacked.** In an independent test's `restart_oom`, the old allowances ended after 15 s while a scan still held the slots back. They now last while any node has dormant slots.
One case is **open**. With `WAIT=6`, a second node restarts before the first one's slots are back. One node then fills up, and writes get `-OOM` for 3 s. We have not looked for the cause.

At b26302bf, with its twelve nodes on two cores, `roll_refuses_writes` itself once had 2 refusals in 5,039 writes, within 0.1 s. Four more runs had none, and nor had two at 2ae0add6. We did not keep the nodes' logs, and do not know the cause.
