# Dead logs filled the disks, and writes stopped, in one case for good

**State:** fixed from feature level 12 on, but for [a restart of everything just as the copies end](../dead-logs-take-turns.md#what-is-left).

**Found by** three independent tests of 88878fe3, all with disks of the manual's size.

| script | how it showed |
|---|---|
| `brink/crashes_wedge_the_disks` | After 18 single crashes, 17 dead logs kept the disks 94% full, where the data needs 31. With all nodes up, no write was taken again. |
| `heirs/crash_fills_sized_disks` | Two crashes among six nodes, or one lost zone, stopped the living masters' writes, although `status` had said that the zone could be lost. |
| `heirs/dead_logs_fill_disks` | On disks with slow syncs, zones that crashed in turn did the same. |

**The causes.** All heirs copied all dead logs at once, so each got part of its copies and none was freed. A dead heir's partial copies stayed as long as its log. Backups rested far too long between chunks, and first repaired the logs that were about to go.
Clients had to leave half of each disk free, which a cluster that has lost a third of its disks cannot. `status` did not look at the disks.

**The fix** and what else was tried are in [dead-logs-take-turns.md](../dead-logs-take-turns.md), with its cost. `status` now says whether the disks have room for the loss of a rack, a zone or the `absorb` fullest nodes.
The manual said that replicas take 3.6 times the data, and 3.7 to 5.7 were measured. Its total still holds, since writes no longer stop at half.

**The tests** are in `dead_logs.rs` of the simulator, the seeds on small disks, the model `unlisted`, and `the_disks_count_too`. They fail with the mutants `AllLogsShareTheLastRoom`, `KeepUnlisted`, `CopiesJoinOneByOne` and `StuckLogKeepsItsTurn`.
