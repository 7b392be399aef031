# Changes for release 0.5.0 that had no entry here

## The independent check

A model that had not written these changes found them in the diffs of the tests, and judged them by reading.

| test | change | verdict |
|---|---|---|
| Three in the port's `guesses.rs` | A guesser's login waits 100 ms, and not 250. | They follow [a fix](../bugs/wrong-passwords.md), since the old wait was the manual's whole timeout. They are as exact: no reply at 99 ms, and one at 100. A connection gets ten guesses a second in place of four. |
| `a_pipelined_script_that_hides_its_messages_publishes_within_its_own_step` | It is an expected failure again, with the same body. | It was not wrong. [Its fix lost messages, and is undone](../bugs/receipt-without-message.md). The bug is a known issue. |
| `a_script_that_keeps_lacking_pages_does_not_take_a_job_for_each` | It expects one job in place of none. | It follows [a fix](../bugs/undeclared-keys-quadratic.md). The count is still exact, so a job for each of the 40 lists would fail. |
| `a_hidden_pause_of_the_proxy_moves_no_earlier_time` | It expects an estimate that is 1 ms earlier. | As strict. The old value left out the drift, which was [the bug](../bugs/slow-master-clock.md). |
| `an_uncontested_write_whose_client_closes_at_a_paused_proxy_runs` | It waits for the next reading of the node's clock, and not for the first. | As strict. More readings came before its pause anyway. |
| `a_proxy_that_stops_finishes_a_pipeline_that_it_has_read` | It shares its steps with a new expected failure. | As strict. Its requests and its check are the same. |
