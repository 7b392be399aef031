# A test compared a count of reads that was still on its way

**Found by** continuous integration, which refused a build that had passed the same run on our machine.

**How it showed.** `confirmations::each_read_of_the_rust_client_is_confirmed` read a key 2,000 times, and the master's `INFO` then had 1,998 hits.

**Cause.** A port thread hands its counts to the serving thread every 10 ms, and the test asked at once. A node lends the connection to such a thread only if the reads come quickly enough, so the test did not fail each time.
It was our own doing. The test had repeated its reads until the count was high enough, and gave moving slots as the reason. We [took that out](pause-returns-early.md) for a stricter comparison, and did not see what else it had hidden.

**Fix.** The test reads once, and waits until the count is exactly right. The one other test that compared such a count at once, that of the histograms, waits too. The manual now says that the counts can lag.
Exact counts would need a hand-off between threads for each read or each `INFO`, so we left the node as it is.

**What did not work.** Running the test again on a few cores. A test's nodes get the threads of a machine with all the cores that the run may use, so under `taskset` they had no port threads. `LOCAL_CLUSTER_CORES=32` now gives them those anywhere.

**Test.** On eight cores that a dozen other tests shared, the old test failed 8 times of 21, with 1,944 to 1,994 hits. The new one passed 20 of 20 beside it.

**Cost.** None to users.
