# A brief step back leaves the cluster's time behind

**State:** fixed for steps of up to two minutes under running nodes. Longer ones are open. Release 0.4.0 does not have it.

**Found by** an independent test of [the fix that caused it](bad-time-server.md), `brief_step_back`.

**How it showed.** All clocks were an hour slow for 2 s. After 14 s, a lock of 8 s had 3,594 s to live. `status` asked for `accept-time`, which deleted 100 of 100 sessions of 30 minutes that had been set under right clocks.

**The cause.** A step back is followed at once, and the return from it is a step ahead, which needs an operator's word.

**What was considered.** Nodes could follow a prompt return to the time that they have left. But the keys that were set in between, locks among them, would then expire early with nobody's word, which `steps-need-a-word` forbids.
Holding every step back until a word would end the bug for good. But a cluster that has started with fast clocks would then go on deleting the keys of `EXPIREAT` after NTP had mended them, until an operator came.

**The fix.** A step back is held until each round has found it for two minutes. Once one node has followed, all do, so that they keep one time. `accept-time` has it followed sooner.
It is held only if some node that keeps a time has stepped itself. Otherwise one machine that has drifted ahead could hold up the right clocks of all that have restarted.

The first version also held the return from a step that an operator had just accepted by mistake, and `all_clocks_but_one_run_ahead_while_writes_are_refused` failed. Such a return is now followed at once.

An independent test, `fast_boot`, then restarted all nodes 35 s fast, and mended the clocks 4 s later. The hold kept the wrong time, and a lock of 60 s was gone after 25 s.
So nothing is held for 20 minutes after the nodes have taken their time from the clocks while they had older keys. Its test is `clocks_that_were_fast_at_a_restart_are_followed_as_soon_as_they_are_mended`.

**The cost.** If fast clocks are mended later than that, absolute deadlines, and those from before the clocks were fast, come early for two minutes more. Within those 20 minutes, a brief step back still leaves the time behind.

**The tests** are `a_brief_step_back_changes_no_lifetime` in the simulator, with the mutant `FollowBriefStepBack`, `a_brief_step_back_leaves_no_trace`, and the model's `a_brief_step_back_of_any_number_of_clocks_misleads_no_node`. What is open has `known_bug_a_long_step_back_leaves_the_time_behind`.

**A bug that the fix caused.** An independent test of the last mend, `fast_boot_staggered`, booted five nodes 35 s fast, and restarted three again before the clocks were mended. Locks of 60 s then went at 25 s, in 2 of 2 runs, where ef12d6f9 keeps them.
Only the nodes that had taken their time from the clocks knew that it was on trial. Each reading now says for how much longer it is, so a node learns that with the time. The test is `so_they_are_by_nodes_that_have_restarted_again`, with the mutant `ForgetTrialOfTime`.

**Why a long step back stays open.** Until the clocks return, an error that sets them back looks like the mending of fast ones. If the time is held, the second case loses every key of `EXPIREAT`. If it is followed, the first leaves deadlines of two times in the log, and nothing says which a key has.
To follow the return then deletes the newer keys, and to stay behind keeps the older too long. The nodes choose the latter, since it loses nothing.
We also considered setting deadlines by the later time and expiring by the earlier for as long as they differ. Nothing would go early, but after each true correction every new lock would outlive its time by the whole step. It was not built.
