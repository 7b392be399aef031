# Fault tests that changed with the work on many deaths

Four expected failures became ordinary tests. Each lost its `should_panic` and got a new name, and its body is the same.

- `with_a_slow_store_a_drain_during_an_overload_makes_no_read_wait_for_seconds`
- `a_new_cluster_needs_no_operator_if_its_nodes_restart_before_they_hear_of_it`
- `a_node_that_missed_a_fence_and_asks_to_join_without_a_doubt_is_not_named_as_silent`
- `a_node_that_is_drained_and_gone_is_not_named_as_a_silent_backup`

One new test was changed after its first run. `a_coordinator_that_hiccups_is_replaced_at_most_once_and_no_write_waits` demanded a takeover for every pause of 100 ms or more, to be sure that it saw some.
But a process that has just been paused pulses more slowly, by design, and the fifth pause in a row was borne. It now demands a takeover only for the pause of a second. Its upper limits are unchanged.
