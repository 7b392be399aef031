# Writes went without a date, and the Rust client's dates could lead

**State:** fixed, but for one case. A review of 88878fe3 found both by reading. No script has shown them on real processes.

**The cause.** The proxy and the Rust client each had a clock of their own.

- A node that is in doubt answers nil for the time, as one below feature level 9 does. The client then sent its writes without a stamp, so an abandoned one could undo anything. The proxy stamped them by the master's own clock.
- A node that has just restarted greets without a level, and both took that for a level below 9.
- After the cluster's clock had stepped back by less than a second, the client's dates ran ahead of it. An abandoned write then seemed newer than its rivals.

**The fix.** Both use one [`DoorClock`](../../crates/client/src/door_clock.rs), and learn the level from the map too. From level 9 on, a write waits for the first reading, and fails with no effect at its timeout.
A write from before that reading counts as a 64th of its age older, since nothing has checked the crystal until then. Nodes still take the undated stamps of release 0.6.0.

The review proposed to move only the table of offsets, into `protocol`. That would have left the rules for nil and for a stamp's four times written twice.

**The cost.** A proxy or client that starts while no node is sure of the time serves only reads until one is. One that has ever had a reading goes on.

**What is left.** A door that hides a pause between a write's arrival and its very first reading dates that write too late by the pause. It sees the same as when there was no pause, and the only safe date would drop every unread write of a start.
We looked at it again and left it. The other way out is not to listen until the time is known, which would stop reads too.
It is among [the known issues](../../docs/known-issues.md).

**The tests** are the proxy's `while_no_node_tells_the_time_a_write_waits_and_then_keeps_its_date`, and the client's `no_write_is_sent_without_a_stamp_where_writes_have_dates` and `its_stamps_follow_the_clusters_clock_back`.
