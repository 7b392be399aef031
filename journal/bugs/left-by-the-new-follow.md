# Faults of the rebuilt `follow`

**State:** fixed in 0.7.0, but for the last two, which [the known issues](../../docs/known-issues.md) have.

**Found by** an independent test of [the new switch](../switchover.md), which lost no confirmed data. The first two were found by reading. [The unfenced replicas](unfenced-replicas.md) have their own file.

| how it showed | cause | fix | test |
|---|---|---|---|
| `--promote` named slots that had stopped early or had results yet to be read back, and promoted them. | Only a slot without a position was refused. | All three kinds need `--accept-incomplete`. | `a_copy_that_has_stopped_at_a_command_outlives_its_source`, and two more |
| With that fix alone, `--promote` would have refused a sound copy after a `SORT ... STORE` across slots. | A change has one position, so the slot that was only read kept the mark of a doubt. | That slot's position is written again at once. | `a_result_that_has_been_read_back_leaves_no_doubt_in_the_slot_that_it_came_from` |
| With a Valkey hash of 80 MB under two-field `HEXPIRE`s, a restarted `follow` exited with "request is too large". | A successor doubts the whole slot, and wrote each key as one change. | It goes in parts. The first way of doing so [could lose the key](key-mended-in-parts.md). | `a_key_that_is_larger_than_any_request_is_copied_anew` |
| A slow script just after `SORT ... STORE` ended it with `BUSY`. | Every refusal of a reread was final. | Those that pass are tried again. | `a_result_is_read_back_once_the_source_is_no_longer_busy` |
| With 0.6.0's rights, a killed switch made it send `CLIENT UNPAUSE` every second. | It unpaused at every try to lift a fence. | Only at the first. | `no_switch_follows_while_an_earlier_process_could_still_lift_its_fence` |
| The advice for going back named only the master. | | It names the replicas. | in `following::switching` |
| With those rights, the next switch is refused too. | Nothing else shows that the earlier connection is closed. | None. | `known_bug_no_switch_follows_a_killed_one_without_the_right_to_close_connections` |
| 0.6.0's interrupted switch passes for a finished one. | Only recorded connections are known. | None, since it would be code only for that release. | `known_bug_an_unfinished_switch_of_0_6_0_passes_for_a_finished_one` |

Leads that nobody has followed: Sentinel's `CONFIG REWRITE` could make a failed switch's fence last, and rereads may slow the stream.
