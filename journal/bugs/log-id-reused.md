# The id of a log that the store had forgotten was used again, and the new log was recovered as empty

**State:** fixed. The ids of assignments are [no longer skipped](../lost-commits.md), since their reuse is now harmless.

**How it showed.** In the simulator. The store lost the commit that had admitted a node. Only that node had heard of it, and it had died, so a coordinator rightly took over.
The next log got the same id. When its master died, all its keys were nil, and nothing was reported.

**The cause.** The forgotten log had left an empty head open on some backups. That passed for the end of the later log.

**The fix.** A coordinator that takes over without having kept the store in sight skips between 1,000 and 2,000 ids of logs and of assignments. The heads of the forgotten log then count as retired, and are freed.
The distance is random, because that write may be lost too.

**The test.** `the_id_of_a_log_that_the_store_has_forgotten_is_not_used_again` loses keys without the fix.

**The cost.** The ids of logs jump after a restart of all coordinators. The write uses the change `Found`, with which every release already sets these two numbers when it loads a snapshot, so no format has changed.
A coordinator of an earlier release skips nothing, and so keeps the bug until it is upgraded.

**What else was considered.** Having the backups hear of the admission with the first open would leave the case in which only one of them gets it, and is then silent too.

**Attacked.** The test fails without the fix. On real processes, with old and new nodes, standbys of `be3a1d5` and of `8b5a952` took over from a coordinator that had skipped ids, and went on from its numbers while nodes were killed. No key was lost.
By reading, nothing iterates or indexes by these ids. The rounds of announcements use only 24 bits of a log's id, which still tell incarnations apart.

**A second bug.** The ids of assignments have 32 bits, so about three million such takeovers would have used them up, and every coordinator would then have stopped at its claim. That is a month of one restart a second.
They are now skipped only up to 2^30 (`coordinators_that_keep_restarting_do_not_use_up_the_ids_of_assignments`). The ids of logs are always skipped.

**That fix was attacked,** by reading only. The number never goes back or overflows, and three billion ids remain above the cap. From the cap on, which takes about 700,000 such takeovers, the id of a forgotten assignment can be used again, as before the first fix.
`known_bug_after_very_many_takeovers_the_id_of_a_forgotten_assignment_is_used_again` shows the reuse, but no harm from it. The loss that we saw came from the id of a log.
Any skipping exhausts 32 bits in the end, and the released formats of maps and entries have no more, so a higher cap would only put this off.
