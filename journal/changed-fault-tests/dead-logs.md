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

## Tests that were loosened, and restored

An independent test of the changes for filled disks read their tests too, and found three weaker than before. None of the three changes had been recorded.

| test | what the reader found | now |
|---|---|---|
| `copies_finish_on_well_filled_disks_after_restarts_of_everything_in_a_row` | It has the set-up and final condition of the expected failure, and five restarts are harder than three. But it allowed 65 s in place of 60, and checked nothing after the third. | It allows 60 s, and runs with three restarts and with five. |
| `heir_dies_before_it_reports_its_copies` | 1de159da removed the demand that no segment of the source is left on any disk. | It is back, but for the disk of an heir that was killed and stays down, which can free nothing. With that disk counted, it failed in the three worlds with a killed heir that we ran, and in none of the three with an isolated one. The reader has not seen this exception. |
| `copies_outlast_the_delay_of_repairs` | 13671110 took out the filling of the disks, and raised the room in `fill_disks` from 170 segments to 260. | `nor_do_they_on_disks_that_clients_have_filled` runs it on filled disks, with both rooms. The other users of `fill_disks` still have 260, and were not run again with 170. |
