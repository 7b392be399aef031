# A master relied on a commit that the store had lost, because the store had reached its counter again

**State:** fixed. [lost-commits.md](../lost-commits.md) closed the last form.

**How it showed.** In the simulator. An idle master had its min open segment raised, and the store lost that commit. The master missed the next coordinator's question, which two machines may, so that one took over.
The master then saved a write and died. The recovery took the earlier head for the end, and the write was gone.

**The cause.** A master told its backups of a counter only with the first write that relied on it. By then the new coordinator had raised the counter to the same value, so their holding it proved nothing.

**The fix.** The next renewal of the lease tells the backups of every counter that the master relies on. A store that has lost that commit is then refused.

**The test.** `a_min_open_segment_that_only_its_master_was_told_is_not_lost_unnoticed` loses a write without the fix.

**The cost.** The backups of an idle master sync their identity files once after each new assignment or abandoned head. No message has changed.

## Nodes that are silent at the takeover

**How it showed.** Both sides of a move were paused from its commit until a coordinator had taken over from a store that had lost it. They woke before they were declared dead, and the new owner acknowledged a write that no recovery looked for.

**The fix.** A coordinator that has lost sight of the store first has all other nodes fence the silent ones, and declares those dead in the write by which it takes over ([the rule](../../docs/rules.md#store-never-goes-back)).
The deaths alone would come too late, since backups hear of them only after the counter has been reached again. The fence alone would be forgotten by nodes that restart. `Ping` and `Pong` have a new field each, which earlier releases skip.

**The tests.** Each failed with the named part taken out.

| test | part |
|---|---|
| `nodes_that_wake_just_after_the_store_has_lost_their_move_lose_no_writes` | the deaths |
| `a_lost_move_is_not_acted_on_before_the_news_of_the_takeover_arrives` | the backups' fence |
| `a_lost_move_is_not_passed_on_to_a_node_that_has_answered` | the refusal of a fenced node's map |
| `a_fence_that_no_takeover_has_followed_is_lifted` | the lifting |
| `a_node_that_does_not_confirm_a_fence_is_fenced_too` | the deaths |
| `a_log_that_began_in_a_lost_commit_is_not_served_before_the_news_of_the_takeover_arrives` | the fence on the skipped ids |
| `a_late_ping_does_not_lift_a_fence` | the wait for a second ping |

**The cost.** It falls only on a takeover by a coordinator that has lost sight of the store, and only if some witness is silent.

- The takeover needs one more round trip to all nodes. If a silent node is up, it comes 350 ms after the first answer, and not 150 ms.
- A node that only this coordinator cannot reach is declared dead, although other nodes hear it.
- If the coordinator fails between the fence and its write, a fenced master that returns serves nothing until some coordinator is active.
- If a standby fences a master and then leaves the active coordinator in place, that master serves nothing for up to about 1 s (`a_fence_beside_an_active_coordinator_is_lifted`).

**What else was tried.** A prototype had the coordinator act on each commit only when three machines had answered with its counter. It cost a round trip for each commit, and four other tests of the simulator failed, because a coordinator must be able to act while it reaches only one node.

## An attack on the fence of 15742de0

**What broke.** The last coordinator's pings from before the lost commit reached the nodes just after they had confirmed the fence. Each node lifted it, and a write was lost in the simulator.
A ping now lifts a fence at once only if the map is newer than the state from which the fence was made. Otherwise such pings must keep coming for a failure timeout. No message has changed.

**Real processes, under the audit's load.** All coordinators restarted while one or two nodes were paused, and everything restarted with one node absent or two late. That ran with this build alone, with four nodes of each earlier release,
and with two standbys of each, which also took over after this build's had been killed. No history was illegal.
The audit's `coordinators`, `store`, `store-goes-back`, `blackout` and `power-cut-confirmed` passed too. All of this was before the change above.
With `8b5a952`, two runs had unavailable keys after the restart of everything with one node absent:

- With its nodes, a log's end awaited `confirm-disks`. That also happens with `be3a1d5` in place of this build.
- With its coordinator active, an end could not be proven until the absent node returned. That run was not repeated without the fence.

**What held in the simulator,** in twelve seeds each.

| attack | result |
|---|---|
| Three standbys fence at once, and each misses another node. | One node dies, where none did before. The other two fences are lifted. |
| Half of all messages to and from the coordinators are lost. | The takeover comes within 1.0 s, and came within 0.28 s before. |
| A node's replication thread is stuck. | The node is silent, so it cannot hold up the round. |
| The active coordinator and a master fall silent together, from 20 ms to 3 s after the standbys have restarted. | The master's keys are back within 0.63 s. |

A unit test shows that the fence on the skipped ids is lifted if one of them is given out after all.

**Found by reading, and left.** After a fence, a node takes maps only from the coordinator and from nodes that its own map shows to be up, until it restarts. So if it is cut off from the coordinators, it hears of a move to a node that has just joined by gossip, and not at once.

**The wait for a second ping (20e5fa77) was attacked,** and late pings that are 300 ms apart lift nothing. At 360 ms they do, which is listed below. Before that change one was enough.
`a_fence_beside_an_active_coordinator_is_lifted` was reviewed, and its wait for a backup's acknowledgement is sound. The first came after 480 to 930 ms in its twelve seeds, and none came while the active coordinator's pings were dropped. The write and the check of the log follow it.

## Late news and late pings

**How it showed.** In the simulator. A node answered the new coordinator, and only then read the last one's message about the lost commit. Nobody was silent, so nobody was fenced, and the node took that map for the new coordinator's, which has the same version.
Two of the last coordinator's pings also lifted a fence, if they arrived a failure timeout apart. Each lost a write.

**The cause.** Nothing in a message showed whether it was older than the node's answer.

**The fix.** A coordinator that has lost sight of the store names its round of questions. A node then takes news only from a message that repeats that name ([the rule](../../docs/rules.md#store-never-goes-back)).
We had meant to use the counter of the sender's takeover. That would have needed a round after the takeover's write, when the store has already reached the lost counter, and would not have told a lost takeover from the next one.

**The tests.** These fail if a node believes every message: `news_of_a_lost_move_that_arrives_during_the_next_takeover_loses_no_writes`, `a_lost_move_that_a_node_passed_on_before_the_next_takeover_loses_no_writes`,
`a_lost_min_open_segment_that_arrives_after_the_next_takeover_loses_no_writes`, `late_pings_that_are_a_failure_timeout_apart_do_not_lift_a_fence` and `the_end_of_a_log_is_taken_only_from_a_coordinator_that_has_heard_of_the_last_inquiry`.
`an_inquiry_that_no_takeover_has_followed_does_not_hold_up_a_recovery` guards against the fix itself.

**The cost.** `Map`, `Ping`, `Pong`, `WantMap`, `Manifest` and `MinOpenSegmentRaised` have new fields, which earlier releases skip. If several standbys ask at once, or one asks and does not take over, a node may refuse one message from the active coordinator.
It then needs a round trip and a whole map, or waits for the message to be repeated. The same can happen to a map that another node passes on, if the two have answered different inquiries.

## An attack on the inquiries of d2a91a45

Four things broke in the simulator. Each is fixed, and its test fails without its fix.

| what broke | the fix | the test |
|---|---|---|
| A late `Pong` counted as an answer, although its node had not read the inquiry. The node then took late news, and a write was lost. | `Pong` repeats the ping's inquiry, in a field that earlier releases skip. Others are ignored. | `an_answer_that_is_older_than_the_inquiry_does_not_count` |
| A late `Join` did the same. | A node that has only asked to join is fenced and declared dead, as a silent one is. | `a_late_request_to_join_does_not_stand_for_an_answer_to_the_inquiry`, `a_log_that_began_in_a_lost_commit_is_not_served_if_its_node_seems_to_be_joining` |
| After one inquiry, nodes refused the first map of an ordinary takeover. That cost 32 whole maps for 24 nodes, and whole maps have [overloaded the coordinator of a large cluster](../starting-a-thousand-nodes.md). | A coordinator keeps its first 16 updates, and sends those again. | `a_takeover_after_an_inquiry_sends_no_node_the_whole_map` |
| A node that heard the coordinator, but was not heard by it, refused its maps for good. The pings kept it from asking other nodes. | A ping does not put off gossip if it shows a newer map that the node would refuse. | `a_node_that_must_refuse_the_coordinators_maps_gets_them_from_other_nodes` |

**The cost.** After all coordinators have restarted, a node that comes back empty or at a new address answers no ping. The takeover then waits for a failure timeout and a fence, as it does for a silent node.
A node that the coordinator cannot hear gets its maps about 2 s late. At an ordinary takeover, nodes still refuse the first update, and need one more round trip.

**What held in the simulator,** in twelve seeds each, after these fixes.

| attack | result |
|---|---|
| All nodes get a new inquiry every 20, 100 or 300 ms, while a master or a backup dies. | The master's keys are back within 0.26 s, as without them. |
| Three standbys ask at once, with one master dead, or restarted at its address. | Its keys are back within 0.48 s, or 0.63 s if the coordinators' messages take up to 50 ms. |
| The same, while the store has trouble for 3 s. | They are back within 3.4 s. |
| A late `Seal` reaches one to three backups of a living master, with a late `Incomplete`. | No write is lost. A seal only ends a log, and `Incomplete` only withholds keys. |

**One fresh ping lifts a fence, and we found no way to lose a write by that.** This is by reading. The ping's sender has heard of the inquiry while it had the store in sight, or as a standby that then took over itself.
So its map holds no lost commit. A standby whose read of the store fails begins a new inquiry, so its id does not outlast the outage.

**Real processes, under the audit's load,** on a machine too busy to judge times. `coordinators`, `store`, `store-goes-back` and `blackout` passed before and after these fixes, and `power-cut-confirmed` after them. `no-coordinator` ran before them, and showed only its known limit.
With the fixes, all coordinators were restarted six times, also with a master paused or restarted, and then the active one died with a master. Half the nodes, and in three rounds two coordinators, ran `be3a1d5`. Nothing broke, nor when everything was then killed.
With `8b5a952` those rounds passed too. After everything was killed, some ends awaited `confirm-disks`, as they do without these fixes, since that release's nodes leave no proof. With this build alone, four such rounds also kept the audit's limits on waits.

## An attack on 9d8fc976

**What broke.** If the nodes started after the coordinators, each asked to join before a ping had reached it. So the fence named all of them, and was sent to all of them. A fence on a dead log stays until the node restarts.
A backup searches that list for each append, and at each ping a node searched all members for each of its entries. We saw the fence in the simulator, and found those costs by reading. The cluster came back.

**The fix.** A standby pings the nodes that have only asked to join, and waits up to 150 ms for them before it makes a fence. A ping now costs one pass over the members.
`a_blackout_fences_only_the_nodes_that_stay_away` finds all nine nodes fenced without the wait.

**The cost.** A node that comes back empty can put off the takeover by those 150 ms. Nodes that come back at new addresses, or take longer to answer, are still all named in the fence.

**What held,** before that fix.

| attack | result |
|---|---|
| In the simulator, five or nine nodes restart after a blackout, with up to two wiped or absent, and with up to half of the coordinators' messages lost. | In twelve seeds each, the takeover came within 0.5 s of the first node's start, and the cluster recovered. |
| In the simulator, three standbys ask at once, and a tenth, a quarter or half of their pings and the answers are lost. | The takeover came within 0.06, 0.13 and 0.73 s. With half lost, one living node was declared dead in twelve seeds, and otherwise none. |
| Eight real nodes under load and their coordinators are killed. Two nodes return wiped, or one, two or all at new addresses, also with one or two absent. | Every slot was served without an operator, as with 5fccc5cf, and no history was illegal. The same held with four nodes of `be3a1d5`. |
| The same, with four nodes of `8b5a952`. | With two disks wiped, one log's end could not be proven, and the run went no further. That also happens with 5fccc5cf, since that release's nodes leave no proof. |
| 400 real nodes and their coordinators are killed and started again, twice. | They were back after 6 and 17 s, and with 5fccc5cf after 10 and 7 s. The machine was too busy to compare those times. |

With this fix and the next, `blackout`, `store-goes-back` and the rounds beside `be3a1d5` passed with real processes. In the model of a crash among 400 and 1,000 nodes, every key answered after 146 and 290 ms, and with 5fccc5cf after 143 and 249 ms, in one seed each.

By reading, the updates that a coordinator sends again have no gaps, and a node applies them as it would late ones. A node that has refused several of them gets all of them once for each refusal.

## A lost retirement

**How it showed.** In the simulator. The backups got the order to free a dead log, but not the map that dropped it as a source. The store lost both commits unnoticed, a new owner died, and its recovery needed the freed log.

**The cause.** `Retired` named no counter and no inquiry, so a node could act on a commit and then vouch for a store that lacked it.

**The fix.** It now names the map's version, which the node remembers, and the node's last inquiry. The serving half reads it, since that half answers inquiries. Earlier releases skip both fields.

**The tests.** `a_log_that_was_retired_in_a_lost_commit_is_not_needed_again` fails without the version, and `a_lost_retirement_that_arrives_after_the_next_takeover_frees_nothing` without the inquiry.
`a_dead_log_is_freed_after_an_inquiry_that_no_takeover_has_followed` guards against the fix itself. With real processes, dead logs were freed beside nodes and coordinators of both earlier releases.

**The cost.** A backup that refuses the order keeps the replicas until its next inventory of that log. A store that has lost those commits is now refused, as is any other that a node knows to be old.

## An attack on 30ebb5fb

It broke nothing. Each simulated case ran in twelve seeds, half of them with a replication thread.

| attack | result |
|---|---|
| After a blackout, the coordinators start first, and nine nodes follow up to 700 ms apart. Up to two are wiped, two keep restarting, or some or all answers to pings are lost or late. | The takeover came at most 0.41 s after the last start and the gap that followed it. |
| While the order to free a dead log is under way, a backup's serving or replication thread stalls, a backup stops, the disks are full, or the active coordinator or every process is killed. In half of the seeds, a standby has inquired in vain. | Every replica was freed within 6.2 s of the network's healing, and each cluster recovered, so no coordinator kept refusing the store. |
| A standby inquires in vain four or five times in a row. | The same. |
| Two to seven of seven real nodes are killed under load, in 72 rounds, with coordinators of this build and both earlier releases. Some nodes have a replication thread, and in half of the rounds two run the earlier releases. | No write was lost. The two disks that we listed after each of the six runs held replicas of living logs only. |

By reading, the wait for joining nodes is started once for each check of the store, so no node can prolong it. The version in `Retired` is that of a committed map, and so is never above the store's counter.
A refused order is repeated only when that log's turn comes among the backup's inventories, which takes longer the more logs it holds. We did not try a large cluster, or real disks that were nearly full.

## What is still open

Both were open in release 0.1.0. Earlier releases are now refused, and [a backup serves only logs that its map has](../lost-commits.md).

- **Earlier releases** neither ask for a fence nor keep one, and name no inquiry. A new node must believe their coordinators, or no cluster could be upgraded, and their messages hold nothing that shows their age
  (`known_bug_news_from_be3a1d5_of_a_lost_move_that_arrives_during_the_next_takeover_loses_writes`, `known_bug_late_pings_of_be3a1d5_that_are_a_failure_timeout_apart_lift_a_fence`).
  Their order to free a dead log is believed too, and they believe any. There is also no fence if an operator has vouched for the store, or `confirm-disks` is `off`.
- **A lost takeover.** The fence covers the next 1,000 ids of logs. A node that was admitted after a takeover which skipped ids, and was itself lost, has a higher one, so backups serve its log (`known_bug_a_log_that_began_after_a_lost_takeover_is_served`).
  We have not made that lose a write. The node would also have to get slots in commits of which at most one other node has heard.
  A wider skip does not help, since the lost takeover's would be as wide. A prototype also fenced all higher ids. It kept the log out, but it must be lifted when the next node joins, and the log was then served as before.
  It would also make backups ignore that next node until they have the map, so it was left out.
