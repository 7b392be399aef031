# A correction of a door's clock made a write seem older

**State:** fixed. Seed 60 of 4ec08e29 found it, once the ledger [no longer excused](../changed-fault-tests/margin-for-the-clocks.md) an undone write for the clocks.

**How it showed.** A client gave up on a write at one proxy, and a write of the same key came to the other proxy in that instant. The newer was confirmed, and the older then ran after it.

**The cause.** A master does not trust a door's date. It counts a write from its arrival less its age, which is the stamp's `sent` less the client's last sign of life.
The second proxy had read no clock for a while, so it dated the newer write 9 ms early. The first attempt was refused, a reading came, and the repeat left 0.2 ms later with an age of 8 ms.
So the write counted from before the other client's close. The door took only leaps out of an age, and this correction was small enough for drift.

**The fix.** An age is at most the time that has passed on the door's own clock, less what its crystal may have gained. No correction adds to it.

**The cost.** Until its client is seen again, a write's `sent` lags by as much as its date did. It proves that much less of a master's hidden pause, and the write can count as that much later.

**The test** is `nor_does_a_small_correction`, of the door's clock. There is no scripted scene of the whole history yet.
`a_hidden_pause_adds_nothing_to_the_age_of_a_write` expected the small corrections to count, and now expects the exact ages.
