# The room for two failures, or for a restart's copies, can be missing

**State:** open. No fix was tried. The rows are K55 and K37.

**Found by** a reading of [whole-slots.md](../whole-slots.md#what-is-left) and [full-disks.md](../full-disks.md#a-crash-on-full-disks). We then showed both in the simulator, and neither on real processes.

**Memory.** Clients filled 24 slots one after another on six nodes, until the cluster refused them. The two fullest nodes were then killed. In three of six worlds, two slots were still not fully served after 20 s, although 5 to 10% of the survivors' memory would have been free with all the data.
We have not traced it. By reading, the limit on growth follows the heartbeats, so slots can grow beyond what fits whole. With 1,000 small slots, none of 36 worlds showed it, also without pauses or coordinators.
The test is `known_bug_a_cluster_that_is_filled_quickly_has_no_room_for_two_failures`.

**Disks.** Clients filled the disks until they were refused, and everything was restarted again just before the first restart's old logs would have been freed. The copies were then stuck in five of six worlds, and in all six after a third restart. Every slot was served.
By reading, the reserve is for one more set of copies, and each restart that is cut short leaves another.
Unfinished copies [have since been given back](../dead-logs-take-turns.md#what-is-left), so it now takes a restart between the end of the copies and the drop of their sources.
The test is `known_bug_copies_stick_on_well_filled_disks_after_restarts_of_everything_in_a_row`.
