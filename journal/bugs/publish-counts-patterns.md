# `PUBLISH` counted patterns that do not match

**State:** fixed

**Found by** a reading of the journal (K29). It was a cost of [an earlier fix](costly-pattern.md).

**How it showed.** With 100 costly patterns and a long channel, `PUBLISH` counted most of them as receivers.

**Cause.** The count had a budget of a few milliseconds, and took the remaining patterns for matches.

**Fix.** It goes on in steps, and becomes a job like any long request. A pattern that alone takes too long is not counted, since its subscriber is closed.

**Cost.** The publisher waits for all the matching, which a subscriber can make last seconds if the channel's name has thousands of bytes. The proxy's count is still approximate, and clients that have just closed in their thousands [are still counted](mass-hang-up.md).

**Test.** `publish_counts_only_the_patterns_that_match_however_long_that_takes`.
