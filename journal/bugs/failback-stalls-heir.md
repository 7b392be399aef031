# A node that gave slots back uncopied stalled in proportion to their size

**State:** fixed.

**How it showed.** In `master/failback_stalls_heir`, a healthy recovery master stopped for 55 to 145 ms for each GB that went home, and could be declared dead.

**Cause.** It freed all the replayed buffers in one turn. Two other turns grew with the data in the same way: a node that was declared dead freed its whole log
at once, although it is still a backup, and a dropped slot's list of large collections to check was taken apart entry by entry.

**Fix.** All three are set aside at once, and freed a little in each turn: 4 MiB or one buffer, or 4,096 collections.

**Tests.** `slots_that_go_home_uncopied_are_freed_a_little_in_each_turn`, `a_log_that_has_ended_is_freed_a_little_in_each_turn` and
`a_dropped_slots_candidates_are_gone_at_once_and_freed_over_several_turns`. The last two test the log's new methods. Each fails if its method frees all at once. No test shows that the node calls them, but a real node that was declared dead gave back 1.1 GB without holding up a client for more than 6 ms of processor time.

**Cost.** The memory comes back over some turns, during which the cleaner and the sweeper wait. A node that joins again holds what is left of its old log beside the new one.

**Not done.** Freeing a buffer in smaller steps is unsafe, because a read of a saved value may still lead into it.

**Attacked.** By reading, and by the model test in [that account](lowered-segment-size.md). A discarded buffer that waits to be freed is no candidate for the cleaner, and can only keep a tombstone for longer. Nothing was found.
