# A store that lost a commit just before a power cut lost acknowledged writes

**State:** fixed.

**How it showed.** `control/limit_store_loses_a_commit` and the audit's `store-goes-back`. A key had its old value after `OK` for a new one.

**The cause.** Nodes wrote the store's counter to disk only every 6.4 s, and a coordinator trusted the store after 3.2 s however few nodes had answered.

**The fix.** A master sends its backups the counter that its writes rely on, and saves no write until all three have it on disk. A backup writes it in the same batch as the records, to a second sector of its identity file. After a restart of the nodes, a coordinator takes over only when fewer than three machines are silent, or on an operator's word. [The guarantees](../../docs/guarantees.md#store-loses-a-commit) list the further faults that it would take to hide such a loss.

**The tests.** `no_write_is_saved_before_disks_remember_the_stores_state` fails with the mutant `SaveBeforeCounterIsHeld`. `a_store_is_not_trusted_while_three_machines_are_silent` shows the wait and its end.

**The cost.** The first write after a new assignment, a manifest or an abandoned head takes one more sync, and after an abandoned head one more round trip. A restart of everything without three machines needs an operator. The new fields are skipped by earlier releases, whose backups give no such promise.

**What else was tried.** Saving the counter at once in the background leaves a window of one sync. Having the coordinator wait for three disks before it acts would make every recovery wait for a slow disk.
