# A loss that is accepted under wrong clocks records their time

**State:** open.

**Found by** an independent test of the operator's tools (`loss_with_fast_clocks`).

**How it shows.** The clocks step two hours ahead, every process crashes, five disks are lost, and the loss is accepted. After the clocks are mended, a client's own `ONCE` gets `-FORGOTTEN` unless it names the later time. The proxy's writes work.

**Cause.** By reading, the coordinator dates the loss by the median of the nodes' times, even if none knows the time. With slow clocks, that might let a `ONCE` run twice. Nobody has tried that.

**Why it is not fixed.** We had no time. `accept-loss` would have to wait for a time, or for `accept-time`.

**Test.** None has this trigger. `known_bug_once_with_the_right_time_is_refused_after_clocks_were_fast` shows the refusal.
