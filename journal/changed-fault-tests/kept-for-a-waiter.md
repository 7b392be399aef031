# A delete waits longer for a waiter that was not vouched for

`later_writes_wait_briefly_for_a_waiter_that_was_not_vouched_for` demanded that a `DEL` wait, and then take the element after 250 ms. The second half is [the bug](../bugs/trim-passes-waiter.md).

`removals_wait_for_a_waiter_that_was_not_vouched_for_until_it_returns_or_closes` has the same scene. It demands that the `DEL` still waits after 9 s, and runs within 1 ms of the waiter's return or close. `a_claim_holds_up_only_removals_and_none_for_ever` checks the limits.
