# Tests of departed clients at a node, and of scans at another log

These changed with [the order of closes](../order-of-closes.md) and [one order of keys](../direct-scans.md#one-order-for-all-logs). `connection_flood.py` and `hang_up_chain.py` are unchanged, and pass.

## The driver's `clients/tests.rs`

The driver now tells the port dates, where release 0.1.0 told it things in order. So the tests compare the places in the port's line.

| test | change |
|---|---|
| Release 0.1.0's two on a close between the poll and a read, the one behind a crowd, the one on the order of closes, and `a_flood_delays_no_read…` | Back, with all their cases. |
| Its `so_it_is_behind_more_connections_than_a_turn_reads_or_accepts` | Back as `a_full_socket_behind_more…`, with both crowds. A stamp now covers a stuck close, so it checks the socket's date. It has no variant with a pause in the middle of a turn. |
| Its `known_bug_a_step_of_the_clock_reverses_two_closes_at_a_node` | Fixed, and a unit test in `arrivals.rs`. |
| `closes_are_told_in_one_turn_and_in_their_order…` | Stricter: the 40 ms between the closes are gone. |
| `a_write_does_not_wait_until_the_crowd_of_connections_ahead_of_it_is_accepted` | **Deleted.** It demands the opposite of `connection_flood.py`, since only accepting a connection shows that it is idle. The wait is in the known issues. |

## The port's `late.rs`

| test | change |
|---|---|
| The two `known_bug_a_later_write_passes…` | They pass, and have lost only `should_panic`. |
| `a_client_that_has_given_up_undoes_no_later_change…`, `nor_a_write_that_has_changed_nothing`, `a_slow_loader_that_acknowledges…` | They used that bug to let the newer write run first. A close that is stuck behind a full socket now does so. The commands and assertions are the same. |
| `no_write_runs_late_behind_large_replies…` | It demanded that the newer write pass the departed client, which is that bug. Now a write to another slot must, and the newer value must still stay. |
| `nor_for_one_that_cannot_go_on` | Its client's input now ends, as it does under a real driver. Until then, the rest could write any key. |
| `a_script_that_names_no_key_is_then_late…` | Only renamed. |

## Others

| test | change |
|---|---|
| `known_bug_a_scan_misses_keys_if_the_next_log_has_the_same_mark` | It made the second log itself, with another seed, which no node does now. The simulator's `a_scan_misses_no_key_although_the_next_log_takes_its_cursor_for_its_own` has real masters and coordinators die twice, and demands each key exactly once. It fails without the fix. |
| The port's rig | It runs at today's feature level. The tests in `torn.rs`, `prices.rs` and `sweeping.rs` that meant level 1 now ask for it. |
| The proxy's `a_node_of_the_last_release_is_scanned_without_naming_its_log` | Deleted with its code, which served only nodes of release 0.1.0. |
