# A `follow` that had stalled through a switch wiped the cluster

**State:** fixed in 0.7.0.

**Found by** an independent test of 88878fe3, `moving/stale_follower_wipes_cluster`.

**How it showed.** A `follow --replace` was paused during a switch. Another took over and switched. When the first woke, it deleted 500 of 1,000 writes that the cluster had confirmed, and gave the other 500 their old values. A stalled one could also load an older library of functions, which 0.6.0 listed as a known issue.

**The cause.** A claim of a slot had no condition, and a process claimed again after each failed switch. The check that the source had not been switched from came once, before the first claim. Functions were loaded after a check, and not under one.

**The fix.** The rule `the-cluster-fences-followers`. To add the missing condition to the second claim would have mended the script, and left the same hole between a process's check and its first claim. The model shows that as `ChecksBeforeTicket`.
A late repeat of a claim could also set a slot's stamp back, and so let a repeated batch run twice. It now changes nothing.

**The cost.** Claims go in 128 scripts across slots, one after another, in place of 16,384 small ones at once. On two cores, the start and the clean-up each take about 1.2 s longer. The stop of the writes is as short as before.

**Tested by** `a_process_that_stalls_through_a_switch_writes_nothing_when_it_wakes` and `a_load_of_a_library_that_is_held_up_through_a_takeover_has_no_effect`, with the model's `TakesAgainUnasked`, `ChecksBeforeTicket` and `ClaimsUnchecked`.
