# The state outgrew etcd's limit on a request, and no coordinator could become active again

**State:** partly fixed.

**How it showed.** In `control/state_outgrows_etcd`, each slot was an assignment of its own, and all nodes crashed about
ten times before any copying ended. The next snapshot was over 1.5 MiB, and so was every later claim, which failed
without a word in the log.

**Cause.** A record was one request to etcd.

**Fix.** A record that is too large is written in parts of 1.5 MiB. The parts go first, and the record's checksum covers
them, so the store has no limit of its own any more. A load that has failed, or has been large, is repeated one value at
a time. A failed claim is logged.

With that alone, the keys were still not served after 150 s on a busy machine. Each source of each assignment is reported
ten times a second, and each report cost the coordinator a look at all assignments. It now keeps a tally, and finds an
assignment by its slots. The keys are then served 5 s after the last crash. Only the script measures that.

**Tests.** `a_record_of_any_size_fits_in_etcd` writes 17 MiB.
`a_thousand_nodes_may_all_crash_eighty_times_before_any_copying_ends` shows that the map of 1,000 nodes, with 16,384
assignments of 80 sources each and ids of four bytes, fits in a message.

**Cost.** Release `8b5a952` takes a record that has parts for damaged, and waits. It could not have written such a
record either.

Raising etcd's limit instead of writing parts would only have moved the limit, and would have needed a restart of every member.

**The map's own limit.** The whole map is one message of at most 17 MiB, and nothing bounded the sources of an assignment. From feature level 4 on, an assignment with 64 sources is marked in the map. Its owner answers
nothing for it until the sources are dropped, and so is left out of the next owner's sources ([`sources-are-bounded`](../../docs/rules.md#sources-are-bounded)). The tests are
`a_loop_of_crashes_adds_no_sources_beyond_the_bound_and_loses_no_write` and `a_map_with_the_most_sources_fits_in_a_message`. The cost is one more field in each assignment, and that such slots wait for the whole replay and
its copies, which need four machines with disk space. If a segment is missing, all their keys wait, and not only those that it may hold (`known_bug_slots_with_the_most_sources_are_frozen_until_they_are_copied`).

Below level 4 there is no bound, because a node of release `8b5a952` would serve such slots all the same (`known_bug_below_feature_level_4_a_loop_of_crashes_adds_sources_without_a_bound`).

**Attacked,** by reading only and before that bound: parts that a losing or interrupted writer leaves behind, a snapshot during a load, and a
part that is missing. Nothing was found.
