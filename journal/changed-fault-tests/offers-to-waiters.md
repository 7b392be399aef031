# Tests of a proxy's waiters

Nodes no longer go by vouches ([why](../offers-to-waiters.md)). No limit or seed changed.

| test | change | why |
|---|---|---|
| `a_proxys_waiter_takes_something_only_while_it_is_vouched_for` | It is now `an_element_is_offered_to_one_waiter_of_a_proxy_after_another_until_one_comes_for_it`, with the same commands. | No waiter may pop unasked, where two of three might not. |
| `a_proxys_waiter_stands_in_line_by_all_the_time_that_it_has_waited` | It pushes one by one, and expects offers in the same order. | A proxy's waiter pops by a later request. |
| the port's tests of claims | Their waiters send `CLIENT NO-HOLD ON` and a stamp, as a proxy does. Two `known_bug_` tests now pass. | The stamp tells proxies apart. |
| `a_waiter_that_is_refused_as_late_waits_on_in_its_place` | It no longer expects `CLIENT VOUCH`. | That is sent only below level 9. |
| the model `waiters` | It models offers. Nothing may be popped that was pushed after the close, where a whole term was allowed. | There is no term. |

## A second reading

It compared each test with that of add62693. All are as strict, and the first and the model are stricter.

Not listed above: `a_waiter_keeps_its_element_if_its_master_has_yet_to_read_the_vouches` has only a new name. And the expected failure for a proxy that is silent for over 2 s is not fixed. It now asserts that outcome, which is pair E of the guarantees.
