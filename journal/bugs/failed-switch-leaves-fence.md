# A failed switch left the source refusing writes

**State:** fixed in 0.7.0.

**Found by** an independent test of 88878fe3, `moving/failed_switch_leaves_fence` and `moving/ex_master_stays_fenced`, and first by a review of the design.

**How it showed.** The link was down for 15 s after the fence went up, and the source still answered `-NOREPLICAS` 30 s after it was back. A master that was replaced in the last step refused writes after its shard had failed back.

**The cause.** The undoing tried once, only at the present masters, and then cleared the only trace of the fence.

**The fix.** The rule `fences-are-on-record`. It also closes three leads. A stalled process could raise or lift a fence after a takeover, and the check of rights could write back a value that it had read before a switch. The undoing after an error kept a writer whose unsaved changes had true deadlines, and now always takes the slots anew.

**The cost.** After a process has died in a switch's last step, the next switch needs `+client|kill` at the source, and says so. The source is reopened without it.

**Tested by** `a_server_that_misses_the_undoing_of_a_switch_is_opened_when_it_is_back` and `no_switch_follows_while_an_earlier_process_could_still_lift_its_fence`, with the model's `RaisesOffRecord`, `StrikesUnlifted` and `LeavesLinesOpen`.
