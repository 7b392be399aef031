# After a change of coordinator, `accept-loss` of a head lost other segments too

**State:** fixed.

**How it showed.** It was found by reading, and has no script. In the simulator, keys of sound segments were nil after the operator had given up only the head.

**The cause.** A coordinator that lacks the digest of a lost end looks for another end. That one's digest may list the segments which the cleaner had replaced. A new owner that had the first manifest ignored those, and took the cleaner's segments as given up.

**The fix.** The new owner starts again from a manifest that has segments which it does not know, and keeps what it has replayed. It ignores [entries with higher numbers](second-end-outranks.md) than the first manifest had, since they could replace its own writes.

**The test.** `a_new_owner_reads_the_segments_of_a_second_end` fails without the fix.

**The cost.** In this one case the directories are loaded again. If the replaced segments have been freed, the keys stay unavailable until the operator has been shown those and has accepted their loss too. The cleaner's segments cannot stand in for them, because only the lost digest names those.

**What else was tried.** Nothing.

**Attacked,** with scripts in the simulator. Only the owner that had the first manifest left out the higher entries, and it left out their whole segments. [Both are fixed](second-end-outranks.md).

**Attacked by running.** In the simulator, with keys overwritten and deleted at the new owner before the second manifest, and with that owner killed before or during its replay. In 12 seeds of each, every key had its last value.
