# After `accept-loss`, `restore` repaired no torn collection, and later snapshots could not be restored

**State:** fixed.

**How it showed.** `loss/restore_after_loss`: `restore` reported success and left each collection short of 563 to 1200 items. The restore of the next snapshot stopped at a hash with repeated fields.

**Cause.** The torn keys existed, so `restore` passed over them, and a snapshot copied whatever their trees held.

**Fix.** A torn collection is [removed](torn-collections.md), so `restore` brings it back. `CAPTURE` waits for the end of the replay, which now includes the check, so no snapshot has a torn collection.

**Test.** `a_torn_collection_is_removed_and_named_and_the_others_stay` in the simulator, which shows that the key is gone, and `a_torn_collection_is_not_served_while_the_replay_is_unfinished`.

**Cost.** That of [the check](torn-collections.md).

**Attacked.** Together with [the check](torn-collections.md), which is its fix.
