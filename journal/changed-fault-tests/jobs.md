# Tests that changed when long requests became jobs

A request that was refused for its work now runs [as a job](../jobs.md). These tests had used that refusal.

| test | change | why it is as strict |
|---|---|---|
| seven in `port/prices.rs`; `a_request_that_would_run_for_seconds_is_refused_without_effect`; `a_command_that_is_too_large_for_one_turn_has_no_effect` | They use a rig without jobs. One expects the general error, since scripts no longer have their own. | The workloads and the limit of work are the same, so they still check the prices. `port/jobs.rs` checks the limits of jobs. |
| `an_oversized_request_is_skipped_without_being_stored` | The same rig, and 80 MiB in place of 50. | A request may now have 72 MiB. |
| `a_script_that_is_halted_has_no_effect`; `a_value_is_restored_whole_or_not_at_all`; all of `port/expensive` | Jobs get 10 ms and 32 MiB. | The assertions are the same. The searches now also time the serving thread's part in a job. |
| two in `port/time_limit.rs` | A request that passes its processor time must become one job and take effect once, where it had to be refused. | The bound on the turn is the same. |
| `a_request_is_refused_once_it_has_had_its_processor_time` | It sets `--job-time` in place of `--request-time-limit`. | That is now the limit which refuses. The time and the assertions are the same. |
| `keys_that_takes_several_turns_gives_each_key_once` | It expects 70,000 names, where it expected a refusal. | That limit is gone. |
| `is_found_sound` in `port/torn.rs` | It lets the log tidy up after commits first. | The check would otherwise wait to do that itself. It still may not write. |
| the mock node of `proxy/outcomes.rs` | It knows the greeting `CLIENT SHARED ON`. | Nothing else differs. |
