# Slots that every survivor has handed on get no owner when their last owner dies

**State:** open.

**How it showed.** Once, after `master/tombstones_never_fit`: the slot had been through every node, and its last owner was then killed. Requests got `-TRYAGAIN` until that node returned.
[That way into this state](tombstones-never-fit.md) is closed. It remains for a takeover that every survivor gives up, for lack of memory or of a link.

**Cause.** A node that has handed slots on keeps their newest writes under the old slot epoch, as a source. A log holds a slot under only one epoch, so that node cannot be the heir.
The dead node's other slots wait too, because its heirs are chosen for all of them together.

**Test.** `known_bug_slots_that_every_survivor_has_handed_on_get_no_owner`.

**What was considered, by reading only.**

- Giving a source the slots under its old epoch. It has shed the entries that it had replayed, without noting that their values may still be on its disk. A tombstone could then be dropped too early, and a deleted key would return after a crash.
- Giving it a new epoch. It would have to replay from its own memory, which needs a new kind of source, and room for a second copy on a node that has just shown that it has none.
- Never handing slots to the last node that is not a source. That node may be the only one with room, so one crash would strand slots that recover today.
