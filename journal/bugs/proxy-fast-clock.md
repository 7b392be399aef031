# A proxy whose clock was over five minutes fast refused every write

**State:** fixed.

**Found by** an independent test of the proxy, `proxy_fast_clock`.

**How it showed.** Each `SET` got `-ERR sent-ms is too far ahead`.

**The cause.** The proxy and the Rust client dated their `ONCE` by their own clocks. A node must refuse such a time, or the receipt would stay until it has come.

**The fix.** The refusal names the cluster's time. The sender corrects its clock by that and sends the write again, unless an earlier attempt is in doubt. It drops the correction when its clock is set back, since it would then be as slow as it had been fast.
Asking for `TIME` on each connection would cost every sender a request, and miss a later step.

**The cost.** The writes that are under way at that moment take a second attempt.

**The tests** are `a_proxy_whose_clock_is_fast_dates_its_writes_by_the_clusters_time` and `a_fast_clock_is_corrected_until_it_is_mended`.
