# A shared snapshot made `follow` skip writes

**State:** fixed in 0.7.0.

**Found by** an independent test of 88878fe3, `moving/older_snapshot_skips_writes`.

**How it showed.** A slot migrated to a master that was saving a snapshot for a new replica. The copy had 0 of the slot's 500 keys, and 871 of 2,000 later `INCR`s, with no error.

**The cause.** A master attaches a second replica to a save that is under way, so the snapshot was older than the stream that had been spooled. The stream's offset was taken from the lowest slot, and so was counted from too early.

**The fix.** The stream's start is now given, and no slot may be before it. An older snapshot is dropped, and another is asked for. To go on from the older one's own stream would save that, but needs a second way to begin.

**The cost.** One more snapshot in that case.

**Tested by** `a_snapshot_that_is_older_than_the_stream_is_not_used`.
