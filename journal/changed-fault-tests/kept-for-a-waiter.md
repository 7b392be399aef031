# A delete waits longer for a waiter that was not vouched for

`later_writes_wait_briefly_for_a_waiter_that_was_not_vouched_for` demanded that a `DEL` wait, and then take the element after 250 ms. The second half is [the bug](../bugs/trim-passes-waiter.md).

`removals_wait_for_a_waiter_that_was_not_vouched_for_until_it_returns_or_closes` has the same scene. It demands that the `DEL` still waits after 9 s, and runs within 1 ms of the waiter's return or close. `a_claim_holds_up_only_removals_and_none_for_ever` checks the limits.

## A shorter claim

A claim of 10 s [stalled healthy producers](../bugs/trim-passes-waiter.md), so it now lasts 2 s. None of these tests had failed. They follow the new term, and so demand less of a claim, and more of the removal.

| test | before | now |
|---|---|---|
| `removals_wait_for_a_waiter_that_was_not_vouched_for_until_it_returns_or_closes` | still waits after 9 s | after 1.99 s |
| `a_claim_holds_up_only_removals_and_none_for_ever` | runs after 10 s | after 2 s |
| `a_paused_proxys_waiter_gets_its_job_before_a_trim` | a silence of 3.3 s | of 1.9 s |

A silence of 3 s is now the expected failure's scene.
