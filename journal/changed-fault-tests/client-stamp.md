# Fault tests that sent `CLIENT STAMP`

Since release 0.5.0 that command has answered `OK` and ignored its arguments, and no process of 0.5.0 sends it. It is now gone.
The tests that sent it send `CLIENT SETINFO LIB-VER 1`, which a node treats alike: it has no keys, and answers `OK` at once.

| test | change |
|---|---|
| Random seeds | Every other client sends the new command where it sent the old one. |
| `clocks::a_write_that_reaches_a_waking_master_first_gets_its_whole_lifetime`, `so_does_a_write_under_a_long_failure_timeout` | The same. |
| `hidden_pauses::no_earlier_request_spares_a_read_the_round_trip`, `a_sender_that_was_paused_before_the_master_gets_no_stale_read` | The same. |
| `hidden_pauses::a_sender_whose_clock_runs_on_gets_no_stale_read`, `a_sender_on_the_masters_machine_gets_no_stale_read` | They are gone. They differed from the first half of `a_sender_elsewhere_may_be_paused_together_with_the_master` only in the arguments that were ignored. |
