# One slow answer began an era tens of milliseconds ahead

**State:** fixed in 0.7.0.

**Found by** the audit (`power-cut-confirmed`), and traced by an independent test of 88878fe3 (`dates/era_begins_ahead`).

**How it showed.** The era's founder stalled for 0.18 s. `PXAT` keys then went 36 ms early in 7 of 8 clusters, and lifetimes from before a restart 32 ms early in 6 of 6.

**Cause.** A node that had waited 100 ms for the time took the middle of one slow answer. All did so, agreed with each other, and outvoted the founder. Likewise, a doubt could end on answers that were too slow to show a hidden pause or a leap.

**Fix.** Such a node keeps both bounds, votes with both, and asks again. Keys expire by the lower, and lifetimes count from the upper. See [two-bounds.md](../two-bounds.md).

**Cost.** While the bounds are wide, keys expire late by up to their width.

**Tests.** `no_slow_question_answer_ping_or_report_moves_the_time_of_a_new_era` (mutant `MiddleOfSlowAnswers`), `a_lifetime_counts_from_the_latest_that_the_time_can_be` (mutant `LifetimeFromLowerBound`), `a_key_expires_by_the_earliest_that_the_time_can_be`, and the model's `no_stall_takes_a_node_away_from_the_time_that_it_is_handed`.
