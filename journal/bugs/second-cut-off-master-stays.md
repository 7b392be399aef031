# A second master that reached too few backups kept its slots

**State:** partly fixed, at the second attempt. The script is `second_cut_off_master_stays`.

**Who found it.** An independent test of the core, at ef12d6f9.

**How it showed.** One of five nodes lost two links, and was rightly replaced. Then another crashed. A third of the slots took no writes for the remaining 25 s, although both other masters reached enough backups.

**The cause.** Such a master is declared dead only if most nodes reach enough backups, since otherwise the network is to blame. The node that had already lost its slots counted against that majority, so two of four were too few.

**What failed.** 9bd88643 no longer counted a node that had been declared dead for its links. Its unit test passed, and we did not rerun the script. An independent test did, and it still failed.
The second master was now declared dead, but its slots went to the other cut-off node and back, once a second: 21 deaths against one. By reading, both sound nodes were sources of those slots, and so could not inherit them.
At 48% full the sound nodes also ran out of memory, and reads failed, which they had not before. That is worse than the bug.

**The fix** has two parts.

- Without a majority, a master dies only if its probes show that it reaches too few nodes, at most four nodes are in trouble, and others take writes, are no sources of its slots, and have twice the room. One dies at a time, and none while slots wait for a replay.
- All nodes that are cut off at a verdict are heirs of last resort until they take writes. Before, only the dead one was, and only until it did not call itself cut off, which a master that has just joined never does.

The limit of four keeps an overloaded cluster, in which most masters call themselves cut off, from burying them.

**The tests.** `masters_that_reach_too_few_backups_lose_their_slots_although_half_of_the_nodes_do` plays the whole scene, and failed without the fix. `without_a_majority_one_isolated_master_dies_if_the_others_have_room` has the limits.
On five real nodes, all slots took writes again within 2 s when one more master was cut off, and within 4 s when two were, or the nodes were a third full. Each died once.

**The cost.** Such a master's keys, which could be read, now freeze for a recovery. All slots can end up on one node. Without the room, the master keeps its slots and refuses writes.

**What is left.** Probes are small. A master whose links drop only large packets is not isolated, and still needs the majority (`known_bug_a_master_whose_probes_pass_keeps_its_slots_without_a_majority`).

An independent test of the fix, `cut_fuzz`, found no regression on real processes. With four links among five nodes dropping large packets, 35 of 40 slots refused writes, as at 2ae0add6.
It also cut two links of one node among four, and the coordinator's links to their other ends. After three deaths, 22 of 40 slots still refused writes, against 40 at 2ae0add6, although one node reached all others.
We have not traced that. In the simulator it needs the cuts of the coordinator's links too. The test is `known_bug_cut_links_among_four_nodes_leave_slots_without_writes`.
