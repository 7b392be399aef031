# Slots were refused again after `torn` had ended all refusals

**State:** open, without an expected failure.

**Found by** an independent test of [the fix for keys in doubt](keys-in-doubt.md), in 5 of 6 runs. `DBSIZE` got `-TORN` until `torn` was run a second time. No answer was wrong.

**The cause,** by reading: a promise that a scar covers outlives that scar's ending (`keyspace/src/scars.rs`), and its home is asked only then. The fix to try is to end such promises with the scar.
