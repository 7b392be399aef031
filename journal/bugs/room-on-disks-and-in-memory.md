# Four faults in the use of disks and memory

**State:** fixed. The last is a part of K38.

**Who found it.** Runs on separate machines found the first three, during [the work that was never released](../unreleased-features.md). The fix is ported from there.

| how it showed | cause and fix | test |
|---|---|---|
| Some replicas of a node that was wrongly declared dead stayed on the disks until a restart. | The trash named files by their inodes, and renaming one link onto another leaves both. A file with another link is now removed at once. | `both_names_of_one_file_go_at_once` |
| Writes waited 300 to 700 ms when a backup's disk became nearly full. | They were held, but a new head was kept for its usual rest. It is now left at once. | `a_new_head_is_left_at_once_if_one_of_its_disks_turns_out_nearly_full` |
| Dead logs stayed on nearly full disks. | Their copies were put off in case the node returned. They no longer are while any disk is low. | `a_dead_log_is_copied_and_freed_without_delay_while_a_disk_is_nearly_full` |
| A replay could take half as much memory again as its values. | Patches that waited for their bases were outside `memory`. They now count, and a replay that runs out applies those that it can. | `patches_that_wait_for_their_bases_count_as_memory`, and the two after it |

**The cost.** While a disk is low, a node that soon returns may have its data copied twice. A replay whose patches do not fit now hands its slots on.
