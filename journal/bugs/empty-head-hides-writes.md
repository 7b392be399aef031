# The proof of a log's end passed over an empty head, and acknowledged writes vanished

**State:** fixed. The script is `failover/empty_head_hides_writes`. This also covers W33.

**Who found it.** An independent test of failure handling, at 6d0e8037.

**How it showed.** An idle master that could not reach the coordinator replaced one backup twice, and then saved 20 writes. It failed together with its three backups, and one of those returned empty.
All 20 values went back with no error, although no disk had gone back and the operator's word was true.

## The cause

When restarted jurors prove head N together, all but two must have disks that would show that the log went on. A spare shows that only by holding a later head. If that head, N+1, was open and empty, it showed nothing, and the spare still counted.
Of N+1's own jury we asked only that it had answered, and an empty disk is an answer. So [the earlier fix](../jury.md#what-a-second-reader-found) covered one swap and not two.

## The fix

One rule, applied to each head in turn: all but two jurors must show that they have helped no head past this one. A spare that holds later heads shows that only if the same is true of the first of them.

Why that is enough: let J be the first later head with a saved write. Three jurors gave N up before J counted, so one of them is among those that we count. It is no backup, which would show its close. So it is a spare, whose first later head is no later than J.
That head is empty, so it is before J, and was given up too. The same argument then holds for its jury, and the heads run out.

A backup of the later head that has no file of it counts if its disk is older than that head. Otherwise a master that died while it opened a head would often leave no provable end.

The same mistake stood in three more places:

- **The fence.** If the empty head had counted, the master's lease came from its jurors, and new owners waited only for those of N. They now wait for both.
- **A damaged file was freed** without a raised min open segment, since it no longer looked like a head. Its spare then passed for one that had never had it.
- **A repair replaced a damaged head by a copy,** with the same effect. The copy's header and the inventory now say that it is a replacement.

The finder's lead about two owners is real. It needs the master and its three backups to be cut off, and two of its former backups to have lost their disks. With the old rule, the simulator then serves an old value beside the living master.

## What we rejected

By reasoning, without building them:

- *Demand the count of every later head that anyone holds.* That is simpler to say. But an abandoned head on three strangers would then block an end that all three of its own backups stand by.
- *Distrust every copy with a later id on a spare.* That needs no new field. But the cleaner's unpublished segments look the same, so a power cut with one lost disk would often need `accept-loss`.
- *Treat a disk as emptied once any file was damaged.* That harms all logs for one bad sector.

## The model

[`jury.rs`](../../testing/model/src/jury.rs) has a new property: no end is proven that lacks the saved write, with any number of empty disks. It need not try every set of disks. The worst is exactly those that would show the write or a close, with every spare's seat intact.
That includes the mixed count of 6d0e8037, which had no model, and it holds. The old rule fails with three heads on six nodes. So does counting an empty disk, or a spare that was told of a later head.
The model has no damaged files and no fence for this proof.

## The tests

`an_empty_head_on_a_spare_hides_no_later_one` and `an_empty_head_on_a_spare_gives_a_living_master_no_rival` give a wrong answer with the mutant `EmptyHeadIsPassedOver`, which is the old rule.
`a_spare_whose_head_was_damaged_hides_no_write` does with `DamagedHeadIsFreed` and with `RepairForgetsHead`. Our first form of that scene passed with both, because the journal had mended the file.
`new_owners_wait_for_the_lease_of_a_later_head_that_is_empty` checks the fence. `a_spare_with_a_torn_head_counts_by_its_seat` pins the case behind 6d0e8037, whose seed no longer gives the same run.

## The cost

Where the disks cannot tell whether the log went on, its keys now wait for another backup or for `accept-loss`. A damaged file stays until the min open segment passes it. Headers and inventories have one more field, which earlier releases skip.
