# A node that was stopped cleanly sometimes did not get its own slots back

**State:** fixed.

**How it showed.** `so_does_a_rolling_restart` failed for 2 of 120 seeds. The map was left with more ranges than before. Nothing was lost.

**Cause.** A node's claim on its slots was made when a committed map showed it leaving with them. If its leaving and the first moves went into one commit, no map did.

**Fix.** Claims follow the draft, and are made before a leaver's moves are proposed.

**Test.** `a_node_whose_leaving_is_committed_with_its_moves_keeps_its_claim_on_the_slots`. The 120 seeds pass.

**Cost.** One more walk through the assignments for each offer of a node that is leaving.

**Attacked,** by taking the fix out, which fails its test, and by reading. Claims now follow the draft, so a dead node's could be missed if its slots were given away first. They cannot be: the assigner learns of orphans from the same draft, just afterwards.
In the simulator, 36 rolling restarts with a store that took up to 10, 40 or 100 ms ended with the ranges that they began with. At 200 ms the eighth ended with more ranges, and with nothing lost.
Two of its nodes had stopped after 350 ms without handing over their slots, and were recovered as after a crash. The cause of the extra ranges was not traced further.
