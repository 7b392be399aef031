# Slots that went home in two commits were copied for nothing

**State:** fixed.

**How it showed.** `a_node_that_returns_soon_makes_the_cluster_write_at_most_four_times_its_data` failed on seed 7, with 4.6 times the data.

**Cause.** A recovery master gave two assignments back uncopied, and their sources were dropped in two commits. At the first, it had its replayed buffers copied, although they held only the second one's entries.

**Fix.** It waits with that until no more of its slots are on their way home.

**Test.** `slots_that_go_home_in_two_commits_are_not_copied_for_nothing`, in which 6 of 12 seeds fail without the fix. The test above had come to pass without it, after other changes.

**Cost.** The buffers of the first assignment can be cleaned only once the last has gone.

**Attacked,** in the simulator. Only some slots got home, and two machines were then destroyed, with or without the earlier loss of the returned node. No key was lost (`data_gets_its_copies_although_a_failback_ends_only_for_some_slots`).
By reading, no copy that is needed waits for this: each takeover finishes its own replay before its sources are dropped.
That test loses a key if recovery masters drop a dead source uncopied. With half a second between the two commits, the cleaner still wrote for nothing in the one seed that we traced, for 5.0 times the data in all.
