# A keeper that started late still had its node's ports

**State:** fixed in 0.7.0.

**Found by** the test run of an unreleased tree, bbd2ed73, from which the fix is taken.

**How it showed.** On a busy machine, a test found a stopped node's UDP port still taken. A service manager's next process would have failed to start.

**The cause.** A keeper is a fork, and has the node's sockets until it first runs. That could be after the node's end.

**The fix.** The node waits on a pipe until its keeper has closed them. That **costs** a stopping node the keeper's first wait for a core.

**The test** is `a_keeper_that_starts_late_has_none_of_the_nodes_ports`, which delays the fork's child by 0.3 s.
