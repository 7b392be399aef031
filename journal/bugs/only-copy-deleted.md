# `follow` deleted the only copy when its source returned empty

**State:** fixed in 0.7.0.

**Found by** an independent test of 88878fe3, `moving/stopped_copy_is_deleted` and `moving/crash_in_switch_deletes_copy`.

**How it showed.** After a stop at a command, or a crash of the source in a switch, all 1,000 keys were deleted without `--replace`.

**The cause.** The guard knew the copy's history only from the positions, which both of those forget.

**The fix.** The rule `no-guess-deletes-the-copy`. The record has each slot's origin, and a slot without one is guarded too. The guard also covers slots that a master has gained, if over 100 of their keys would go. The first version took a new master's first slot for a whole source, and would have stopped if its one key had expired meanwhile.

**The cost.** None.

**Tested by** `a_copy_that_has_stopped_at_a_command_outlives_its_source` and `so_does_one_whose_switch_has_failed_and_it_is_promoted_only_on_request`, with the model's `OriginGoesWithPosition`.
