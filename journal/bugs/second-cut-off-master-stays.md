# A second master that reached too few backups kept its slots

**State:** open. A fix was undone. The script is `second_cut_off_master_stays`.

**Who found it.** An independent test of the core, at ef12d6f9.

**How it showed.** One of five nodes lost two links, and was rightly replaced. Then another crashed. A third of the slots took no writes for the remaining 25 s, although both other masters reached enough backups.

**The cause.** Such a master is declared dead only if most nodes reach enough backups, since otherwise the network is to blame. The node that had already lost its slots counted against that majority, so two of four were too few.

**What failed.** 9bd88643 no longer counted a node that had been declared dead for its links. Its unit test passed, and we did not rerun the script. An independent test did, and it still failed.
The second master was now declared dead, but its slots went to the other cut-off node and back, once a second: 21 deaths against one. By reading, both sound nodes were sources of those slots, and so could not inherit them.
At 48% full the sound nodes also ran out of memory, and reads failed, which they had not before. That is worse than the bug.

**What is left to try** is to declare such a master dead only if connected nodes can inherit its slots, and have the room.

**The test.** `known_bug_a_node_that_has_lost_its_slots_for_its_links_shields_another` shows the missing verdict. As we learnt, a fix must also pass a scene with heirs.
