# A standby that had once been deposed several times stayed slow to take over

**State:** fixed.

**How it showed.** In `control/standby_stays_slow` and the audit's `stalled-coordinators`, one silent server froze keys
for 4.8 s, long after the coordinators had last taken turns.

**Cause.** A deposed coordinator doubles its timeout, so that two which cannot hear each other do not take turns for
ever. Nothing lowered it again.

**Fix.** The timeout is back to normal as soon as the standby hears the active coordinator. Depositions of long ago no
longer count when a coordinator steps down for another reason.

**Tests.** `a_standby_that_was_often_deposed_is_slow_only_until_it_hears_the_active_coordinator`.

**Cost.** Coordinators that stall again and again are replaced each time, and no longer ever more slowly.

**Attacked.** On real processes, with nine stalls and only one second of peace before the fault. Keys waited for 0.5 s.
