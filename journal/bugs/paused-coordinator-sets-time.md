# After a hidden pause, a coordinator set some nodes' time forward, and keys expired early

**State:** fixed, by [a design in which nobody tells the time](../nobody-tells-the-time.md). The rest of this file is about the one before it.

**How it showed.** In seed 2000091004672, which also fails at 5fccc5cf. The coordinator's clocks stood still for 3.1 s. Two nodes then ran 3.1 s ahead for a while, and a key expired early. A longer pause would have deleted keys as much earlier.

**The cause.** The coordinator keeps the cluster's time as an offset from its own monotonic clock, so the pause moved that offset once most nodes had been read again.
It then told every node the time of its last reading by the new offset, even if that reading was from before the pause.

**The fix.** When the offset moves, a node is told at once only if it goes by its own clock, and its last reading agrees with the new offset. Any other is asked again, and is told by that new reading.

**The test.** `a_coordinator_that_was_paused_unawares_sets_no_clock_forward` fails without the fix. The seed passes with it.

**The cost.** When most clocks are stepped, the other nodes learn of it one round trip later. No message has changed.

**Attacked** at cf0fd2ed, in the simulator, with nine nodes and up to twelve seeds for each case. In two ways, a hidden pause of 60 s set a master's time back, and a key that was written then expired early.

- **The fix brought one.** A node that waits to be told of a move is told with its next reading, although most machines have not been read again. All clocks were stepped by 10 s while the master's readings were lost, the coordinator was then paused, and the master was the first to be read. That case passes at 558f7c24. A first pause in place of the step has the same effect.
- **The other is older,** and also fails at 558f7c24. One clock was an hour fast, and four nodes' readings were lost for 4 s after the pause. Five fresh readings let the coordinator overrule the master, but only four agreed, which did not move the offset.

An answer that was held up across the pause did no harm. Restarted nodes, one of them with a wrong clock, all had the right time 8 s after the last of four pauses, although half of the messages about time were lost for the first 25 s.
By reading, the index in `tell` cannot panic, since the line before it has found that node's sample.

**Both were then fixed.** A node that waits to be told is told at once only if its own clock agrees. Any node with another time is overruled only once most machines have been read again and bear out the offset, or all have been read again.
The tests are `nor_does_it_set_back_a_node_that_waits_to_be_told_of_a_step` and `nor_does_it_set_back_a_node_while_too_few_fresh_readings_agree`, and each fails without its fix.
The cost is that a joining node with a wrong clock can wait for the time until a silent machine has answered or has been declared dead, if too few others bear out the offset.

**Attacked again** at ddeb6f8d, which found the cases below. Joining nodes were told within 2 s beside a dead or paused node, after a step of all clocks, and after a restart of all nodes.
With wrong clocks, all keys were then read within 0.89 s, against 0.27 s before these fixes.

## What is still open

One way to set a node back came with these fixes. The node must have missed a step of most clocks, and its own clock must be slow by the length of the pause, so that it is told at once
(`known_bug_a_paused_coordinator_sets_back_a_waiting_node_whose_slow_clock_matches_the_old_offset`). Taking out that exception cured it, but nodes then followed a step too late for three other tests, so we dropped that change.

Three other ways also fail at 558f7c24. Their causes are from reading, and we have built no fix for them.

- The node's dissent dates from before the pause, so readings from before it count as fresh (`known_bug_a_paused_coordinator_sets_back_a_node_that_dissented_before_the_pause`).
- A question is held up across the pause. Its answer is dated to the middle of the round trip, so earlier readings of other nodes count as fresh (`known_bug_a_paused_coordinator_sets_back_a_node_that_was_asked_before_the_pause`).
- No majority of clocks agrees, so the last vote's offset stays, and all nodes are set back (`known_bug_a_paused_coordinator_sets_all_nodes_back_while_there_is_no_majority`).

The first two may yield to counting only readings that were asked for after the node's latest answer arrived. The third may yield to following the time that most nodes have, if that has left the vote's.

The cost above has no bound if only one node's readings are lost, since that node is not declared dead. Keys froze for the 15 s of that fault, against 0.9 s at 558f7c24
(`known_bug_a_node_with_a_wrong_clock_waits_for_the_time_while_anothers_readings_are_lost`). We kept the fix, since the old bug deleted keys.
