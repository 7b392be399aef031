# What the proxy's fixes missed or broke

**State:** open

**Found by** independent tests of the fixes for [unseen waits](unseen-wait.md), [scripts](script-overtaken.md) and [pops](pop-gives-false-nil.md). All but the first are regressions from 0.4.0. The causes come from reading. The first is fixed, and no fix has been tried for the second.

- `half_close_then_timeout` has [its own entry](half-close-then-timeout.md).
- `unread_write_dropped`: a close on a Unix socket is dated at the start of the proxy's pause, so its write is dropped for an older one (`known_bug_an_unread_write_on_a_paused_proxys_unix_socket_is_dropped_for_an_older_one`).
