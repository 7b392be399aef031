# Tests whose scripts must keep an early time

A script [now keeps its time only if its keys depend on it](../bugs/script-time-goes-back.md). Three tests set their scenes with a script that merely called `TIME`. Each now also reads a key that is named after it. No limit, wait, seed or assertion changed.

They are `a_collection_stays_whole_under_a_trade_that_outlasts_it`, `a_script_keeps_no_time_from_before_a_doubt_or_from_below_the_watermark`, and the simulator's `a_collection_does_not_expire_under_a_trade`.

An independent review of the diffs found all three as strict.
