# A stopping node with much data did not exit once the coordinators were gone

**State:** fixed.

**How it showed.** In [`master/stop_without_coordinator`](../../testing/reproductions/master/stop_without_coordinator.py), the coordinator stops while a stopping node's slots move, as it can when a whole cluster is shut down.
The node had 300 MB, and had not exited after 60 s. By calculation, one with 2 GB would have waited until its unit killed it, and so would not have stopped cleanly. No release has this bug.

**Cause.** [The longer wait for large slots](slow-handover.md) did not ask whether a coordinator was there to record the end of a move. By reading, it also ended at once if the master lacked a third backup for a single moment, after the first 32 s.

**Fix.** The node gives up after 32 s without a coordinator that can record, or without three backups that have room. A shorter fault does not end the wait. In the script, the node now exits after 33 s.

**Test.** `a_long_move_outlasts_a_short_fault_but_not_a_lasting_one`, in [leaving.rs](../../crates/node/src/leaving.rs).

**Cost.** If coordinators or the store are away for over 32 s during a hand-over, the node's remaining slots are recovered as after a crash.

**Attacked,** by reading only. The new deadline can only end a hand-over sooner, after which the slots are recovered as after a crash. The pings of release `8b5a952` also say whether the coordinator can record. Nothing was found.
The script was run again by someone else, and the node exited after 33 s.
