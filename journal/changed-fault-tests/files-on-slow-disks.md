# Files on slow disks, over ten looks

`saturated::small_files_are_deleted_as_fast_as_they_are_made` failed at af6511ba with seed 11: 389 files where 312 were needed, against a limit of a fifth more.

**No files piled up.** Two seconds later that seed had 5% more than it needed. We looked 30 times in each of the twelve seeds, at af6511ba and at 6659c3b1, which passes and lacks the changes to merges and copies.
The older build had 8.9% more files on average, and a fifth or more in 9 of 360 looks, with 30% at worst. The newer one had the same worst, and most seeds ran exactly alike.
A merge frees many segments at once, and their files go a moment later. With one look for each seed, the test would fail about one change in four that alters its timing.

| | before | now |
|---|---|---|
| looks | one, after 20 s of load | ten, from 20 s to 38 s |
| limit | 20% more files | 15% more, over all looks |

The bug that it guards against left [4,200 files for 470 segments](../saturated-disks.md).

**A second reader** found the old test wrong, and the new one at least as strict. With deletions slowed from 16 files for each job to 3, the new one failed 3 seeds of 12, and the old one none. With 2 they failed 12 and 11, and with 4 or more neither failed.
That reader also accepted [wills-that-fit](wills-that-fit.md) and [waiting-for-the-bounds](waiting-for-the-bounds.md), and noted that a955b5ef had loosened the simulator's new test of the dates' step from 5 to 15 ms. A unit test has since replaced that one.

## The scene of a corrected clock

086795c2 shortened a witness's delay from 10 ms to 1 in `clock_is_corrected_after_a_longer_pause`, so that the mutant `ConfirmIgnoresCorrection` shows. A second reader found that sound, but narrower. Both delays are now played.
That mutant and `WitnessClocksIgnored` use scenes with a pause of 35 ms, since [the leeway](../witnesses-under-load.md) covers 20. The scenes of 20 ms still run.
