# When every disk is slow, a crash freezes requests for over 2 s

**State:** open.

**How it showed.** `redis_py_rides_out_failures` once took 2.54 s on a busy machine ([the run](../stock-clients.md#what-failed)). We ran that test again with a preloaded library that delays every `fsync` and `fdatasync` of every process, once for each delay, at a load of about 110 on 32 cores.

| added to each sync | longest wait, master killed | master frozen |
|---|---|---|
| nothing | 0.34 s | 0.63 s |
| 50 ms | 0.60 s | 1.07 s |
| 150 ms | 1.52 s | 1.98 s |
| 400 ms | 5.65 s | 5.23 s |

The runs with 50 and 150 ms were stopped after these figures, in the test's second half.

The simulator's disks do one thing at a time, and fare worse. When each sync, creation and deletion took 20 ms, a write to the dead master's key was saved within 2 s in all twelve seeds.
The first seed that missed the limit took 2.1 s at 50 and at 100 ms, 3.0 s at 150 ms, and 7.4 s at 200 ms. At 400 ms the write was still unanswered after 30 s, and was saved once the disks were quick again.
In that run the masters kept changing their backups, which added to the disks' queues, and sound disks were [taken for failed](dead-disk-counts.md) for a while. With the verdicts on hung disks switched off, six seeds took from 21 s to over 30 s, and with them all six took over 30 s. So they make it worse, but are not the cause.

**Cause.** Busy processors alone did not break the test, and slow syncs did. Its longest request takes as long as 10 to 14 of them. The coordinator's store, the new owners' heads and the write itself each need syncs, one after the other. In the test all processes share one disk, so another program that keeps that disk busy slows all of them at once.

**Why it is open.** No write can be saved faster than the disks sync, so fewer syncs would only move the threshold. We did not try that. Putting the test's cluster on a file system in memory would hide the disk, but the test would then pass however many syncs a recovery took. So the test is unchanged. It has the machine to itself within `scripts/test`, and can still fail if another program makes syncs take over about 150 ms.

**Test.** `known_bug_a_crash_freezes_writes_for_over_2_s_when_every_disk_is_slow`.
