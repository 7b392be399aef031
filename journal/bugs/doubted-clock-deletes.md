# An MGET across slots deleted living keys by a clock that was in doubt

**State:** fixed.

**Found by** an independent test of requests across slots, `doubted_clock_deletes`.

**How it showed.** Six nodes restarted, one with a clock that was an hour fast, while clients only read. Between 60 and 130 of 2,000 keys were gone for good, with 27 minutes left.

**The cause.** A trade runs its commands on a second view, so the check that follows every run did not see that they had used the time. That was asked only when the trade concluded. By then the node had learnt the right time, and committed tombstones that the wrong one had made.

**The fix** has two parts. The second view's use of the time counts for the request, which is then refused before it prepares anything. And a trade that has used the time runs again if a doubt has ended since its run began.
That covers a home that wakes from a hidden pause, and learns of it only from the answers to the trade's own promises.

To note only whether the time was known at the run, as a job does, would miss that second case. A job needs no more, since it is confirmed before it starts.

**The cost.** A trade that spans a doubt runs twice.

**The tests** are `a_trade_expires_nothing_by_a_time_that_is_in_doubt` and `a_trade_runs_again_if_its_time_has_been_doubted_since`, one for each part.
