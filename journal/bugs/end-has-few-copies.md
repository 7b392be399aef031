# A proven exit was not taken as a fence

**State:** fixed.

**How it showed.** `control/limit_end_has_few_copies`. Two masters that had only each other as backups crashed, and their keys stayed unavailable although every write was on a sound disk.

**The cause.** The proof from a head that takes no writes demanded a seal by one of that head's backups, even when the master's process was known to have exited.

**The fix.** A proven exit counts as the fence there too.

**The tests.** `a_proven_exit_fences_a_master_whose_only_backup_is_gone`.

**The cost.** None.

**What else was tried.** Nothing.

**Attacked.** The test fails without the fix. The rest was only read, and nothing was found.
