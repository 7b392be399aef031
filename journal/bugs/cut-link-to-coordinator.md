# One cut link to the coordinator filled the disks, stranded a master, or kept a crash from being recovered

**State:** partly fixed. The scripts are `failover/cut_link_fills_disks`, `cut_link_strands_master` and `half_cut_coordinator`. The first still fails with `NO_COORDINATOR=1`.

**Who found it.** An independent test of failure handling, at 6d0e8037.

**How it showed.** With one link cut between a master and the active coordinator, overwriting 2 MB of keys filled six disks. Once that master needed its min open segment raised, all its keys got `-TRYAGAIN`.
A coordinator that had lost its links to three jurors could not recover their master, and `status` offered `accept-loss`. Each lasted as long as the cut.

**The cause.** A node is rightly not declared dead while others reach it. But everything between it and the coordinator, apart from the map, had only the direct link, and was repeated there for ever.

**The options.** We built only the last.

| option | why not |
|---|---|
| Declare such a node dead | It cannot join again, so a small cluster loses its writes, and three such jurors still cannot be sealed. |
| Let the coordinator give way | It needs a standby with better links, and coordinators that each lack one link would take turns for ever. |
| A second route for each kind of message | There are over twenty kinds, and the next one would be forgotten. |
| **A second route for all messages** | |

**The fix.** When a node has left its pings unanswered for 0.4 s, the coordinator also sends all its messages through another node, and tries another each 0.4 s. Whoever gets a message that way answers that way too.
The direct link is always used as well, so a *detour* only repeats messages, which every rule already allows for. It ends when the node answers a test of the link, which never takes a detour. `status` names the node meanwhile.

Only the coordinator may begin one. If both ends followed each other, their last messages would keep it open for ever.

**The tests.** Those in [`cut_links.rs`](../../testing/sim/tests/simulation/cut_links.rs) cut links in either direction or both, with and without the replication thread, and demand progress while the cut lasts. The mutant `NoDetours` is the old code.

**The cost.** A new message, at feature level 8. A node that is merely 0.4 s late gets and sends the coordinator's messages twice, for about two seconds.

## Three more cuts

| how it showed | the fix | the test |
|---|---|---|
| An independent test dropped only the large packets on three such links. Small probes passed and ended each detour, so 2 of 5 crashes were not recovered within 30 s. | The test of a link carries 10 kB each way. While a recovery is 150 ms late, every link gets one, and a detour if it fails. | `a_detour_is_taken_round_links_that_lose_only_large_messages`, with the mutant `CoordinatorTestsNoLink` |
| A node that restarted during the cut could not join. | The pings to dead members also go through another node, which shows them the way. | `a_node_without_its_link_to_the_coordinator_joins_again` |
| Two coordinators without a link took over from each other every 16 s, and more often without pulses (K64). | A standby that has missed the active one for 100 ms also asks through two nodes. The answer still comes from that one's main thread. | `coordinators_whose_links_stay_cut_never_take_turns_with_pulses_or_without` |

On real processes, a crash behind such links was recovered in 0.9 and 1.1 s, against 5.7 s in one run before. A restarted node joined, and no coordinator took over in 22 s without their links.

We rejected padding every ping, which would be 25 MB a second among 1,000 idle nodes. The tests cost at most 3 MB a second each way, and only while a recovery is late or detours are open. They are two more messages at level 8.

## What is left

- **With no coordinator or store at all, no replica is freed** (`known_bug_no_replica_is_freed_while_all_coordinators_are_down`). The files of heads above the min open segment are the evidence for [the proof of the end](empty-head-hides-writes.md).
  They could be cut down to their headers. We have not tried that.
- A node with an empty disk or a new address cannot join during the cut (`known_bug_a_node_with_an_empty_disk_cannot_join_without_its_link_to_the_coordinator`). It knows no other node, and none knows it.
