# Slots that every survivor had handed on got no owner when their last owner died

**State:** partly fixed.

**How it showed.** Once, after `master/tombstones_never_fit`: the slot had been through every node, and its last owner was then killed. Requests got `-TRYAGAIN` until that node returned.
[That way into this state](tombstones-never-fit.md) is closed. It remained for a takeover that every survivor gives up.

**Cause.** A node that has handed slots on keeps their newest writes under the old slot epoch, as a source. A log holds a slot under only one epoch, so that node cannot be the heir.
The dead node's other slots waited too, because its heirs were chosen for all of them together.

**Fix.** If no node can inherit all of a dead log's slots, heirs are chosen for each group that has the same living sources. For slots that still have none, the node with the least data *vacates*: its own slots move away, as in a drain.
Once each of its segments has three copies, it is declared dead, which freezes no key, and joins again with a new log that inherits the slots. All of that is ordinary moves and an ordinary recovery, so no proof changes.

**Tests.** `slots_that_every_survivor_has_handed_on_get_an_owner_and_no_other_key_freezes`, and `slots_that_every_survivor_has_handed_on_do_not_hold_up_their_owners_others`.

**Cost.** The slots wait until one node's data has moved, which takes longer than 2 s unless there is little. The history shows a death of that node. If the others lack twice the room for its data, or fewer than four machines are left, the slots
still wait for another node, as under [`no-room-to-take-over`](../../docs/limits.md#no-room-to-take-over).

**What remains.** Both waits break the promise of 2 s. `known_bug_slots_that_every_survivor_has_handed_on_freeze_for_over_2_s` and `known_bug_slots_that_the_last_three_machines_have_handed_on_get_no_owner` show them.

**What was rejected, by reading only.**

- Declaring a source dead at once. That is quicker, but freezes the keys of a node that has not failed.
- Giving a source the slots under its old epoch. It has shed the entries that it had replayed, without noting that their values may still be on its disk, so a deleted key could return after a crash.
- Never handing slots to the last node that is not a source. That node may be the only one with room.

**Attacked,** in the simulator. The fix could [lose saved writes](vacated-log-short-of-copies.md), which is mended. A further crash of a node or of the coordinator, at four moments of the vacating, did no harm
(`slots_without_an_heir_get_one_although_the_coordinator_or_a_node_dies_meanwhile`). The vacating has not run on real processes.
