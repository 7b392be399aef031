# After `accept-loss`, a new item was popped again and again, or never shown

**State:** fixed.

**How it showed.** `loss/new_writes_after_loss`: 100 of 100 `RPOP`s returned a job that was pushed once, and `XREAD` missed a new entry.

**Cause.** A pop reads at the edge of the tree and removes by rank, and in a torn tree those are different items.

**Fix.** Such a collection is [removed before its slot answers for it](torn-collections.md), so new writes go to a new one.

**Test.** `a_collection_that_survives_a_loss_behaves_like_a_fresh_copy_of_it` in the tests of the client port.

**Cost.** That of [the check](torn-collections.md).

**Attacked.** Together with [the check](torn-collections.md), which is its fix.
