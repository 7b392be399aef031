# An abandoned write undoes one that a master with a lagging clock has confirmed

**State:** fixed, up to [a bound](../margin-for-the-clocks.md#what-no-margin-covers). The rows are K2 and K6.

**Who found it.** The simulator, before release 0.6.0, which called it a limit. Independent tests of 88878fe3 then showed it on real processes.

**How it showed.** A client left `SET old` at a stalled proxy, and had `SET new` confirmed at the master, which then crashed. The key went back to `old`.

- `dates/drifting_master_undone`: the master's crystal lost a hundredth. 88 to 90 of 100 writes were undone.
- `dates/unseen_pause_undone`: the master and its jurors had hidden 20 ms. All 10 were.
- `slow_downlink_undoes`: all clocks were right, but the master had learnt the time over a link that was slow one way.

**The cause.** The master dated its writes by its best guess at the time, and its heir believed those dates to within a constant of 1 ms.

**The fix, its cost and its tests** are in [margin-for-the-clocks.md](../margin-for-the-clocks.md).
