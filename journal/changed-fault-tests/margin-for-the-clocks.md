# The margin for the clocks

These go with [margin-for-the-clocks.md](../margin-for-the-clocks.md). Nobody but their author has checked them yet.

| test | before | now | verdict |
|---|---|---|---|
| The proxies' ledger, for an undone write | It excused one by the difference of the proxies' clocks, up to 12.5 ms. | It excuses none for the clocks. | Stricter. |
| The same, for a write that is left out | Its rival could be earlier by 1 ms, the proxies' errors and the hidden pauses. | Or by twice the widest margin that a node had while the write was under way. That is read from the nodes. | Weaker, as case C now is. `the_margin_is_a_few_milliseconds_and_not_much_more_after_a_crash` keeps the margin itself from growing. |
| The scene of the mutant `DatesNeverLag` | The master crashed at once. | It crashes after 125 s, since the margin now hides that mutant for two minutes. The test still plays the old scene too. | As strict. |
| The model of late writes | It searched every eleventh scene. | It searches all, and a second model has clocks that differ. | Stricter. |

The port's rig still moves its clock by microseconds between requests, as real clocks do. `of_two_writes_with_one_date_the_confirmed_one_stays` has the equal dates that this avoids.
