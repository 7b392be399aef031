# Tests in which all clocks step ahead

These changed when [such a step came to need an operator's word](../bugs/bad-time-server.md). No limit, wait or seed changed.

| test | change | why |
|---|---|---|
| The simulator's `set_all_clocks` and `all_clocks_but_one_run_ahead_while_writes_are_refused` | The operator accepts the new time. | Their scenes need a cluster whose time has followed the clocks. |
| The simulator's operator, while it awaits health | It accepts the true time if `status` asks for that. | Ending the faults mends slow clocks, which is a step ahead. |
| The model's `ALL_LEARN` and `GOES_ON` | They get an operator's word if more nodes keep a time that stood still than the right one. `RIGHT_TIME` never gets one. | This is weaker. A clock that is put right after a hidden pause looks like one that has stepped. |
| The reproductions `proxy/future_watermark` and `proxy/long_pop`, and the audit's `clocks` | The reproductions run `accept-time` after each step, and the audit once at its end. | The reproductions could no longer set their scenes. The audit ends each jump back with a step ahead. |
| The scene of the mutant `CountOnlyClocksThatAreUp` | It is now `fast_clocks_are_alone_after_a_restart`. The old scene still runs as a test. | There the new rule holds the step, so the mutant did no harm. |
