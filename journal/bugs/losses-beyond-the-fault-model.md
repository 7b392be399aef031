# Four ways to lose a write that need more than two faults, or a setting

**State:** one part of K14 is fixed. K13, the rest of K14, and K19 are shown impossible to fix, and K15 is the user's choice. This also covers W16 and W19. The rest are arguments.

**Who listed them.** A reading of the journal and the manual at 6d0e8037.

## Disks that go back (K13, W19)

Take two histories. In one, the power fails just before a write. In the other, the write is acknowledged, the power fails, and each of its three disks goes back or is lost. Every byte that is left is the same, so no rule can serve in the first and refuse in the second.
By default we refuse in both, until an operator says that no disk has gone back. Heavy damage to a journal's last record is the same case: it leaves the bytes that a torn write would. A second sync for a marker only moves the question to that marker.
Either takes harm to all three copies of the write.

## A store that goes back (K14)

If the store and the nodes' disks go back together to a clean stop, the bytes are again those of an innocent history. An operator's word and `confirm-disks = "off"` are chosen, and are no defaults.

**The 4.5 s are fixed.** A standby that had the store in sight that recently takes over without the word of three silent machines. That rests on the members' wait of 5 s, which a member skipped if all others had shown it logs no better than its own.
So three old disks could take the store back within a second. If the active coordinator died then, and the master and all three backups that knew better were cut off, the standby accepted the old state.

Deleting the standby's exception is no fix. A rack that fails with the active coordinator would then need an operator, as `a_rack_that_fails_during_a_short_outage_of_the_store_needs_no_operator` shows.
Our next idea was to trust the store only while most of its members are the very processes that the standby last saw. We did not build it: it needs a new question to each member, and the fault was in the members' own special case.

**The fix** deletes that case, `may_be_behind`. Every member that finds no quorum waits 5 s, unless the cluster is new. The cost is that a restart of the whole store takes 5 s where it could take under 1 s.
`nor_does_any_member_after_all_have_restarted` shows it on real members, and failed without the fix. On a very busy machine it could pass without it.
Members that are resumed from snapshots of their memory do not restart, so nothing makes them wait. `limit_a_store_that_goes_back_within_seconds_is_trusted_while_its_witnesses_are_away` stays for that case. We had deleted it, and an independent check objected.

## `durability = "memory"` (K15)

This setting asks for an acknowledgement before any disk has the write, and is no default. After the power cut the keys get `-UNAVAILABLE`, and nothing is lost in silence.

## An end on fewer than three disks (K19), and three jurors away (W16)

An end gets two copies only while no third machine can store one. Refusing to serve until then would make no third copy either, so the same two further failures would lose the same data. Its keys then get `-UNAVAILABLE`.

Three jurors that are away may have been the backups of a later head. Serving without them could lose its writes, so the keys wait.
