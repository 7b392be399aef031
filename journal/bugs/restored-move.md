# A restore could lose a list, or add old elements to it, if the snapshot had caught a move between slots

**State:** fixed.

**How it showed.** On real nodes, a proxy was killed while it moved elements of a list of 150,000, and a snapshot was taken. A restore into the flushed cluster was interrupted, and run again 8 s later. The list then had 14 elements, and 149,838 were missing.
A restore into the live cluster kept the list as it should, but seven elements appeared in it a second time.

**Cause.** `restore` loaded [the notes and transit lists of moves](stranded-job.md) like any other keys, and a proxy then settled those moves. By putting an element back it created the list, which `restore` took for one that is to be kept.

**Fix.** `restore` [reads those keys while it checks the files](../../crates/scatterback/src/snapshots/unfinished.rs), and never loads them. Each element is loaded as a part of its source, unless the files say that it has arrived. So `--match` and `--replace` apply to it as to the rest of that list.

**Test.** `an_element_that_was_between_two_lists_is_restored_with_its_source`, in [restoring.rs](../../crates/scatterback/tests/real/restoring.rs). With the fix, both runs on real nodes ended with exactly 150,000 elements.

**Cost.** `restore` keeps the elements in transit in memory, and `--dry-run` does not count a list that moves had emptied. As before, a snapshot shows the two lists of a move at different instants, so it may have an element in both or in neither.

**What would not do.** Leaving those keys out would lose an element that a dead proxy had left in transit before the snapshot began.

**Attacked.** Two faults showed in a cluster with a lower limit on values than the snapshot's. An element in transit that was too large was dropped without a word. And a list that was skipped as too large came back with only its element in transit.
Such an element is now reported by the check, and its list is skipped as a whole (`a_list_with_an_element_in_transit_is_restored_whole_or_reported`). Expired sources, `--match`, `--replace` and the transit lists of older proxies were only read.

That test fails when its fix is taken out. By reading, an element in transit that is too large is also reported when `--match` leaves out its list, which loses nothing.

**Attacked again,** on real processes, with five moves caught in a snapshot. Sources that were plain, emptied or expired, and an element that had arrived, were restored rightly with and without `--match` and `--replace`, also over live lists and when run twice.

**A move during a snapshot.** A `RENAME` or an `LMOVE` between the first and the last slot, made while a slow snapshot ran, left the value in both slots or in neither, depending on its direction.
That is what the documents of 3f21284 promise: such a move is a write to one slot and a deletion from another, each slot is shown at its own instant, and only keys with one hash tag are sure to agree.
Each slot did hold every write from before the snapshot, and what had been done to it since. One instant for all slots would be a new feature.
