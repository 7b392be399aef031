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
The direct link is always used as well, so a *detour* only repeats messages, which every rule already allows for. It ends when the node answers a probe, which never takes a detour. `status` names the node meanwhile.

Only the coordinator may begin one. If both ends followed each other, their last messages would keep it open for ever.

**The tests.** Those in [`cut_links.rs`](../../testing/sim/tests/simulation/cut_links.rs) cut links in either direction or both, with and without the replication thread, and demand progress while the cut lasts. The mutant `NoDetours` is the old code.

**The cost.** A new message, at feature level 8. A node that is merely 0.4 s late gets and sends the coordinator's messages twice, for about two seconds.

## What is left

- **With no coordinator or store at all, no replica is freed** (`known_bug_no_replica_is_freed_while_all_coordinators_are_down`). The files of heads above the min open segment are the evidence for [the proof of the end](empty-head-hides-writes.md).
  They could be cut down to their headers. We have not tried that.
- A node that restarts during the cut cannot join until the link is mended or another coordinator is active. Its keys are recovered elsewhere.
- An independent test of the fix dropped only the large packets on three such links. Small probes passed and ended each detour, so 2 of 5 crashes were not recovered within 30 s (`known_bug_no_detour_is_taken_round_links_that_lose_only_large_messages`). Padding the pings and probes is untried.
