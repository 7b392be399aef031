# A bad time server still deletes keys if nodes meet it as they restart

**State:** fixed in part. Release 0.4.0 has it too.

**Found by** an independent test of [the fix for a bad time server](bad-time-server.md), `unrecorded_step` (K11).

**How it showed.** Four of five nodes restarted with clocks an hour ahead, and waited in doubt. The fifth then paused for 3 s, or restarted. All 100 keys with 30 minutes to live were gone, with no `accept-time`.

**The cause.** `record_step` counts only nodes that are sure of the time, so this step never reaches the map. A node in doubt forgets with each round that it has heard a kept time. Once nobody answers with one, `may_follow` believes the wall clocks.

**What was considered.** A node in doubt could remember the kept time. That covers the pause, but not the restart: the fifth node would follow the four clocks itself, and pass their time on. So nodes in doubt must report the step, and the map must record it.

**The fix** does both. A node without a time remembers the one that it has heard, and believes no clocks that are ahead of it. It reports how far its own is ahead, in a field that its health already had, and `record_step` counts that.

**The cost.** If the time that was heard had stood still in a hidden pause, the doubt now outlasts the node that kept it, and takes `accept-time`.

**What no node can see.** If the last node that keeps the time stops before another has heard it, that is a start of the whole cluster with fast clocks. The model still assumes that a step is recorded, so only the simulator checks that it is.

**What is open.** An independent test of this fix, `restart_variants`, lost all keys in two more ways. No fix was tried for either, for lack of time, and each has a `known_bug_…` in `clock_steps.rs`.

- The node that keeps the time is paused or cut off while the others restart. They settle on their clocks without it, and it then follows them.
- The fast clocks come part of the way back after the last keeper has restarted. The map records what they showed, and not the time that was kept, so they then pass for mended.

**The tests** are `a_step_that_nodes_meet_as_they_restart_is_not_followed` in the simulator, with the mutant `ForgetHeardTime`, and `nodes_that_restart_with_fast_clocks_do_not_follow_them_once_no_other_has_a_time`.
