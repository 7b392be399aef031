# A second master that reached too few backups kept its slots

**State:** fixed. The script is `second_cut_off_master_stays`.

**Who found it.** An independent test of the core, at ef12d6f9.

**How it showed.** One of five nodes lost two links, and was rightly replaced. Then another crashed. A third of the slots took no writes for the remaining 25 s, although both other masters reached enough backups.

**The cause.** Such a master is declared dead only if most nodes reach enough backups, since otherwise the network is to blame. The node that had already lost its slots counted against that majority, so two of four were too few.

**The fix.** A node that was declared dead for its links, and still lacks them, no longer counts. We rejected leaving the suspect out instead: three of six cut-off masters would then all be declared dead at once.

**The cost.** Slots can gather on fewer nodes while several links stay cut.

**The test.** `a_node_that_has_lost_its_slots_for_its_links_shields_no_other` failed without the fix.
