# With `--durability memory`, the syncs of heads starved the cleaner, and writes waited for seconds

**State:** fixed.

**How it showed.** In the workload *churn*, writes at healthy masters waited up to 3.9 s, some seconds after a crash ([the runs](../workloads-after-the-fixes.md#churn)). The [fix for old keys](memory-mode-loses-old-keys.md) had brought this in.

**The cause.** Checkpoints and copies share a backup's background lane, and checkpoints went first. Since that fix, each open and each close demands one at once. On a busy backup the next was due before the last had ended, so no copy was written.
The cleaner's merges then stayed pending, the log on disk reached its bound, and its master held all writes. A crash adds the copies of the recovery to the same lane.
In the simulator, the writes were held by that bound, and never for memory. No master sat out the 9.6 s for a close.

**The fix.** Under that setting the two take turns: after a job of housekeeping, one chunk of a copy goes first if it is ready. What must be synced before anything is freed has not changed.

**The test.** `the_syncs_of_heads_do_not_starve_the_cleaners_copies` overwrites keys from 100 clients, and allows no write 1 s. Without the fix the longest wait was over that with 6 of its 12 seeds, and up to 1.7 s. With it, the longest was 0.4 s.
With 200 clients and slower disks, the longest fell from 2.3 s to 1.2 s.

**The cost.** Under that setting, a checkpoint can wait for one more chunk of a copy, and a change of head with it. In the simulator, runs that had not starved made up to 8% fewer writes.

**The workload again.** One run with the fix, with the same seed but on a real disk, passed at the full load. Other keys waited at most 283 ms, and all keys were back after 101 ms. Still 683,739 writes took over 20 ms before the crash, so that cost remains.

**What we did not show.** The cause was found in the simulator. Two more runs of *churn* without the fix, on a real disk and a busy machine, reached only two thirds of the load, and had no wait of seconds.
Their masters had merges pending for seconds, but no log reached its bound, and no write waited for memory. So it is likely, and not proven, that the 3.9 s had this cause.
A third run reached only 28% of the load, and reads too waited for seconds, even before the crash. No log reached its bound there either. A run with 10 nodes and half the load had waits of 5 s after its crash, but with `-OOM`: its survivors were full.

**Attacked.** We found nothing. Without the fix, its test fails at the first seed. On real processes, `disk/memory_mode_loses_old_keys` lost none of 12,500 old keys, with and without `ONLY_CLEANER`. No other script in that folder uses this setting.
`a_power_cut_among_copies_and_syncs_loses_only_recent_writes` cuts all power under the test's load, in half of its worlds after a crash. The oldest write that it lost was saved 8 ms before the cut, and the manual allows 2.4 s. It fails if checkpoints sync no file, but not with the mutant `FreeBeforeSynced`.
The rest we only read. A chore waits for one chunk at most, as it already did if the chunk had just begun. A copy takes at least two jobs, and chores that are due go between them. A copy does not start while its file awaits deletion, and this setting makes no spare files.

**A second cause.** The test failed again when [merges came to wait for a save](promised-keys-unreadable.md#the-fix). Its longest waits fell into two groups, of about 0.3 s and about 1 s, and one seed of 12 was in the second even without that change.
A trace showed a log at its bound whose merges had had their copies for 0.87 s. Only a new head publishes them, and a master spaces out the changes of head that can wait, so as not to hold up writes. Here all writes were waiting for one. It now changes at once while its log is at the bound.
