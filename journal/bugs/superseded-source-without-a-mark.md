# Inherited keys vanished after an accepted loss

**Found by** an independent test of the change that brought the rule `copies-outlive-their-heir` (37cdb0c5). No release had it.

**How it showed.** An heir finished its copies while the coordinator was down, and died. Its source was freed by its digest. Then all nodes crashed, the heir's last head was lost, and the operator accepted that. All 1,000 inherited keys answered nil, although their segments had three sound copies. That happened in all three runs in which the source was freed.

**Cause.** A guessed end takes in only the segments below the log's durable mark. A living owner's drop of its sources records that mark, and the new kind of drop did not.

**Fix.** The drop raises the dead heir's mark to its recorded end, in the same write to the store. That end is proven, so the log did reach it.

**Cost.** One more small change in that write.

**Tests.** `so_do_keys_whose_source_was_freed_by_a_dead_heirs_digest`. `those_keys_need_the_mark_that_comes_with_the_drop` plays that scene with the mutant `DropSourcesUnmarked`, and demands the loss. A first scene wiped the three disks of the head, and did not show the bug. In a second, the head survived the truncation of its files until we restarted the nodes first. The script on real processes read all 1,000 keys in two of two runs with the fix.
