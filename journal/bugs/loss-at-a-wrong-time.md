# A loss that is accepted under wrong clocks records their time

**State:** partly fixed in 0.7.0.

**Found by** an independent test of the operator's tools (`loss_with_fast_clocks`).

**How it shows.** The clocks step two hours ahead, every process crashes, five disks are lost, and the loss is accepted. After the clocks are mended, a client's own `ONCE` gets `-FORGOTTEN` unless it names the later time. The proxy's writes work.

**Cause.** By reading, the coordinator dates the loss by the median of the nodes' times, even if none knows the time. With slow clocks, that might let a `ONCE` run twice. Nobody has tried that.

**Fix for slow clocks.** The loss is dated no earlier than the date that the cluster has had: the nodes' steady time, or else the stored one, by the calendar from before any step back. If the clocks are behind that, a minute is added, since after a reboot the time goes on from where it was last stored.

**What is left.** Clocks that are fast after a reboot of every machine look like a longer outage, and still date the loss too late. That gives an error and no wrong answer. Clocks that are slow by less than the outage and a minute look like a shorter one.

**Tests.** `slow_clocks_do_not_date_a_loss_before_the_requests_that_it_has_taken`. `known_bug_once_with_the_right_time_is_refused_after_clocks_were_fast` shows the refusal.
