# An unread write replaced a confirmed one at a master with a slow clock

**State:** fixed.

**Found by** an independent test of the core (`slow_master_lets_unread_write_win`).

**How it showed.** The masters' monotonic clocks ran 1% slow, which the manual allows. A proxy was paused for 3 s, and a client then wrote there, closed, and had a newer value confirmed elsewhere. The older value won in 139 and 182 of 300 rounds. At 0.3%, none was lost.

**Cause.** The proxy put the close on the master's clock without its usual allowance for drift, so as not to drop unread writes. Its last reading was 3 s old, so the close seemed 30 ms later than the newer write.

**Fix.** Every translation allows for drift. It is the same mistake as in [trades](trade-age-drifts.md).

**Test.** `no_estimate_is_ahead_of_a_slow_master_after_a_pause_of_the_proxy` fails without the fix. The test of a hidden pause now expects an estimate that is 1 ms earlier.

**Cost.** An unread write that is held up also yields to another sender's from just before its close: by 4 ms, or by a 64th of the proxy's pause.

An independent test met that in plain use (`earlier_write_drops_unread_one`). Straight after a confirmed write at one proxy, a client sent 3,000 writes and that key to another, and closed. Its last write was dropped in 29 of 40 rounds, and in none before the fix or with a gap of 15 ms.
We kept the fix, since the old bug lost confirmed values. The new one is a known issue. `known_bug_an_unread_write_yields_to_one_from_just_before_its_close` shows its cause, which is the early estimate, and no test shows the drop itself. The same test had 0 of 900 confirmed values replaced, against about 280 of 300 before.
