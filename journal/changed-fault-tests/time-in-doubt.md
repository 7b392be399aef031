# Tests of a time that is in doubt

These changed when [a minority of the machines lost the right to set the time](../nobody-tells-the-time.md#what-a-review-changed).

| test | change | why |
|---|---|---|
| `machines_that_are_gone_for_good_do_not_stop_expiry` | In the case that waits two minutes, one of the five dead machines is drained first, so that the four left are half. | Four of nine deciding was the bug. `a_minority_of_clocks_expires_nothing_however_long_it_is_alone` and `a_node_without_the_time_serves_what_does_not_depend_on_it` now cover that scene. |
| The model's `wrong_clocks_can_decide_once_...` | It is gone. Every check now gives up the missing machines, and the old rule is the flaw `LetTheRestDecide`. | It showed a limit that is closed. |
| The model's property `GOES_ON` | It demands a time for half of the machines, where it did for any three. `AwaitForEver` is hunted among six machines. | This is weaker: three of seven cannot have a time that is sure to be right. |
| `the_lease_ends_in_time_while_clocks_are_slewed` | Its oldest sample is 200 ms older than the grant, and not 1,000. | An older one no longer counts at all, which a new test checks. |

## Review

A third reader compared these with the tests that they replaced.

- The test of machines that are gone, and `GOES_ON`, now demand less progress, since the old demand let a minority delete keys. The two cannot both hold, and the changelog names the price. Accepted.
- The model's check of the right time is stricter, since it always gives up the missing machines, and the deleted test's counterexample is now that of a flaw. Approved.
- The lease's test keeps its assertions. For a sample as old as the one that it has lost, the new test demands that the clock is not trusted at all. Approved.
