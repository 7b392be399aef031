# The room for two failures, or for a restart's copies, can be missing

**State:** open for memory (K55), where no fix was tried, and fixed for disks (K37).

**Found by** a reading of [whole-slots.md](../whole-slots.md#what-is-left) and [full-disks.md](../full-disks.md#a-crash-on-full-disks). We then showed both in the simulator, and neither on real processes.

**Memory.** Clients filled 24 slots one after another on six nodes, until the cluster refused them. The two fullest nodes were then killed. In three of six worlds, two slots were still not fully served after 20 s, although 5 to 10% of the survivors' memory would have been free with all the data.
We have not traced it. By reading, the limit on growth follows the heartbeats, so slots can grow beyond what fits whole. With 1,000 small slots, none of 36 worlds showed it, also without pauses or coordinators.
The test is `known_bug_a_cluster_that_is_filled_quickly_has_no_room_for_two_failures`.

**Disks.** Clients filled the disks until they were refused, and everything was restarted again just before the first restart's old logs would have been freed. The copies were then stuck in five of six worlds, and in all six after a third restart. Every slot was served.
By reading, the reserve is for one more set of copies, and each restart that is cut short leaves another.
Unfinished copies [have since been given back](../dead-logs-take-turns.md#what-is-left), so it now takes a restart between the end of the copies and the drop of their sources.

**The fix for disks** is the rule `copies-outlive-their-heir`. A digest names the takeovers whose copies it lists, and the coordinator drops their sources if that head is the recorded end.

| when to drop them | verdict |
|---|---|
| With the end, before the slots are assigned. | After a restart of everything the slots go home before any end is proven, and after a power cut an operator must first vouch for it. |
| As soon as the end is recorded, from the running takeover. | The owner goes by the sources that it was given, and would wait for a log that is gone. |
| **Once the next owner has replayed them all.** | Chosen. The master needs no change for it. The old log is read once more for nothing, and the copies have then been read before it is freed. |

We found two traps by reading. A woken master drops the memory of slots whose first source is not its own log. Once the older source was gone, its log would have been first, and the slots would have returned empty. So that source is marked.
And an owner that skips dead sources for a living one reports them as replayed, but goes back to them if that one dies. Such slots are left alone.

**Cost.** A digest has one more optional field. Under `--durability memory`, or after a loss was accepted, it is not set, and the copies can stick as before.

**Tests.** `copies_finish_on_well_filled_disks_after_restarts_of_everything_in_a_row` was the expected failure, and now runs with three restarts and with five. The mutants are `KeepSupersededSources` and `InheritedBeforeCopied`, and [the model](../../testing/model/src/unlisted.rs) has two more flaws.
