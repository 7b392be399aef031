# Under `durability = "memory"`, a power cut and one old disk could hide a later head

**State:** fixed.

**Found by** an independent test of [a fix](ends-needlessly-unproven.md#a-third-case) (`empty_close_unsynced`). 2ae0add6 has it too.

**How it showed.** With the coordinator away, a master left an empty head, and confirmed writes in the next on three backups. It died, two of those lost power before any sync, and the third got an old disk. After `confirm-disks`, the keys were served with their old values.
All three copies were gone by then, and an operator had vouched for an old disk. But the keys should have waited for `accept-loss`.

**The cause.** A backup confirmed a close before its closing block was synced, and for an empty head it synced nothing. So a power cut brought back its vote for the old head.
Our checks hid that in two ways. The model let every close and every later head's file survive a power cut. The simulator counts a power cut under this durability as harm to a disk, and so excuses a close that it undoes.

**The fix.** The closing block goes into a checkpoint, and the close is confirmed when that has ended. Until then the head stays open and renews the lease, just as while the block is being written.

**What we rejected,** by reading. A sync in the heads' own batch would hold up other masters' appends, which this durability exists to avoid. One sync for the records and the block together could leave a closed file without its records, which looks like damage.
The coordinator could instead have doubted every such end, but then a power cut of three jurors would always need `accept-loss`.

**The tests.** `a_close_is_confirmed_only_once_its_block_is_synced` was the expected failure. `a_power_cut_undoes_no_close_that_has_counted` plays the whole scene, and gives a wrong answer with the mutant `ClosedBeforeSync`.
The model's power cuts now take later heads' files too, and the flaw `CloseIsUnsynced` breaks `KEPT_UNSYNCED`. Our first version of that flaw had no counterexample, which is how we noticed those files.

**The cost.** Under this durability, each change of heads waits for one more sync. The default is unchanged. An independent test compared the builds before and after, by turns, and these are its medians of three runs:

| A sync takes | Writes of 16 KB a second | Their p99, ms | Gap in writes when a backup is killed, ms | The same without a coordinator |
|---|---|---|---|---|
| what a real disk took | 5,554 to 5,499 | 24 to 25 | not run | not run |
| 2 ms | 5,666 to 5,143 | 15 to 18 | 23 to 28 | 40 to 46 |
| 10 ms | 3,921 to 3,473 | 61 to 72 | 56 to 60 | 109 to 208 |

**That test broke nothing.** The finder's scene confirmed no write while the syncs stalled (6 of 6 runs), and 427 faults during closes lost none of 585,000 writes.
