# The id of a log that the store had forgotten was used again, and the new log was recovered as empty

**State:** fixed.

**How it showed.** In the simulator. The store lost the commit that had admitted a node. Only that node had heard of it, and it had died, so a coordinator rightly took over.
The next log got the same id. When its master died, all its keys were nil, and nothing was reported.

**The cause.** The forgotten log had left an empty head open on some backups. That passed for the end of the later log.

**The fix.** A coordinator that takes over without having kept the store in sight skips between 1,000 and 2,000 ids of logs and of assignments. The heads of the forgotten log then count as retired, and are freed.
The distance is random, because that write may be lost too.

**The test.** `the_id_of_a_log_that_the_store_has_forgotten_is_not_used_again` loses keys without the fix.

**The cost.** The ids of logs jump after a restart of all coordinators. The write uses the change `Found`, with which every release already sets these two numbers when it loads a snapshot, so no format has changed.
A coordinator of an earlier release skips nothing.

**What else was considered.** Having the backups hear of the admission with the first open would leave the case in which only one of them gets it, and is then silent too.
