# A late digest of another head was stored with the copies of a log's end

**State:** fixed.

**How it showed.** The unit test of `control/patches/late_digest.patch`. It has no script. A later coordinator that read such a copy would have replayed the log without a segment.

**The cause.** When the coordinator turned to an older head and back, its question about the older head stayed open, and the late answer replaced the digest of the recorded end.

**The fix.** Using a digest closes any open question. The coordinator also asserts that the digest which it stores with an end is that end's.

**The test.** `a_late_digest_of_another_head_is_never_stored_with_the_end`.

**The cost.** None. Nothing else was tried.

**Attacked.** The test fails without the fix, on the new assertion. Reading the callers found no other way to store a wrong digest.
