# A bad time server still deletes keys if nodes meet it as they restart

**State:** open. Release 0.4.0 has it too.

**Found by** an independent test of [the fix for a bad time server](bad-time-server.md), `unrecorded_step` (K11).

**How it showed.** Four of five nodes restarted with clocks an hour ahead, and waited in doubt. The fifth then paused for 3 s, or restarted. All 100 keys with 30 minutes to live were gone, with no `accept-time`.

**The cause.** `record_step` counts only nodes that are sure of the time, so this step never reaches the map. A node in doubt forgets with each round that it has heard a kept time. Once nobody answers with one, `may_follow` believes the wall clocks.

**What was considered.** A node in doubt could remember the kept time. That covers the pause, but not the restart: the fifth node would follow the four clocks itself, and pass their time on. So nodes in doubt must report the step, and the map must record it.
That changes a safety rule, whose model assumes that every step is recorded. It was not built, for lack of time.

**The test** is `known_bug_nodes_that_restart_with_fast_clocks_follow_them_once_the_others_restart`. It has no coordinator, so a fix that works through the map must move it to the simulator.
