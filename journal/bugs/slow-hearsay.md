# A coordinator's slow monotonic clock left a restarted cluster without a time

**State:** fixed, if that coordinator's wall clock is right. No release has it.

**Found by** an independent test of 5dc5e647 on real processes, `coordinator_drift_stops_time`.

**How it showed.** All nodes were stopped for 45 s, while the only coordinator ran on with a monotonic clock that was 6% slow. Every wall clock was right. The restarted nodes refused `SET` with `EX` until an operator ran `accept-time`.

**The cause** was [the fix for an unrecorded step](unrecorded-step.md). A process carried on the time that it had heard by its monotonic clock alone. That fell more than 2 s behind, so the right clocks passed for a step.

**The fix.** It adds what its wall clock has since gained on the monotonic one, as long as that is no faster than a slow monotonic clock explains. Jumps do not count, so a step is seen as before.

| option | why not |
|---|---|
| Allow a twelfth of the time since the last report. | After a stop of an hour, a step of five minutes would be followed, although the coordinator had seen its own clock jump or stay right. |

This was argued, and not built.

**The cost.** If a coordinator's wall clock creeps ahead along with those of the stopped nodes, they follow them. Running nodes [do that too](../../docs/known-issues.md).

**What no process can see.** If both clocks of every running coordinator fall behind by over 2 s while all nodes are stopped, the restart takes `accept-time`. Right coordinators whose nodes come back with fast clocks would see the same, and there the keys must stay.
The same goes for a pause that they all hide, which `known_bug_right_clocks_are_barred_if_coordinators_hide_a_pause_while_all_nodes_are_down` shows.

**The test** is `a_slow_monotonic_clock_leaves_no_node_without_a_time` in the simulator, with the mutant `HearsayIgnoresWallClock`. The test that found it now passes, and so does `hearsay_creeps`.
