# Two tests that expected refusals

Both asserted [what has been changed on purpose](../granting-room.md).

- `a_commit_that_runs_out_of_memory_at_any_point_has_no_effect_and_gives_it_all_back` demands over five refusals at different points. Its counters kept their size, so their intents are no longer refused. Its script now also appends to each. The demands are unchanged.
- `a_restart_leaves_the_allowances_as_they_were_and_a_failure_does_not` became `allowances_outlast_restarts_coordinators_and_the_failures_that_they_left_room_for`. It demands that they end at the third failure, where it demanded that of the first.

Five expected failures now pass with their steps unchanged: the large trim, the paused node, the old manifest, the replicas without a coordinator, and the draining node.

## A helper that could not find an owner

`after_a_loss_keys_are_refused_until_they_are_restored_or_released` asks a survivor who owns a slot. If that survivor had inherited the slot itself, it rightly answered `-TORN`, which the helper took for no answer.
`Fixture::owner` now takes that, like `-UNAVAILABLE`, for the owner's own. The test's next step demands `-TORN` of the same node.
