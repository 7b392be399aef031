# Deadlines that are dates

These came with [dated deadlines](../dated-deadlines.md). Nobody but their author has checked them yet.

| test | before | now | why |
|---|---|---|---|
| `dates_are_named_while_the_clocks_step` | It named its date 2 s after all clocks had stepped back by an hour. | It does so after 122 s. `a_client_whose_clock_has_stepped_back_too_keeps_its_key` has the old timing, and demands the same lifetime but not the same `PEXPIRETIME`. | The date is held for two minutes, as the manual of 0.5.0 says. |
| `known_bug_a_date_that_is_named_while_most_clocks_are_behind_comes_late` | an expected failure | It passes under a new name, checks both sides of the date, and has two more cases. | It is fixed. |
| the audit's `stepped-dates` | `PEXPIRETIME` could name any date, and dates could pass in any order. | It is `clocks`, with neither excuse. The former `clocks` is `clocks-at-level-8`. | It is stricter. |
| the audit's `DEL` of a refused key | Any reply passed. | Only `-UNCOUNTED` or the right count does. | It is stricter. |
| the simulator's `DEL` in a scarred slot | A count of 1 always passed. | Only `-UNCOUNTED` or the right count does. | It is stricter. |
| the simulator's check of memory | It compared each deadline with the time. | It first converts a date. | Dates are stored differently. |
| `known_bug_a_waiter_across_slots_fails_if_one_of_its_keys_gets_another_type` | scripted nodes | real nodes, and four commands | It is fixed, partly at the nodes. |
