# A dead master ran an old function after its replacement was confirmed

**What showed.** Among ten nodes, a master was cut off with its three backups. `FUNCTION LOAD REPLACE` on the other side
was answered within a second, and the master then ran the old function in 50 of 50 calls, and confirmed their writes.

**The cause.** The change waited for every node that the map calls up. A master that is declared dead goes on serving,
rightly, until three of its jurors are sealed, and gets no map meanwhile.

| option | verdict |
|---|---|
| Wait while any slot's owner is dead. | Too little. Slots that were moving away have a living owner, and the dead giver may not have heard of the move. |
| Wait while any slot has a dead owner or source. | Safe, but a dead log stays a source for up to a minute, so each crash would refuse changes for so long. |
| Ask the coordinator which logs are fenced. | A new message, and so nothing at level 8. |
| Let an heir withhold its revision until it answers. | A revision that it gave before it got the slots would still count. |
| **Let each node name the assignments that it has taken over.** | Built. That fact never becomes false, so an old answer cannot mislead. |

**The fix.** A change also waits until each assignment with a dead owner or source has an owner that says that it answers
for it. After a crash that is the length of the freeze. While a log's end cannot be proven, changes get `-INDOUBT`, and do
take effect on the living nodes. Nothing tells that case from a cut.

**Calls without keys.** A node without slots is not waited for once it is dead, and an `FCALL` without keys ran the old function there. So it did at a dead master that had been replaced, since it asked no juror.
Such a call, `FUNCTION LIST` and `FUNCTION DUMP` now count as a read of one of the node's slots, and a node without any also has a master vouch for its revision, since it may be cut off with its jurors. We first let such a node redirect them, but three old tests rightly demand that every living node answers. To wait for every dead node's seal would need a map that shows seals.
The mutant is `FunctionsNeedNoSlot`.

**What stays.** An heir of 0.5.0 does not say what it has taken over,
and is believed as before.

**The test** is `a_load_is_not_confirmed_while_a_dead_master_serves_with_the_old_library`, which also catches the mutant `FunctionsIgnoreTheDead`.
