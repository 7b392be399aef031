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

**Cost.** An earlier release takes a record that has parts for damaged, and waits. It could not have written such a
record either.

**What remains.** Nothing bounds the sources of an assignment, and the whole map is one message of at most 17 MiB.
`known_bug_the_map_fits_in_a_message_after_any_number_of_crashes` shows that. A bound would need a master to be no
source until it has copied what it took over, and so to take no writes for that long. Raising etcd's limit instead of
writing parts would only have moved the limit, and would have needed a restart of every member.

**Attacked,** by reading only: parts that a losing or interrupted writer leaves behind, a snapshot during a load, and a
part that is missing. Nothing was found.
