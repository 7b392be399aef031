# A test went on before its paused node had stopped

**State:** fixed in 0.7.0.

**Found by** the test run of an unreleased tree, and traced by an independent test of 88878fe3, `threads/read_answered_behind_sigstop`.

**How it showed.** `no_read_is_stale_or_fails_through_pauses_crashes_and_moves` failed after 67 s, in 9 of 16 runs with two port threads. No read was stale.

**The cause** was the test's. `Cluster::pause` returned when `kill` did, but Linux stops a process's other threads only once the first has run. A port thread answered the observer, which then sent its one `INFO` to a stopped node.

**The fix.** `pause_child` waits until no thread runs, by their states in `/proc`. Every test that pauses a child uses it, and the audit does the same.
We first used `waitid`, which reports a stop only when all threads have stopped. But a thread that a test holds with `ptrace` never joins that stop, so that test hung.
`hide_pause` no longer needs its allowance of 20 ms. We left the benchmark's `compare`, whose processes are not its children, and which judges nothing by the moment of the stop.

**The cost** is the time of a sync that is under way, for each pause.

**The test** is `a_paused_child_has_no_running_thread`.
