# With `--durability memory`, a power cut lost keys that had long been synced

**State:** fixed.

**How it showed.** `disk/memory_mode_loses_old_keys` and the audit's `power-cut-memory`. After `accept-loss`, a tenth of the old keys were gone.

**The cause.** Segments were freed, and sources dropped, for a digest that was only in page caches. And a head that lacked only its last records was given up whole.

**The fix.** The rule [`synced-before-freed`](../../docs/rules.md#synced-before-freed). A backup has a new digest synced in the background at once, and says in its answers when that is done. It confirms a close only after the records are synced. The master frees nothing and drops no source until both have happened. If a head is cut short all the same, `accept-loss` ends the log there.

**The tests.** `a_power_cut_without_syncs_loses_only_recent_writes` cuts the power at three such moments. It loses keys with the mutant `FreeBeforeSynced`.

**The cost.** Only under that setting: two more background syncs for each head, and a change of head waits for one of them or else for the coordinator. If no backup ever confirms a head's close, the master waits 9.6 s, in which backups sync four times, and then goes on.
Heavy writes to nearly full nodes are much slower. In [the workload *churn*](../workloads-after-the-fixes.md#churn), about 670,000 writes took over 20 ms before any fault, against 10,298 with 3f21284, and 62,165 with these syncs switched off.
The writes' p99 rose from 17 ms to 73 and 689 ms in two runs, and all keys were back after 165 ms, not 78. All 20 nodes shared one file system. The syncs also [starved the cleaner's copies](syncs-starve-copies.md), which was fixed after those runs.

**What else was tried.** Syncing opens and closes on the lane of the heads would hold up all other masters' writes for as long as a whole segment takes. Keeping a short head's prefix while the log goes on would leave a hole in its middle.

**Attacked.** The test above fails without the step back. But old keys were still lost in two ways. The cleaner drops a value that a write in the head has replaced. If the power then took that write and left the next digest, the key had neither value.
The step back was not taken if none of the head's records was left, which is usual for a young head. And it could not be taken if the head's digest was not synced either.
Now an empty head counts as cut short, and a revision is published only when two backups have synced the digest of the head before.
`a_power_cut_without_syncs_leaves_the_old_value_of_a_key_whose_new_one_it_takes` fails without either change. Under that setting alone, cleaning and the end of a takeover can wait for one more background sync.
A backup also reported a digest as synced although the sync of its folder had failed. It now waits for a later checkpoint, which a unit test checks.
