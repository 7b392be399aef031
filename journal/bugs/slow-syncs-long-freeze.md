# When every disk is slow, a crash freezes requests for over 2 s

**State:** partly fixed.

**How it showed.** `redis_py_rides_out_failures` once took 2.54 s on a busy machine ([the run](../stock-clients.md#what-failed)). With a preloaded library that delays every `fsync` and `fdatasync` of every process, its longest wait was 1.07 s at 50 ms,
1.98 s at 150 ms and 5.65 s at 400 ms. In the simulator, whose disks do one job at a time, 50 ms could break the limit. At 400 ms masters kept changing their backups, sound disks were [taken for failed](dead-disk-counts.md), and a write was unanswered after 30 s.

**Cause.** We logged every sync of six real nodes and their SQLite store. A write to a killed master's key waits for five or six, one after the other. Three or four are the store's: the death, what was proposed meanwhile, the new owners and the log's end.
Two are its backups': the write, and the store's counter. Up to eight more were our own doing.

- Masters left heads on which a backup was one or two syncs late. Each new head needs a sync, a min open segment in the store, and that counter on three disks again. Later it costs its backups spare files, checkpoints and a deletion.
- Backups made new spare files and began checkpoints at the moment of the crash, ahead of the heads that writes were waiting for.
- A probe that queued behind all this for 5 s failed its disk, and every master on that disk changed its head again.

**Fix.**

- A master waits for a late backup for at least 16 times as long as the quickest took, not counting the first 10 ms, and up to 6.4 s. It waits over 1 s for that reason only if three trips in a row were slow. If none has answered and a counter is due, it waits twice as long as before.
- A disk whose syncs take over 25 ms puts off new spare files, and after a seal its next checkpoint, by 16 times the excess, and up to 2.4 s.
- A probe counts as hung only while no other sync ends. A disk whose jobs have lately been slow gets longer for it, and is probed less often while it is busy. One quick job ends that.

With 400 ms added to each sync of real processes, the slowest of ten writes took 3.7 to 5.3 s before, and 2.8 to 4.1 s afterwards, in nine runs each on a busy machine. The medians were 4.5 and 3.3 s. Of three further runs afterwards, one took 4.9 s.
In the simulator, 132 seeds keep the limit at 70 ms, and recover at 300 ms with no disk taken for failed.

**Tests.** `a_crash_freezes_writes_for_under_2_s_when_every_sync_takes_70_ms`, `a_crash_is_recovered_and_no_disk_fails_when_every_sync_takes_300_ms`, `a_backup_is_given_many_trips_if_even_the_quickest_is_slow` and `a_disk_that_has_become_slow_gets_longer_for_its_probes`.

**Cost.** Where even the quickest of a head's disks takes over 10 ms, a disk that hangs is left later: after 0.3 s at 30 ms, and after 2.2 s at 150 ms. A backup that dies or falls silent is left as soon as before. A slow disk that then hangs is taken for failed later, and at most after 30 s.

**What is left.** No write can be saved faster than the disks sync, so some delay will always break the limit. One or two of the store's writes could probably be saved by holding back the second until the end is proven, and one of the backups' by putting the counter into the journal.
We have tried neither. A write that meets the change of head at the end of the replay waits for up to six more. In the simulator a checkpoint is one job of up to 16 syncs, for which a head must wait. The tests of the examples are unchanged, and can still fail if another program makes every sync take over about 150 ms.
`known_bug_a_crash_freezes_writes_for_over_2_s_when_every_disk_is_slow` shows this at 400 ms.

**Attacked.** Two faults came from taking one passing delay for a slow disk. Each has a test that fails without its fix.

- After one write of 400 ms, a master waited 6.2 s for a backup whose disk hung (`a_passing_delay_does_not_make_writes_wait_long_for_a_hung_disk`). Ignoring single trips altogether broke the limit at 70 ms in 6 of 132 seeds, so they count for up to 1 s. That [was still too long](straggler-holds-writes.md) beside one straggler.
- After one stall of 4 s, an idle disk was not probed for 10 s, and so missed the promised 4 s and 9 s when it then failed (`a_stall_that_has_passed_does_not_put_off_the_verdict_on_an_idle_disk`).

The 132 seeds still pass at 70 and at 300 ms. The pauses of checkpoints, spare files and scrubs were only read.

**Attacked again,** by taking out each part of the fixes. No unit test, and neither test at 70 or 300 ms, failed for the pause of checkpoints, the pause of spare files, the longer wait for a counter, or the probe behind other syncs. No unit test failed if scrubs ignored their read size. Each now has a unit test that does.
No test checks the two calls that give the pauses their lengths. An idle disk that hung counted as failed after 7 s if its syncs had been quick, 10 s if they had taken 1.7 s, and 15 s if 4.2 s. With errors it always took under 3 s.
The 35 s that this can grow to weaken no promise of 3f21284, where a failed disk counted for ever. A hung disk confirms no write meanwhile.
