# A review of the changes from 6d0e8037 to 6076dc8f

A model that wrote none of them read every removed or changed line of the tests, the simulator, the models, the mutants and the audit. It ran only the test that it restored.
No mutant is gone, no test is newly ignored, and no seed or time limit of an existing test has changed.

## As strict or stricter

| tests | why |
|---|---|
| [`recovering_board` and `a_move_does_not_queue_behind_the_cleaners`](back-at-level-7.md) | Their assertions stand, at the level that users run. |
| `a_later_head_that_reached_only_a_rebooted_spare…` | Both old cases remain for a node without notes. The one answer that changed is a refusal of an unsafe proof. |
| The deleted tests and rows for level 5 and for nodes of 0.1.0 | Their code is gone, and this build runs beside neither. |
| [The refusals of keyspace events](notifications.md) | They asserted that a feature was missing. |
| [The audit of memory, and the seeds with the feed](feed.md) | Only a floor in a slot that the node serves is excused, and only seeds without a second story got one. |
| [The audit's `lost-copyset`, `cuts` and `accept-loss`](audit-0.4.0.md) | Each excuses less. Only `follow` allows the keys of positions. |
| `a_client_whose_keys_are_being_fetched_is_not_taken_for_a_slow_one`, which was not listed | Its 50 equal reads would now be merged, so it reads 50 keys of that slot. It still demands 50 requests. |
| The random test of conflicts in `written.rs`, which was not listed | It has eight writers in place of three, of which two are unsure. Its rule for the others is the same. |
| The simulator's ledger of proxies, which was not listed | It also judges each read. |
| [`write_every_type`](mirrors.md) | Its script is atomic, so a repeat that does nothing leaves the same data. |
| The simulator's network, which was not listed | Its new queue at the receiver is free unless a test sets a cost. |

## Weaker

| test | what is no longer checked |
|---|---|
| `a_wait_from_which_ticks_may_be_missing_counts_as_long` | It made 8 to 14 ms of ticks count as giving up, for every command and level. Its successor tries more stalls, but accepts an unsure sender. That one runs commands that only add, and below level 7 a proxy runs all. |
| `only_a_client_that_has_waited_has_given_up…` | It demanded that a client which closes at once is vouched for, however late that is seen. That now holds only `by_ticks`, and the rest is an expected failure. |

Both follow from [a decision](../stalled-ticks.md), so they are not restored.

## Restored

[The new test of quotas](quotas.md) allowed the known limit in any number of its 12 seeds. It now allows two, as the like test of proxies does, and passes.

## The promises

| promise | change |
|---|---|
| A client that closes at once has its writes run. | Weaker. They can get `-LATE`, which is a known issue. |
| A write that was given up replaces no newer value. | Stronger at level 7, where no stall of the ticks defeats it. But `XADD` counts as only adding even if it trims. For such commands, and at a proxy below level 7, the ticks must show 15 ms and not 8. |
| No key is ever evicted. | Only under a quota with `EVICT`, which an admin must set. |
| What `accept-loss` withholds | It includes the trades that were made beside the missing segment. Those used to be refused. |

A late `INCR` is no wrong answer, since an unanswered write may take effect at any later time.
