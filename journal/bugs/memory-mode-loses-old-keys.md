# With `--durability memory`, a power cut lost keys that had long been synced

**State:** fixed.

**How it showed.** `disk/memory_mode_loses_old_keys` and the audit's `power-cut-memory`. After `accept-loss`, a tenth of the old keys were gone.

**The cause.** Segments were freed, and sources dropped, for a digest that was only in page caches. And a head that lacked only its last records was given up whole.

**The fix.** The rule [`synced-before-freed`](../../docs/rules.md#synced-before-freed). A backup has a new digest synced in the background at once, and says in its answers when that is done. It confirms a close only after the records are synced. The master frees nothing and drops no source until both have happened. If a head is cut short all the same, `accept-loss` ends the log there.

**The tests.** `a_power_cut_without_syncs_loses_only_recent_writes` cuts the power at three such moments. It loses keys with the mutant `FreeBeforeSynced`.

**The cost.** Only under that setting: two more background syncs for each head, and a change of head waits for one of them or else for the coordinator. If no backup ever confirms a head's close, the master waits 9.6 s, in which backups sync four times, and then goes on.

**What else was tried.** Syncing opens and closes on the lane of the heads would hold up all other masters' writes for as long as a whole segment takes. Keeping a short head's prefix while the log goes on would leave a hole in its middle.
