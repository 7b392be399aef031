# The last scan of the random schedules may be told to begin again

`no_random_schedule_makes_a_scan_of_each_master_miss_keys_in_silence` runs three scans under faults, and abandons each at its first error. It then demanded that a scan 70 s later pass at its first try.

To a master that the third scan has not reached, that looks like a scan which has paused for 70 s. So the test demanded [the silent miss](../bugs/paused-scan.md), and failed with the fix at seed 1.

It now allows one more try for each master, and checks the keys of the try that passes. It then waits 70 s, and makes the old demand. Its faults, seeds and checks for missed keys are as before. It is less strict about needless errors, which are the cost of the fix.

## An independent review

It judged the changes from their diffs, and ran nothing.

Acceptable. It is as strict about missed keys: the three scans are unchanged, and the try that passes is checked. The old demand contradicted the fix.
It is looser than needed about errors: the extra tries are allowed even if the third scan passed with no delay, where the old demand should stand. Its 70 s between scans also keeps it from meeting [the paused second scan](../bugs/second-pass-scan.md).

Since that review, the extra tries are allowed only if the third scan was abandoned or met a fault on its way. The paused second scan has an expected failure of its own.
