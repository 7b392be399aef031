# A coordinator's stall set the cluster's time ahead by seconds

**State:** fixed in 0.7.0.

**Found by** an independent test of 88878fe3 (`dates/stalled_coordinator_leaps_time`).

**How it showed.** All nodes but one restarted, and the coordinator stalled for 4 s with their reports on the way. All clocks were right. Lifetimes of 14 s took 10, in 5 of 5 runs.

**Cause.** The coordinator took a report of a clock for one that had just been sent. That is safe when it reads a time from a node, and wrong by the whole delay when it hands one to a node. It did that for a lone keeper's heir, for a founder whose time came from a coordinator's anchor, and for the standbys' anchors.
Delays also bore on which clock seemed to be the middle one, so a fast clock with a slow report could found an era.

**Fix.** Pings and answers to standbys carry the coordinator's clock, and reports echo it. Each conversion then has two bounds, and takes the lower. An era waits until they are close, and that wait is counted in ticks, so a stall is no part of it. See [two-bounds.md](../two-bounds.md).

**Cost.** An era begins about one round trip behind, which the pace makes up for dates. On links with a round trip of 10 ms it begins about a second later. A node of 0.6.0 sends no echo, so its reports count as before.

**Tests.** `no_slow_report_or_stall_of_the_coordinator_moves_the_time_that_it_hands_on` (mutant `ReportsTakeNoTime`), `no_slow_question_answer_ping_or_report_moves_the_time_of_a_new_era` (mutant `FoundOnSlowReports`), and the model's `no_stall_begins_an_era_ahead`.
Our first scene only stalled the coordinator, and the mutant escaped it: fresh reports had replaced the stalled ones by the next tick.
