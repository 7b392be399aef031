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

## The independent check

A model that had not written the shorter claim read its diffs, and ran the port's tests against three faults.

**The old tests were not wrong, and the new ones are not as strict.** A waiter is no longer tested, or kept, through a silence of 2 to 10 s. That is a weaker promise, with a known issue and an expected failure, and its reason is sound: the longer wait made a producer write twice. The tests hold the new term tightly.

| fault | tests that failed |
|---|---|
| A claim ends 50 ms early. | `removals_wait_for_a_waiter_that_was_not_vouched_for_until_it_returns_or_closes` |
| It lasts 10 s again. | `a_claim_holds_up_only_removals_and_none_for_ever` and three more |
| It counts from the push again. | `the_waits_for_a_silent_proxys_waiters_do_not_add_up` |

The table of changes omits a later one. The scenes with a silent proxy now have it vouch until the present, where they named zero, since a claim counts from that time. So they show the whole 2 s, and a proxy that last vouched earlier has less.
