# A `SCAN` of each master silently missed keys that were there throughout

**State:** partly fixed.

**How it showed.** `commands/scan_outrun`: a job that deleted what it scanned missed 180,000 to 240,000 of 1,440,000 keys, with no fault and no error.

**Cause.** The masters that the job had cleaned were the emptiest, so the balancer moved slots to them from masters that it had yet to visit. Each step of a scan took the node's slots as they were at that moment.

**Fix.** There are two parts ([`walks.rs`](../../crates/commands/src/walks.rs)).

1. A node tells the coordinator at once when a client uses `SCAN`, `KEYS` or `FLUSHALL` outside `INSLOTS`. Until 30 s after the last such step on any node, the coordinator makes no move for balance, and no failback.
   Drains, clean stops and recoveries go ahead. So does balancing while some node refuses writes for lack of memory, or a takeover has no room, because a client that scans for ever must not keep the cluster in that state.
2. A cursor has a stamp of the node's slots. If they have changed, the next step gets an error.

**Tests.** `walks.rs` in the simulator's scripts, and `a_scan_ends_with_an_error_if_slots_leave_arrive_or_leave_and_return` in the tests of the client port.

**Cost.** A direct client that scans more often than every 30 s keeps new and returned nodes empty, and busy slots where they are, until memory runs short. `status` says so. A scan gets an error
for any change of the node's slots, even one that would have hidden nothing. A node's report has three new fields, which the last release ignores.

**What remains.** A move that cannot wait may take a slot from a master that the client has not begun to scan, to one that it has finished. The first master sees only `SCAN 0`, which is the same request
whether the client began a minute ago or now, and the second is not asked again. To refuse every `SCAN 0` after a move would never let a scan begin. The same holds for a move that was decided in the milliseconds before the coordinator heard of the scan.
`known_bug_a_drain_between_the_visits_to_two_masters_hides_keys_from_a_scan` shows it. The proxy's `SCAN` follows the slots, and has no such limit.

A cursor must fit a double, so its stamp has only the lowest 14 bits of the map's version. If the map changes 16,384 times between two steps of one scan, a cursor of other slots can pass.
`known_bug_a_cursor_passes_again_after_16384_changes_of_the_map` shows it.

**Attacked.** The first stamp counted changes in seven bits. It took a cursor after exactly 127 changes, one in 127 from before a restart, and any that an earlier release had given out.
`a_scan_ends_with_an_error_after_many_changes_of_slots` and `a_cursor_of_an_earlier_process_or_release_is_refused` failed with it. A stamp is now the map's version at the last step, and it must not be older than the node's present slots.
The index stops a scan only at multiples of 256, which frees the bits for that without repeating a key. The cost is that a cursor which the client has made up gets the error too.
