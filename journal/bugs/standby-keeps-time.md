# Fast clocks deleted keys although a standby had kept running

**State:** fixed, if the standby is heard within a heartbeat of the nodes' return. Release 0.4.0 follows any such clocks.

**Found by** an independent test of b26302bf on real processes, `standby_keeps`.

**How it showed.** All nodes and two coordinators restarted with clocks an hour ahead, while one standby ran on. If a restarted coordinator won the takeover, all 100 keys with 30 minutes to live were gone.

**The cause** was a gap in [the fix for an unrecorded step](unrecorded-step.md). A standby told its time only in the pings of its own attempt to take over, so the winner never learnt it. And the winner's first ping, which had no time, ended the nodes' wait for one.

**The fix.** A standby tells the active coordinator its time. A restarted node that finds no kept time waits out its first round, whatever the pings say. It is pinged often meanwhile, since it takes no writes.

A coordinator heeds standbys only until four heartbeats after it has first heard a time. Later they only echo it, which would keep it from following a time that has gone back.

| option | why not |
|---|---|
| Wait for every coordinator. | One dead machine would leave the cluster without a time. |
| Wait for several heartbeats. | Each restart of a whole cluster would refuse requests. Those of the first round are held. |

These were argued, and not built.

**The cost.** After a restart of all nodes, requests are held for up to a heartbeat longer. One message has a new field, which 0.4.0 ignores.

**What no process can see.** A standby that is silent for that round looks like a dead one, as `known_bug_fast_clocks_are_followed_if_the_last_standby_is_heard_too_late` shows.

**The test** is `so_does_one_that_loses_the_takeover_to_a_restarted_coordinator` in the simulator's `clock_steps.rs`, with the mutants `IgnoreTimeOfStandbys` and `AwaitNoStandby`.

**An independent test** lost no key in 20 rounds, and found the cost to be larger than it sounds. A heartbeat is 16/7 of `failure-timeout`, and a restart of all nodes and coordinators always pays it, even with one coordinator.
The first read came after 0.95 s by default, where it had taken 0.18 s, and after 11.6 s with a timeout of 5 s. Meanwhile `status` blames the backups. We kept the fix, and have not shortened the wait (`known_bug_nothing_is_served_for_a_heartbeat_after_a_restart_of_everything`).
A standby whose machine was suspended, and which resumes in that round, now also leaves the cluster waiting for `accept-time` (`stale_standby`), as `known_bug_a_standby_that_was_suspended_bars_right_clocks_after_a_restart_of_all_others` shows.
