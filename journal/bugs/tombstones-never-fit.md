# After one crash, a slot with many deleted keys fitted on no other node

**State:** fixed.

**How it showed.** In `master/tombstones_never_fit`, the slot was handed on five times and stayed unrecovered, although `status` had said that five nodes could die.

**Cause.** The disk may hold garbage of a fifth of the live data, and all of it can be one slot's tombstones, which the slot's size does not show. A replay must keep
every tombstone, and may borrow only an eighth of the memory for them, or 512 MiB at most. At 64 GB, that is 512 MiB against 12 GB.

**Fix.** Each buffer counts the tombstones that have left its memory but not its replicas, for each of 64 groups of slots. When one group has more than half of the loan,
the cleaner merges the buffers that hold most of them, and slows the writes if it falls behind. Hand-overs can part any two slots, so it is one slot that has to fit.
A bound on the whole log would have been 0.4% at 64 GB, and would have cost much cleaning. Deletes that are spread evenly reach this one only at 16 GiB.

**Tests.** `a_slot_that_fills_its_master_fits_another_whatever_was_deleted_from_it` replays a full slot's disk into another log.
`a_large_master_bounds_a_slots_dead_tombstones_by_half_the_loan` checks only the arithmetic for 64 GB. Nothing of that size was run.

**Cost.** More merging at a master whose deletes are mostly in one slot, which was not measured, and 512 bytes for each buffer that has held a tombstone. No format changed.

**What is left.** The tombstones of many slots could still [take the room that is kept for failures](tombstones-take-the-room.md), which was fixed later.
Logs that release `8b5a952` wrote are within the bound only once the cleaner has caught up. [The second crash](all-survivors-are-sources.md) that was seen with this bug has its own file.

**Attacked.** A bare log of 8 or 64 MiB, 70% full, took sets and deletes in one slot, and for comparison in 64. One slot cost up to a third more merges, no write was held for more turns
than the worst with 64 (19), and the cleaner came to rest. By reading, the change only chooses other victims, and leaves alone the rule for dropping a tombstone. Nothing was found. No large master was run.
