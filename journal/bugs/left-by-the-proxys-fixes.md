# What the proxy's fixes missed or broke

**State:** open

**Found by** independent tests of the fixes for [unseen waits](unseen-wait.md), [scripts](script-overtaken.md) and [pops](pop-gives-false-nil.md). All but the first are regressions from 0.4.0. The causes come from reading. No fix has been tried, and none has a test in the repository.

- `half_close_then_timeout`: a client ends its input, takes a reply, and then closes. Its write replaces a newer one, since `State::Patient` never ends. It should yield from its last acknowledged reply on.
- `unread_write_dropped`: a close on a Unix socket is dated at the start of the proxy's pause, so its write is dropped for an older one.
- `half_closed_scripts_refused`: in 12 of 22 runs, about 1,500 of a half-closed loader's 2,000 scripts got `-UNAVAILABLE`. The time at which others went ahead stays in all its stamps.
- `scripts_stall_healthy_keys`: each departed client's script holds all writes for a second, so in an outage a stream of them let three writes pass in 5.7 s.
- `pooled_pop_shares_doubt`: shared pops run as their leader's, so workers that stay get its `-INDOUBT`. No job was lost.
