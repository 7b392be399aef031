# A disk that failed one sync in a hundred counts as a copy

**State:** no copy whose sync has failed counts. The disk stays in use, since the fix below was undone.

**Found by** the tests of [an earlier fix](flaky-disk-counts.md), which left it open (K18, W26).

**How it showed.** Over an hour, such a disk was never declared failed.

**The cause.** Only probes were counted, and 64 good ones wiped the record. A failed sync of real data merely led to a probe, which nearly always passed.

**The fix that was tried.** Each failed sync of any job is a *lapse*. Eight are a failure, and the record is wiped only after an hour without one. The disk counts again after a run of good syncs that is eight times as long as its median run between lapses, and the next lapse puts it out again.
Failures with no success between them are one lapse, so a brief outage is not punished for long. So are those of one file that never syncs.

A fixed number of good probes would not do: a disk that fails one in a hundred passes 64 of them about half of the time, and would keep coming and going.

**The cost.** After it has mended, that disk stays out for 11 minutes, and one that failed more rarely for up to an hour. A restart of its node wipes the record. Each job with a sync costs one small allocation.

**Its tests** were `a_disk_that_fails_one_sync_in_a_hundred_counts_only_once_it_has_mended`, which was the expected failure, and `rare_failures_of_other_jobs_syncs_condemn_the_disk_unless_one_bad_file_has_them_all`.

## Why it was undone

An independent test of that fix, `blips_stop_writes`, gave all five disks errors for 30 ms, ten times, under 1,000 writes a second. All were declared failed, and writes were still refused 170 s later. One crash then left every slot unserved. Release 0.4.0 rode it out.
The usual run was measured in syncs under load, but a condemned disk could earn it back only by probes. And nothing limited how many disks were out at once.

Runs could be measured in time, but eight such errors ten minutes apart would then still stop all writes for an hour. A sound fix lets the coordinator take out only as many disks as writes can spare. That was not built.
So the code of 07090025 was removed in e4cc03a0, and `limit_a_disk_that_fails_one_sync_in_a_hundred_counts_as_a_copy` is back. `brief_errors_of_a_busy_disk_do_not_keep_it_out` guards the next attempt.

## What such a disk can harm

Each write and each copy is judged by its own sync. `no_write_rests_on_a_sync_that_has_failed` has all disks fail one sync in 20 or 100 under load, and checks at each confirmation that three of them really hold the write.
The one way that we found in which a failed sync still counted was [a restart](failed-sync-in-the-cache.md), and that is fixed.
