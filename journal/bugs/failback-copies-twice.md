# Slots that went home in two commits were copied for nothing

**State:** fixed.

**How it showed.** `a_node_that_returns_soon_makes_the_cluster_write_at_most_four_times_its_data` failed on seed 7, with 4.6 times the data.

**Cause.** A recovery master gave two assignments back uncopied, and their sources were dropped in two commits. At the first, it had its replayed buffers copied, although they held only the second one's entries.

**Fix.** It waits with that until no more of its slots are on their way home.

**Test.** The same, unchanged. Seed 7 still drops the sources in two commits.

**Cost.** The buffers of the first assignment can be cleaned only once the last has gone.

**Attacked,** in the simulator. Only some slots got home, and two machines were then destroyed, with or without the earlier loss of the returned node. No key was lost (`data_gets_its_copies_although_a_failback_ends_only_for_some_slots`).
By reading, no copy that is needed waits for this: each takeover finishes its own replay before its sources are dropped.
