# Two plain crashes lost writes that were acknowledged after both

**State:** fixed.

**How it showed.** `master/failback_lost_write` and the audit's `failback`. A master crashed and returned. Its idle heir began to send the slots home, and died before its first reply. A `SET` then got `OK`, and the key kept its old value for good.

**The cause.** The returned node skipped its own dead log, since the heir stood in for it, and marked that log's fence as passed. When the heir died, the dead log had to be read after all, but its fence stayed passed. So writes ran as soon as the heir's manifest came, with sequence numbers below those of the dead log, whose replay then replaced them.

**The fix.** A skipped source that must be read after all holds requests back until its own manifest has come. The rule is now written down as [`writes-outrank-sources`](../../docs/rules.md#writes-outrank-sources). The takeover tracks it apart from the fences, and the log asserts it on every append.

**The tests.** `a_write_during_a_failback_outranks_the_dead_log` loses the write with the mutant `WriteBelowSkippedSource`, which is the old code. The simulator also has *quiet seeds*, from 10^12 on, whose masters are idle and whose faults are set off by messages. `quiet_seeds_keep_every_promise` runs a thousand.

**The cost.** In this one case the slots wait for one more message from the coordinator. Each append searches a list that is empty except during a freeze.

**What failed.** Nothing. Resetting `inherited_up_to` as well would be wrong: a later hand-over would shed writes that were acknowledged before the heir died.

**Attacked.** With the one line of the fix taken out, five of the first thousand quiet seeds fail, on the two assertions about sequence numbers. The first is 1000000000038. With the fix, 500 further quiet seeds passed, and so did the script.
