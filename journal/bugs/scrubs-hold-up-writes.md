# On a slow disk without a limit, scrubbing held writes up

**State:** fixed.

**How it showed.** `an_overloaded_cluster_reads_on_and_settles` failed for 4 of 120 seeds. Five seconds after the overload, a write still took over 600 ms.

**Cause.** The scrubber's share of the disk, and the size of its reads, came only from `disk-rate`. Without that, it read a whole file at once from a disk that took 325 ms over it, and soon afterwards the next. A write that met two such reads was late.

**Fix.** After a routine scrub, the scrubber rests for 50 times as long as that took, up to 4.8 s. Each of its reads is as large as the disk has just read in 50 ms, and at least 16 KiB.

**Tests.** `a_disk_without_a_limit_rests_for_as_long_as_its_last_scrub_calls_for` and `a_scrub_reads_less_at_a_time_from_a_disk_that_is_slow_to_read`.

**Cost.** A slow or busy disk can take longer than `scrub-interval` to be checked, as one with a low limit already could. The haste after damage has been found is as before.

**Attacked.** Each test fails without its half of the fix. Of seeds 200 to 259, `an_overloaded_cluster_reads_on_and_settles` failed none, and three without the fix. `the_scrubber_repairs_one_rotten_disk_after_another` passed them too.
One cost was found. If every read takes over 50 ms whatever its size, the reads shrink to 16 KiB, and a scrub needs many more of them. With reads and syncs of 60 and 90 ms in a changed simulator, a write took 67 and 120 ms on average, against 62 and 105 ms without the fix.
At 5 and 30 ms there was no difference. Each figure is from two seeds. This was left as it is. Real disks were not tried.
