# Two writers across slots starved a long request

**State:** fixed.

**Found by** a review of the design, and shown by an independent test of requests across slots, `job_starved_by_trades`.

**How it showed.** A transaction that takes 0.4 s alone had no answer in 20 s, since its last command read a key that others kept writing across slots.

**The cause.** A job that met a lock or a promise lost its run. Age ordered jobs among jobs, and trades among trades, but not one against the other. Each new run also began the request's 2 s anew, so it was never refused either.

**The fix.** The job waits for the key, and no younger trade gets that first. It reserves the key only once the lock has gone, or the trade's own record would wait for the job.
If the trade needs one of the job's keys, the younger of the two gives way: an older trade breaks a job that is waiting, and a younger one runs out of patience. A job that has waited 2 s for one key gets `-TRYAGAIN`, as a short request does.

An older trade does not break a job that is running, as an older plain write does. A trade that is repeated for 30 s because of a dead master would then stop healthy jobs.

**Elsewhere.** A short request needs all its keys free in one turn, and an `MGET` of 32 traded keys waited up to 3.5 s. A request for several keys now becomes a job once trades have locked it out eight times.

**The cost.** A waiting job keeps its other keys, and one of the node's 64 places for jobs.

**The tests** are `a_job_waits_for_the_trade_that_has_its_key_and_is_not_run_again`, `a_job_waits_for_a_locked_key_no_longer_than_a_short_request`, `a_job_and_a_trade_that_need_each_others_keys_both_end` and `a_short_request_gets_keys_that_trades_never_leave_free_together`.
The script's transaction then took 0.62 s alone, and 0.71 s beside the writers.
