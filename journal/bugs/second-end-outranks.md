# After `accept-loss` of a recorded end, an unacknowledged write could replace a new owner's acknowledged one

**State:** fixed. What this page leaves open needs a process from before release 0.1.0, which is [now refused](../old-releases.md).

**How it showed.** It was found by reading, and has no script on real processes. In the simulator, a new owner acknowledged a `SET`, before or after `accept-loss`, and died before it had made new copies.
The next owner served a value that the first master had never acknowledged. No part of the new owner's log had been lost.

**The cause.** All replicas of the recorded end must be lost, and the coordinator must have changed, so that it looks for another end. That may be a later head, or an earlier one with its unsaved tail, and either can have higher numbers than the first end.
The first new owner had numbered its writes just above the first end. [It left out the segments with higher numbers](second-manifest.md), and with them the saved writes of an earlier head. Any later owner replayed them.

**The fix.** The store keeps the highest number that a log had with its first end, and every manifest carries it. All new owners number their writes above it, and skip higher entries, one by one. A look-up that needs a segment with such entries waits until that segment is replayed.

**The tests** are the first two in `second_ends.rs`. Both fail without the fix.

**The cost.** A log's record in the store and a manifest each have a new field, which release `8b5a952` ignores.

**With release `8b5a952`.** Its coordinators do not record the number, and its owners do not heed it. So a coordinator now refuses to replace a recorded end if the number is missing, or below feature level 4. The keys stay unavailable.
The refusal names the ways out: to bring back a backup, to finish the upgrade if the number is there, or to give up the later writes knowingly with `--later-writes-too`. That option is a new field of the request.
The tests are `an_end_that_8b5a952_recorded_is_given_up_only_together_with_later_writes`, in which a mutant stands for that coordinator, and `below_feature_level_4_the_loss_of_a_recorded_end_waits_for_the_upgrade`. Both fail without the refusal.

The missing number cannot be worked out. It is the highest in the lost head and its digest, and the store has only the head's, which is 0 if the head was empty. A lower guess drops saved writes that the operator was not shown, and a higher one undoes later writes.
Nor can a loss be mended that a coordinator of release `8b5a952` has itself accepted, since its second end looks like a first.
`known_bug_accept_loss_under_a_coordinator_of_8b5a952_undoes_a_later_write` shows the write that is then undone. There the same mutant stands for that coordinator throughout, and so does not refuse.

**What else was tried.** 1,500 random stories of lost segments, changes of coordinator and dying owners did not find it. By reading, giving up whole segments in the coordinator would have been simpler, but would lose the saved writes in an earlier head.

**Attacked,** in the simulator, with both kinds of second end, and with a key that the new owner had set or deleted. Afterwards two owners died in a row, or the coordinator and the owner died, or all nodes restarted, or the owner was stopped.
Nothing was undone (`a_second_end_undoes_no_write_whatever_fails_next`). The first test fails if the number is not recorded (the mutant `EndWithoutHighestNumber`). Nor was anything undone when one replica of each segment had a flipped bit, keys were read during the replay, and the owners wrote 45 kB of overwrites before and after it.
A change of coordinator between the two ends [skipped the check of the keys](second-end-unchecked.md).

**The refusal was attacked** on seven real nodes, of which a master had died and all replicas of its recorded end were then deleted. A new cluster needed no flag. With an end that `8b5a952` had recorded, or below feature level 4 with three nodes of that release,
the command was refused, and worked with `--later-writes-too`. In the second case it also worked without the flag once the level was raised, for which the dead node had to be drained or started with this build. The key that the new owner had written stayed in every run.
The manual now says how to finish the upgrade, since `fleet roll` waits for the recovery. It also says that a coordinator of `8b5a952` takes the command without the flag, as one did.
The review's seven scripts that accept a loss pass unchanged, and both tests fail without the refusal.

**The command now refuses for an old coordinator.** Without `--later-writes-too`, it is sent only to a coordinator that has just said, over the same connection, that it supports level 4. It refuses any loss, since `status` does not show whether a missing segment is the end.
The tests are in `accept_loss.rs`, and follow the flag from the command line to the request. The cost is that an operator must first upgrade the coordinators, or give the flag.
On real processes, it refused a coordinator of `8b5a952` and went on with the flag, where the program of `be3a1d5` was not stopped.

**A new owner leaves a gap.** An older program can still send the command to that coordinator. So below level 4, every new owner of a dead log's slots skips 2^32 numbers, which is more than a master can leave unsaved.
Its writes then outrank a second end for every later owner, of any release. The test is `accept_loss_under_a_coordinator_of_8b5a952_undoes_no_write_of_a_new_node`. Each such recovery uses up that many of 2^56 numbers, and no gap is left above 2^55.

What is left needs the old coordinator and an older program or the flag. The first owner must also be of an older release, and then only old code decides. Or the dead master's unsaved writes must have been its first after it had taken over a log with higher numbers, which no gap is sure to pass.

**The gap was attacked,** and one attack succeeded. At first an owner left no gap if its manifest had the number. But a coordinator of this build can record the first end, and one of `8b5a952` then give it up, and a second end needs a change of coordinator anyway.
On eleven real nodes at level 3, with the unsaved writes in a later head, the new owner's `SET` was undone in that order of coordinators. It was also undone with nodes of `be3a1d5`, and stayed with new nodes under two old coordinators.
The gap is now left whoever recorded the end, and the `SET` stayed. The test has both orders, and its mutant now also keeps the number out of the manifest. So every recovery below level 4 uses up 2^32 numbers, of which there are enough for eight million in a row.
By reading, no release keeps a number or a difference of two in fewer than 56 bits. After 16,384 such recoveries in a row the numbers pass into the next era, which can only make the check after an accepted loss withhold more keys.

**The refusal was attacked again** with three real coordinators. The command refused an active one of `8b5a952` although it reached newer standbys first, and worked with one of `be3a1d5` behind old standbys.

**The gap after every recovery was attacked** in the simulator, with builds whose gap was larger, and held. With three quarters of an era, 1,000 quiet seeds, of which some have mixed builds, passed, and so did the scripts of `second_ends.rs` and `upgrades.rs`.
With 2^54, two recoveries in a row reach 2^55, above which no gap is left. Only the gap's own test then failed, as it must. By reading, a repeated manifest adds no second gap, and a failback adds none, since its source is alive.
