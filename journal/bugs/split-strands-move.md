# A clean split during a move strands its slots

**State:** open.

**How it showed.** In the simulator, ten nodes are split five and five just as a move begins, with the old and the new owner on different sides. All reach the coordinators. A moving key is not served in 30 s, and is served once the network is mended.

**Cause.** The old owner has stopped serving. The new one may have accepted writes, so any further owner needs both their logs, and no node reaches both.

**Why it is open.** The coordinator would have to relay one log, or obtain a proof that the new owner has written nothing and never will. Both change the protocol of moves. We tried neither.

**Test.** `known_bug_a_clean_split_during_a_move_strands_its_slots`.
