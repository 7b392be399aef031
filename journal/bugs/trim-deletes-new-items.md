# After `accept-loss`, a trim deleted new items outside its range

**State:** fixed.

**How it showed.** `loss/trim_deletes_new_items`: `XTRIM MINID 10000` deleted 9 entries with higher ids, all acknowledged after the loss.

**Cause.** A range is removed by count, and the counts of a torn tree were not its contents.

**Fix.** Such a collection is [removed before its slot answers for it](torn-collections.md), so new writes go to a new one.

**Test.** `a_collection_that_survives_a_loss_behaves_like_a_fresh_copy_of_it` in the tests of the client port.

**Cost.** That of [the check](torn-collections.md).

**Attacked.** Together with [the check](torn-collections.md), which is its fix.
