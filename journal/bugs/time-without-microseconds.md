# `TIME` showed whole milliseconds, so a rate limiter admitted ten times its limit

**State:** fixed in 0.7.0.

**Found by** an independent test of 88878fe3 (`convoys/time_has_no_microseconds`).

**How it showed.** A script noted each call in a sorted set, under the microsecond that `TIME` gave it. Calls of one millisecond became one member.

**Cause.** Commands had the time in milliseconds. A finer clock would not have been enough, since a turn reads it once and runs hundreds of scripts.

**Fix.** Each turn begins at the steady time's microsecond, and a request that was shown it moves it on by one. So does each further command of a transaction or batch. Our first fix left that out, and the script still failed, because the proxy sends a pipeline's scripts as one request. A job takes one when it starts. A script that keeps its time through reruns keeps its microsecond too, or it would never find the keys that it names after it.

**Test.** `no_two_requests_are_shown_the_same_microsecond`. One script in `a_long_script_sees_no_time_before_the_write_of_a_key_that_it_comes_to_late` divided the microseconds by 1,000, and now rounds that down.

**An independent test of the fix** (`time_goes_back`) saw `TIME` go back by 44 ms after a transaction of 50,000 commands. Every command behind the first `TIME` added a microsecond, a job had reserved only one, and a lead of over 3 ms is dropped.
Now only a command that has read `TIME` adds one, and a job that ends moves the node's microsecond past its last. Plain `TIME` commands can be faster than a microsecond, so within one request they stop adding at 2 ms. The test is `time_does_not_go_back_after_a_large_transaction`.
