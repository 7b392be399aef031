# Dead logs take turns

These came with [dead-logs-take-turns.md](../dead-logs-take-turns.md). No limit, workload or seed of an existing scene has changed.

| test | change | why |
|---|---|---|
| The mutant `CopiesAlwaysGiveWay` | Its script makes six times as many overwrites, in six times the time. The earlier script is still a test, unchanged. | 400 overwrites no longer wait for any copy, so the mutant escaped. With more, the log on disk needs its merges. |
| The mark `ReplayOfferedEarly`, which the random seeds and the log's random test had to reach | It is replaced by `ReplayedBufferCompacted`. | A replay that is short of memory now compacts its buffers, and does not offer them. |
| `every_mutant_is_caught` | It leaves two new mutants to the log's own tests. | They need an unsaved write at one exact moment. |
| `copies_rest_only_while_they_slow_the_heads` | It demands the rest of a repair, and that of half the time beside a takeover. | A takeover's copies no longer rest for 48 times their chunks. |
| `a_move_does_not_wait_behind_all_that_a_cleaner_has_queued` | The move runs beside three merges, and not in place of the third. | Takeovers have places of their own. |

## A second reading

A reader who wrote none of this found `CopiesAlwaysGiveWay`, `every_mutant_is_caught` and the test of a move as strict as before. The test of rests is exact, but of a weaker rule. The replaced mark is as strict, but an early offer for want of handles now has no mark.
