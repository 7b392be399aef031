# `restore` loaded nothing from a machine whose clock was over five minutes fast

**State:** fixed.

**How it showed.** In the attack on [an earlier fix](restore-own-clock.md). Every key got `-ERR sent-ms is too far ahead`, and the command failed.

**Cause.** `restore` judged expiry by the cluster's time, but stamped its writes with its own machine's.

**Fix.** It gives the cluster's time to its client too, with the new `Client::set_time`.

**Test.** `a_machine_whose_clock_is_hours_wrong_can_restore`, on real processes.

**Cost.** None. The proxy, and applications that do not call that method, still need a clock within five minutes of the cluster's, as [the manual](../../docs/commands.md#exactly-once) says.

**Attacked,** on real clusters of the fixed code and of 8b5a952, with `--replace` and clocks from 47 years slow to 12 years fast. All 400 keys were restored each time, and those that we read had the right length and expiry. The test fails without the fix.
