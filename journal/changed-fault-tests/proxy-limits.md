# Tests that changed with the proxy's limits

These changed with [the proxy's handling of overload](../shedding-at-the-proxy.md). They have had [a second reading](review-heavy-loads.md).

| test | change | why |
|---|---|---|
| `the_requests_of_evicted_clients_count_against_the_limit_on_memory` | It stops adding clients once the proxy holds half of the limit, and not all of it. | Clients now wait from there on, so it would wait for ever. Its bound on the requests that are held is the same. It no longer evicts anybody, so `an_evicted_clients_request_stays_charged_until_its_node_answers` does. |
| `a_write_behind_input_that_stands_still_is_refused_at_the_timeout` | The input stands still behind a long request at a silent node, and not behind refused writes. | It counted on the bug that gave each window of writes a new timeout. Its input and its assertions are the same. |
| `known_bug_each_window_of_a_deep_pipeline_gets_a_new_timeout`, `known_bug_many_requests_across_slots_for_a_silent_master_time_out_in_turn` | They are renamed, and must pass. | |
| the scenes of `settings.rs` | Each also runs with three threads. | |
