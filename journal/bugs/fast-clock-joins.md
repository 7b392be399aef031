# One node with a fast wall clock deleted nine tenths of the cluster's keys that had an expiry

**State:** fixed, by [a design in which nobody tells the time](../nobody-tells-the-time.md). The rest of this file is about the one before it.

**How it showed.** In `loss/fast_clock_joins`, an empty node joined with a clock that was two hours fast. It expired whatever it was given, so it stayed the emptiest, and the balancer gave it
more. About 18,000 of 20,000 keys with an hour to live were gone, and `status` said nothing. [A slow clock](slow-clock-dies.md) did the like.

**The cause.** Each node set deadlines and expired keys by its own wall clock.

**The fix.** Nodes go by [the cluster's time](../../docs/clocks-and-networks.md#clocks) (rule: clocks-are-outvoted). The coordinator asks each node for its clock once in a heartbeat, discards readings that took over a second, and
takes the median if more than half of the machines are within 2 s of it. Without such a majority it keeps the last time that had one, and a new coordinator learns that from the nodes. A node that disagrees is told the time, and adds the
difference to its own clock. A node sees a jump of its wall clock against its monotonic one, takes it off again in the same turn, and has the coordinator look. A new incarnation makes no use of its lease until it has been told the time.
`status`, the metric `scatterback_clock_ahead_seconds` and the alert `WrongClock` name the clock.

**The tests** are the simulator's scripts in `clocks.rs`, with the mutants `TrustOwnClock` and `ServeWithoutTime`. Random seeds now have one clock that is hours or years from the rest, and monotonic clocks that are 1/64 apart.

**The cost.** There are four new messages, which release `8b5a952` drops. Each node exchanges two more small messages with the coordinator in each heartbeat. A node that has just joined serves nothing for
one and a half more round trips to the coordinator, which overlap the opening of its first head.

**What is left.** Clocks within 2 s of the rest are believed. If most machines' clocks are fast together, keys expire early, since nothing tells that from a correction.

**Before the feature level is raised.** At first the messages were sent only at level 4, so a cluster that was upgraded but could still be rolled back kept the bug. They are now sent whenever the active coordinator and all live nodes
support that level ([compatibility.md](../../docs/compatibility.md#feature-levels)). A node sees the other nodes' builds in the map, and the coordinator's in a new field of its pings. A field in the map would be lost when an old node passed the map on.
If either is old, the node stops waiting for the coordinator. The expiry watermark still goes back only at level 4.
The tests are in the simulator's `upgrades.rs`, and `a_wrong_clock_is_outvoted_while_a_rollback_to_8b5a952_is_still_possible` runs the real release.
This costs such a cluster the same wait for the time as at level 4. If all nodes are new and the coordinator is old, a node that joins waits for one ping.
Seeds 0 to 1,999 passed. Their mixed clusters have no stray clock, and seldom only new processes, so we also ran two altered simulators for 120 seeds each. In one, all processes were new below level 4 and a clock strayed.
In the other, nine starts in ten were new. Both passed.

**Beside an old process.** At first every node then forgot the cluster's time. So a fast clock that had been outvoted expired keys as soon as a rollback began, and a slow one's deadlines passed when an upgrade ended.

- A node now keeps its time, and asks a panel of up to nine machines for their clocks once in a heartbeat (`clock_panel.rs`). [The rule](../../docs/rules.md#clocks-are-outvoted) says what the answers decide. Old machines count but cannot answer,
  so that a few upgraded ones with a wrong time cannot overrule a right clock. The panel is drawn evenly from all racks for the same reason. It needs no new message, and nodes of `be3a1d5` answer.
- A new coordinator compares the clocks in all nodes' reports of health. It gives no slots to a node that goes by an outvoted clock, and names the clock in `status`. It leaves that node the slots that it has, since a slow clock's keys would expire if they moved.
  It does not tell the time from those reports: nothing shows how old one is, so late reports would set right clocks back.

The tests are in `upgrades.rs`, where four were expected failures ([two were changed](../changed-fault-tests.md#expected-failures-about-clocks-beside-an-old-process)). On real processes of all three builds, one clock was two hours fast, and 2,000 keys had an hour to live.
An old node joined with that clock, or it jumped under an old coordinator, or a rollback began. `be3a1d5` lost 570, 400 and 500 keys, and this build none.

While an old process remains, this costs each new node up to 16 small messages in a heartbeat. One that joins waits for a round trip, or for a heartbeat if its panel is silent. A node that goes by a clock that is over 2 s off is lost to the cluster's memory until that is mended, even if slots then have no other place.

**What is left beside an old node.** Each has an expected failure.

- An old node judges the keys that it has by its own clock, in the turn in which that jumps, and heeds no message about time. Only old code decides that.
- With fewer than three upgraded machines, a node follows a jump of its clock. It cannot tell that from a correction, and one that it took off would stay wrong. An old node shows its clock only in the answer to a coordinator's ping, which also sets its limit on growth, so another node cannot ask it.
- With at most half of the machines upgraded, a node that starts with a wrong clock goes by it, and an old coordinator gives it slots. So it does too if its panel is silent for a heartbeat.
- If most upgraded machines are wrong alike, they bear each other out. That rule is what lets a few new nodes follow a correction of all clocks.
- With fewer than three upgraded machines and an old coordinator, a correction that a node has kept is not adjusted. If its clock is slewed back and not stepped, its time goes wrong by as much, until the clock is right and another new node confirms that, or it jumps.
  Linux slews the monotonic clock too, and no old process shows the node a clock. The raw monotonic clock is not slewed, but it drifts, so a node that went by it would go wrong without a bound although nobody had touched its clock.
  f19709d3 brought this in. The old bug was worse: the node took on the whole error at once when a rollback began, whether or not anyone slewed the clock.
- A recovery waits if only a node with a wrong clock has room for it (`known_bug_a_full_cluster_waits_for_the_wrong_clock_of_an_old_node`). That node would expire the keys, so the wait is the price of keeping them. It ends when the clock is mended.

**A slewed clock under a new coordinator.** Once in a heartbeat, the coordinator now asks each node that reports a correction for its clock, and answers with its own if most machines' reports agree with that. A node takes this only if it has no panel that can judge, and only if it is within 2 s of the time that it has.
So a late message or a hidden pause of the coordinator cannot make its time jump. `the_last_new_nodes_keep_the_time_while_a_clock_is_slewed` was an expected failure, and fails without this. It costs three small messages in a heartbeat for each such node. We did not slew a real clock.

**Tried for the other cases, and dropped.** A new coordinator told every new node its own time, if most machines' reports agreed with that, and the node went by it and not by its panel. That mended a jump among two upgraded machines, and two fast clocks among three.
But in three tests, nodes no longer followed a correction of all clocks in time, and keys outlived their expiry. It also rested on one more clock: when the coordinator's was wrong, a jump expired keys as before. It cannot help under an old coordinator.

**What we did not do.** With only new processes, giving such a node no slots would not cover a jump, and would lose its memory to the cluster.

**Attacked.** Two ways remained for wrong clocks to delete keys early, and each now has a test that fails without its fix.

- A coordinator whose monotonic clock had stood still in a pause took the first nodes that answered for fast, and set their time back by the length of the pause. Keys that they then wrote expired that much
  early. A node that has another time is now overruled only once most machines have been read again, which takes up to one more heartbeat. The test is `a_coordinator_that_was_paused_unawares_sets_no_clock_back`.
- While writes were refused, the expiry watermark followed the slowest wall clock, even if all were fast by different amounts and the cluster had kept its time. It now stays within 2 s of the cluster's time.
  The test is `the_watermark_does_not_follow_clocks_beyond_the_clusters_time`.

By reading only, we found nothing in lost messages, in a restart of everything, or in what a node does before it is told the time.

A node that joined just after such a pause was still told the coordinator's old time, since it had none to set against it. Its wall clock now counts as its dissent.
The test is `a_node_that_joins_after_a_hidden_pause_is_told_only_the_right_time`, which fails without the fix. A node that joins with a wrong clock now waits about one more heartbeat before it serves.

**Attacked below feature level 4** (89914279). We found no node that waited for good, no wait over 2 s, and no key that came back.

- A node took up or dropped its correction in one step, which deleted keys although none moved. That is mended, as described above.
- New scripts in `upgrades.rs` cover late pings from before a rollback and from before an upgrade, an old standby that pings the nodes, a dead old node, and an old node in a crash loop. Each of these five failed on a node that was altered to
  ignore the field in pings, to believe pings with an older map, to count dead members, or to ignore old ones. A sixth shows that an expired key stays gone when its master's time goes back. We did not see that one fail.
- In 96 simulated rolls of 14 random restarts each, with pings and the messages about time delayed or repeated, reading every key after a restart took at most 0.43 s.
- With the real `8b5a952`, the audit's `upgrade` broke nothing (seed 9101). Nor did two scratch scenarios, which rolled the nodes first, crashed coordinators while one was old, rolled the coordinators back first, and had an old node dead or in a crash loop. Their longest wait after a crash was 0.30 s.
  Two more gave each restarted process a random build, with 103 faults each. One broke P37 with [a known limit](innocent-request-given-up.md), after the level had been raised, as such runs did on 24f71d60. None of these runs had a wrong clock.
- `a_wrong_clock_is_outvoted_while_a_rollback_to_8b5a952_is_still_possible` fails with the program of 24f71d60, whose node stays 7,200 s off.

**Attacked beside an old process** (f19709d3). We found five faults, and each now has a test that fails without its fix.

- After an outage, the slots of a node with a wrong clock waited for it although it had returned and could not have them. A key waited 4.8 s. The outage now ends once only such slots are left.
- If that node returned first, nothing outvoted it yet, so it got its slots and expired their keys. Beside an old node, slots that wait out an outage now also wait until three machines have reported their clocks.
- A new node was given no slots even if it took its clock's error off, which a full cluster cannot afford. Reports of health now have the field `clock_ahead_ms`, which both releases skip.
- In a cluster of more than nine machines, a node could draw only old ones, and then followed a jump of its clock. That happened with 3 of 18 upgraded, and could with 19 of 27. The panel is now drawn from the upgraded machines.
- A kept correction went wrong as the clock was slewed, unless most machines were upgraded. Three are now enough.

With its code taken out, eight of the scripts of f19709d3 fail, as they should. `silent_clocks_leave_no_node_waiting_under_a_coordinator_of_8b5a952` passes, since it guards only the new wait.
Two new scripts broke nothing: a crash and a restart of all nodes while all clocks differ are recovered within 2 s, and a coordinator that has just taken over gives a wrong clock no slots.
Of 200 mixed seeds that were altered to have a stray clock, 199 passed. In seed 167 all processes restarted with random builds while one clock was 16 hours slow, and `ONCE` was refused with an error. That fits the limits above, but we did not trace it further.
By reading only, we found no node that waits for good, and nothing that harms a process of `be3a1d5`. At level 4 the only change is that a node answers each coordinator that asks, and not only the last.

**Attacked again** (c2bcbde8). We found four faults, and each now has a test that fails without its fix.

- If the machines with wrong clocks had most of the nodes, the outage that had just ended began again in each tick, and their slots waited for as long as the clocks were wrong. A node that may not have its slots no longer counts as lost.
- If only two machines were back after an outage, slots waited 4.8 s for a third clock, although it could not have outvoted two that agree. They now wait only if the two disagree or there is just one, and then no longer than the outage lasts.
- Beside an old node, `status` said that keys expire by the other machines' time, which was false. It now says that they may not, and that a recovery may wait for the clock.
- A node whose clock was right but whose correction had gone wrong got no slots, and `status` did not name it.

`it_does_not_matter_which_machines_of_a_large_cluster_are_old` fails with the earlier way of drawing the panel, as it should.
By reading only, we found nothing in the rule for slewed clocks, and no change for a cluster of this build and `be3a1d5`.

**A takeover during the outage** (c0bd8f9f) broke nothing. In 48 simulated runs, four of eight nodes returned with fast clocks, and the active coordinator was killed up to 600 ms later, in 36 of them while another node was still down.
No fast node had slots afterwards, and all slots had owners within 40 ms of that node's return, 2 s after the kill. The new coordinator sometimes did not wait for that node, as it also did not when all clocks were right.

**Keeping a lone correction in step was attacked** (0e7485d5) by reading, and held. A node without a correction, or with a panel that can judge, ignores the message. Any other moves its time by at most the tolerance for each one, and only towards a clock that most machines bear out.
