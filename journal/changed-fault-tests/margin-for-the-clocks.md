# The margin for the clocks

These go with [margin-for-the-clocks.md](../margin-for-the-clocks.md). Nobody but their author has checked them yet.

| test | before | now | verdict |
|---|---|---|---|
| The proxies' ledger, for an undone write | It excused one by the difference of the proxies' clocks, up to 12.5 ms. | It excuses none for the clocks. | Stricter. |
| The same, for a write that is left out | Its rival could be earlier by 1 ms, the proxies' errors and the hidden pauses. | Or by twice the widest margin that a node had while the write was under way. That is read from the nodes. | Weaker, as case C now is. `the_margin_is_a_few_milliseconds_and_not_much_more_after_a_crash` keeps the margin itself from growing. |
| The scene of the mutant `DatesNeverLag` | The master crashed at once. | It crashes after 125 s, since the margin now hides that mutant for two minutes. The test still plays the old scene too. | As strict. |
| The model of late writes | It searched every eleventh scene. | It searches all, and a second model has clocks that differ. | Stricter. |

The port's rig still moves its clock by microseconds between requests, as real clocks do. `of_two_writes_with_one_date_the_confirmed_one_stays` has the equal dates that this avoids.

## A second reading

A reader who wrote none of this found the ledger's check for undone writes and the model stricter. The scene of `DatesNeverLag` is as strict, and so are two changes that came with [the two bounds](../two-bounds.md): the mutant `KeepOwnTime` also drops the bounds, and a script in `trade_progress.rs` rounds `TIME` down.

**The check for left-out writes is weaker than we said.** `margin_of` takes any node's margin at any time, and has no bound while a clock is unplaced. It should take that of the write's master, at the write's dates. That is not mended.

The two histories of a shared pause hold if the master hears no unpaused node meanwhile. The `limit_` test plays only the second.
