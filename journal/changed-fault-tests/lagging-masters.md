# Tests that changed with the fixes for lagging masters

| test | change | why |
|---|---|---|
| The simulator's check that the level is not raised beside an old node | It fails only if the map then shows that level. | In seed 3879, the `Done` that it saw answered an earlier `accept-time`. The level had not been raised. |
| The simulator's check of the order of messages | It excuses nothing any more. | Stricter. |
| `a_write_that_changes_nothing_neither_fails_for_its_trace_nor_breaks_a_watch` | It now demands that such a write waits for a backlog, and is refused when writes are. It has a new name. | It had demanded an answer without a trace, which is the bug. |
| `so_is_a_nameless_client_that_greets_as_go_redis_does` | A nameless client that has only sent `ping` now gets `-TRYAGAIN` for `watch`. | That is how go-redis 8 looks. |
| `nor_does_a_short_leap_let_a_sweep_or_a_write_take_a_key_for_expired` | Two more cases. | Stricter. |
