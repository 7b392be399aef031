# A long script brought back a key that a client had found expired

**State:** fixed.

**Found by** an independent test of the storage, `job_revives_expired_key`.

**How it showed.** A long script renewed a lock and a field just before their deadline. One of four nodes was away for some seconds, and another client read nil for both. After the script, it read the old values.

**The cause.** While writes are refused, a key expires by [the watermark](../expiry-watermark.md), and leaves no tombstone. So nothing broke the job, which committed as of its start.

**The fix.** A job's result is void if it has taken for alive something whose deadline the watermark has passed since. The job runs again, and finds it gone.
While writes are still refused the result stands, since it cannot be written, and a long read would otherwise chase the watermark.

The obvious fix was to have the read wait for the job's reservation, as a tombstone would. But the job may come to the key only after the read, and the test has that order too. It would also stop reads that are promised to go on.

**The cost.** Such a job runs twice.

**The tests** are `a_job_revives_nothing_that_has_expired_while_writes_were_refused`, and the scene of the mutant `JobIgnoresWatermark`.
