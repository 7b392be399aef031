# After `accept-loss`, two keys shared one tree, and a `DEL` of one destroyed new writes to the other

**State:** fixed.

**How it showed.** `loss/lost_rename`: 500 fields that were acknowledged after the loss also showed in a revived temporary key, and were gone after it was deleted.

**Cause.** The segment with the `RENAME` was lost. Both keys then had the same collection id, and the anchor, which the sweeper believes, named the old one.

**Fix.** [The check](torn-collections.md) gives the pages to the key that was written last, writes an anchor that names it, and removes and names the other key.

**Test.** `of_two_keys_that_share_their_pages_after_a_lost_rename_the_newer_keeps_them` and `the_sweeper_spares_a_collection_whose_rename_was_lost_and_whose_old_key_is_reused` in the tests of the client port.

**Cost.** That of [the check](torn-collections.md).

**Attacked.** On real processes, 39 losses were accepted in random segments of a log with many renamings of large collections. Each time, the keys were copied to Valkey, and both gave the same replies to 1,500 further commands. Three keys with one id, and the sweeper between two steps of the check, were only read.
