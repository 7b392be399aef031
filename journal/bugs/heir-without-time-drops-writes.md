# An heir without the time left out a write that had no rival

**State:** fixed for stamps from other doors. Seed 1358 of 94453d7a found it.

**The cause.** After a power cut, an heir served its slots before it had the steady time. It could not yet measure [its margin](../margin-for-the-clocks.md), which then has no limit.
So a write from 140 ms earlier counted as a rival, and an abandoned write got `-LATE`.

**The fix.** Until it has measured the margin, an heir answers `-TRYAGAIN` in place of `-LATE`. The door repeats the write, which is judged once the time is known.

**The cost.** In that stretch, a proxy's or Rust client's write that seems late waits, even if its client is still there. We did not measure for how long.

**What is left.** A direct client's unread write can still be left out in that stretch (argued). Only the seeds test this, and there is no scripted scene yet.
