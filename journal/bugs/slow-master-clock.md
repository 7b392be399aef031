# An unread write replaced a confirmed one at a master with a slow clock

**State:** fixed.

**Found by** an independent test of the core (`slow_master_lets_unread_write_win`).

**How it showed.** The masters' monotonic clocks ran 1% slow, which the manual allows. A proxy was paused for 3 s, and a client then wrote there, closed, and had a newer value confirmed elsewhere. The older value won in 139 and 182 of 300 rounds. At 0.3%, none was lost.

**Cause.** The proxy put the close on the master's clock without its usual allowance for drift, so as not to drop unread writes. Its last reading was 3 s old, so the close seemed 30 ms later than the newer write.

**Fix.** Every translation allows for drift. It is the same mistake as in [trades](trade-age-drifts.md).

**Test.** `no_estimate_is_ahead_of_a_slow_master_after_a_pause_of_the_proxy` fails without the fix. The test of a hidden pause now expects an estimate that is 1 ms earlier.

**Cost.** An unread write that is held up also yields to another sender's from just before its close: by 4 ms, or by a 64th of the proxy's pause.

It did so before too, by the delay of the reading, as two independent checks found (`earlier_write_drops_unread_one`). That is a known issue now, without a test.
