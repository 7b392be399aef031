# A brief step back leaves the cluster's time behind

**State:** open. Release 0.4.0 does not have it.

**Found by** an independent test of [the fix that caused it](bad-time-server.md), `brief_step_back`.

**How it showed.** All clocks were an hour slow for 2 s. After 14 s, a lock of 8 s had 3,594 s to live. `status` asked for `accept-time`, which deleted 100 of 100 sessions of 30 minutes that had been set under right clocks.

**The cause.** A step back is followed at once, and the return from it is a step ahead, which needs an operator's word.

**What was considered.** Nodes could follow a prompt return to the time that they have left. But the keys that were set in between, locks among them, would then expire early with nobody's word, which `steps-need-a-word` forbids.
It is safer to hold a step back for some seconds before following it. That changes the rule and its model, and was not built, for lack of time.

**The test** is `known_bug_a_brief_step_back_leaves_the_time_behind`.
