# Keys expired up to 30 ms late after power cuts

**State:** fixed in 0.7.0. It came with [the two bounds](../two-bounds.md).

**Found by** the audit's `power-cut-confirmed`, which allows 5 ms, with the seeds 71011, 71021 and 71023 on a starved machine.

**A wrong guess.** The coordinators logged eras with bounds of about 1 ms, so we blamed the nodes' bounds alone, and mended those. All three seeds still failed. Only a trace of one node's offset from its wall clock showed the rest:

| after power cut | its guess | its bounds |
|---|---|---|
| none | -1 to 1 ms | 1 ms wide |
| 1 | -12 ms | 1 ms wide |
| 2 | -23 ms | 32 ms wide, for 1.8 s |
| 3 | -31 ms | 6 ms wide |

## The era began behind

Only the coordinators' machines kept running, so their anchors carried the time. Those are the least that the reports allow, which under load is about 10 ms too little. The logged bounds left that out.
The pace wins back 0.5 ms in a second, but no anchor notes that for a minute, so the lags added up.

| option | against |
|---|---|
| Ask until the anchors are close. | A standby's has two delays in it, and a bound wanders by 1 ms in a second. Under load it would never end (argued). |
| Begin where the wall clocks are, within the anchors' bounds. | A wall clock that is slightly fast would shorten lifetimes. |
| **Begin at the least, and step the calendar.** | Chosen. Lifetimes stay safe, and dates go where the pace would have taken them. |

The step is to where most wall clocks are, if that is over 2 ms and at most 0.1 s ahead. It is no more than the anchors' bounds and the pace since they were made explain.
With the bounds alone, two of the three seeds still failed, by 7 to 16 ms. With the pace, and the founder's own wall clock for the last 2 ms, the steps of one run were 9, 9 and 8 ms, and dates were within 2 ms.

**Cost.** The step moves the `EXPIRETIME` of a key with a lifetime, which does end that much later. If most clocks are up to 0.1 s fast, dates follow that far at once, and not over minutes.

## A deadline between the bounds

A request took such a key for alive. Now it waits until the lower bound has passed the deadline, as it waits for the jurors. It goes by the upper bound of when it began to wait, and so does the input behind it. Otherwise a hash with a deadline in each millisecond would hold it for ever.

**Cost.** Such a request waits for up to the width of the bounds, and at most 0.1 s. With bounds under 1 ms nothing waits.

**Left.** Jobs and requests across slots do not wait. An era that begins before most nodes are back, or while their reports are still slow, has no step or too small a one.
Two scenes for the simulator failed to make the anchors lag, because one quick report is enough for a close anchor. So the step has only a unit test and the audit.

**Tests.** `dates_make_up_for_anchors_from_slow_reports_and_lifetimes_do_not`, `a_request_waits_for_a_deadline_that_lies_between_the_bounds` (mutant `AliveBetweenBounds`), and `a_pipeline_waits_once_for_the_deadlines_that_may_have_passed_before_it_came`.
