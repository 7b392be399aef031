# A collection expired in a slot that had been handed over

**State:** fixed.

**Found by** a random seed of the simulator, after a change to the clocks had shifted its dice.

**How it showed.** The new owner of a moving slot panicked with "writes were allowed whose numbers are below a source's".

**The cause.** Nothing expires in a slot that is being replayed, except a large collection that was made in that log. A slot that is moving away has the same state, and so had the same exception.
The old owner wrote a tombstone after it had told the new one its highest number. Without the assertion, that could have hidden a newer write.

**The fix.** A log that hands slots over forgets which of their collections it has made.

**The cost.** Those collections' tombstones stay until the move ends.

**The test** is `a_collection_that_was_made_during_a_takeover_does_not_expire_once_it_is_handed_over`.
