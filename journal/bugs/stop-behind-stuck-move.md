# A large node did not stop while its move was stuck

**State:** partly fixed. This is K39.

**Who found it.** It was the recorded cost of [an earlier fix](slow-handover.md).

**Cause.** The node saw no progress before a slot had wholly moved, so it waited 32 s for each 32 MiB of its data.

**Fix.** It counts how often a new owner goes on to another chunk. Repeats do not count. After 32 s without that, it exits, and is recovered as after a crash. That covers all of a move whose slots are lent, as they usually are.

**Cost.** A move that would have resumed after more than 32 s is given up.

**What is left.** A node that cannot lend must wait for its heirs' copies, of which it sees nothing. It keeps the long wait for those, and for a takeover of its own. Heirs would have to report that progress, which we did not try.

**Tests.** `a_large_node_gives_up_a_move_that_stands_still` and `known_bug_a_large_node_waits_long_for_copies_that_are_stuck`.
