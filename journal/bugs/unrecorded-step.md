# A bad time server still deletes keys if nodes meet it as they restart

**State:** fixed, as far as any process can see the step. Release 0.4.0 has it too.

**Found by** an independent test of [the fix for a bad time server](bad-time-server.md), `unrecorded_step` (K11).

**How it showed.** Four of five nodes restarted with clocks an hour ahead, and waited in doubt. The fifth then paused for 3 s, or restarted. All 100 keys with 30 minutes to live were gone, with no `accept-time`.

**The cause.** `record_step` counts only nodes that are sure of the time, so this step never reaches the map. A node in doubt forgets with each round that it has heard a kept time. Once nobody answers with one, `may_follow` believes the wall clocks.

**What was considered.** A node in doubt could remember the kept time. That covers the pause, but not the restart: the fifth node would follow the four clocks itself, and pass their time on. So nodes in doubt must report the step, and the map must record it.

**The fix** does both. A node without a time remembers the one that it has heard, and believes no clocks that are ahead of it. It reports how far its own is ahead, in a field that its health already had, and `record_step` counts that.

**The cost.** If the time that was heard had stood still in a hidden pause, the doubt now outlasts the node that kept it, and takes `accept-time`.

**The tests** are `a_step_that_nodes_meet_as_they_restart_is_not_followed` in the simulator, with the mutant `ForgetHeardTime`, and `nodes_that_restart_with_fast_clocks_do_not_follow_them_once_no_other_has_a_time`.

## Two more ways

An independent test of that fix, `restart_variants`, lost all keys in two more ways.

- The node that keeps the time is paused or cut off while the others restart. They settle on their clocks without it, and it then follows them.
- The fast clocks come part of the way back after the last keeper has restarted. The map records what they showed, and not the time that was kept, so they then pass for mended.

**The cause** is the same. Some running process knew better, and had no way to say so: the coordinator in the first case, and four nodes in the second.

**The fix** is one rule, `Hearsay`: every process that keeps no time carries on the latest that it has heard, and passes it on. Coordinators hear it in the nodes' reports, and put it in their pings and their answers to standbys.
Nodes put it in their readings. It never sets the time, since one hidden pause could falsify it. It only bars clocks that are ahead of it. There is no new message, only three new fields.

| option | why not |
|---|---|
| Let the coordinator's wall clock bar later ones. | One slow clock would stop all lifetimes at each start. |
| Wait for every machine that was up. | A restart with one dead machine would have no time. |
| Go by the earliest report. | A report that had waited out a pause would bar right clocks until an operator came. |

These were argued, and not built.

**The cost.** If slow clocks are put right while all nodes are stopped and a coordinator runs, that now takes `accept-time`. So does a pause that all coordinators hide while all nodes are stopped. After a restart, a node that no ping reaches waits a heartbeat.

**What no process can see.** If all processes within reach have restarted, clocks that are an hour fast after a second's stop give the same disks, store and messages as right ones after an hour's. A key with a minute to live must stay in the first case, and go in the second.
A keeper that is silent meanwhile looks like a dead machine. Clocks that come part of the way back from a recorded step after such a restart are followed too.

**The tests** are in `clock_steps.rs`. The two expected failures now pass, and the mutant is `CoordinatorsForgetTime`. `no_key_expires_early_under_random_steps_restarts_and_pauses` draws steps of any clocks among restarts, pauses and cuts.
The model assumes that a step is known, so only the simulator checks that it is.

**The fix was attacked.** An independent test, `hearsay_creeps`, saw the passed-on time gain about 6 ms a second, since both ends rounded and the latest report counts. A step of 3 s was thus followed after 160 s. Each process now passes on a millisecond less. The test is `a_time_that_is_passed_to_and_fro_does_not_creep_ahead`.
The simulator then found that [one late report could bar right clocks for good](late-report-of-time.md), and an independent test that [a slow monotonic clock could too](slow-hearsay.md).
