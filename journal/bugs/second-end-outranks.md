# After `accept-loss` of a recorded end, an unacknowledged write could replace a new owner's acknowledged one

**State:** partly fixed.

**How it showed.** It was found by reading, and has no script on real processes. In the simulator, a new owner acknowledged a `SET`, before or after `accept-loss`, and died before it had made new copies.
The next owner served a value that the first master had never acknowledged. No part of the new owner's log had been lost.

**The cause.** All replicas of the recorded end must be lost, and the coordinator must have changed, so that it looks for another end. That may be a later head, or an earlier one with its unsaved tail, and either can have higher numbers than the first end.
The first new owner had numbered its writes just above the first end. [It left out the segments with higher numbers](second-manifest.md), and with them the saved writes of an earlier head. Any later owner replayed them.

**The fix.** The store keeps the highest number that a log had with its first end, and every manifest carries it. All new owners number their writes above it, and skip higher entries, one by one. A look-up that needs a segment with such entries waits until that segment is replayed.

**The tests** are the two in `second_ends.rs`. Both fail without the fix.

**The cost.** A log's record in the store and a manifest each have a new field, which the last release ignores.

**What remains.** The bug remains for an end that a coordinator of that release has recorded or rewritten, and for new owners of that release. The number is then only in the digest that was lost, and the old owners' code cannot be changed.
`known_bug_a_second_end_undoes_a_write_if_the_last_release_recorded_the_first` shows it, with a mutant in the place of that coordinator.

**What else was tried.** 1,500 random stories of lost segments, changes of coordinator and dying owners did not find it. By reading, giving up whole segments in the coordinator would have been simpler, but would lose the saved writes in an earlier head.

**Attacked,** in the simulator, with both kinds of second end, and with a key that the new owner had set or deleted. Afterwards two owners died in a row, or the coordinator and the owner died, or all nodes restarted, or the owner was stopped.
Nothing was undone (`a_second_end_undoes_no_write_whatever_fails_next`). The first test fails if the number is not recorded (the mutant `EndWithoutHighestNumber`). Look-ups, damaged segments and the cleaner were checked only by reading.
