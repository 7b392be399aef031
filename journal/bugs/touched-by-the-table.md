# An abandoned write undoes a pop or an `HGETEX`, and an `XACK` is dropped for another group's

**State:** fixed.

**Who found it.** Two independent tests of 88878fe3, which compared some thousands of pairs of commands with their order of sending.

**How it showed.** One short stall of a proxy was enough.

- `dates/popped_member_returns`: an abandoned `ZADD NX` or `ZINCRBY` brought back a job that `ZPOPMIN` or `ZREMRANGEBYSCORE` had taken.
- `dates/hgetex_is_undone`: an abandoned `HPEXPIRE` deleted a field that `HGETEX PERSIST` had kept.
- `ledger/unread_ack_of_other_group`: an unread `XACK` or `XDEL` was left out because another group had acknowledged that entry.

**The cause.** The table of commands said at which arguments each has its fields, and five commands told by hand which members they had taken. `HGETEX` had no such column, `XACK`'s lacked the group, and the pops left out a mark.

**The fix.** The view notes each key that a command writes, and the collections note each field, in the functions that change them (`keyspace/src/view/touches.rs`). The positions of fields and the five calls are deleted.
A write of a key that the command does not name, or that its column does not allow for, counts as replacing that key. So does a change of a hash or set for which no field was noted.

**What the table still says.** It is a floor, and two allowances.

- A write that changes nothing has only its intent: `DEL` of an absent key must still bar an older `SET`. For fields, the intent is what the command has looked up.
- No view can tell `INCR` from `GETSET`, since both read a string and put another. So a command must claim that it only adds, or only counts. Without a claim it replaces.

| option | why not |
|---|---|
| Mend the three rows. | It would be the third such repair. |
| Compare each collection before and after. | That costs its size, and misses a write that changes nothing. |
| Note every row of a stream's groups, like a hash's fields. | Each `XACK` looks up its group's row, and would meet every other. Only the pending entries are noted. |

**What it cost.** Each write notes its keys, and each delivery of a stream's entry takes a place in the ring. An unread `XACK` now gives way to a later `XCLAIM` of its entry. We did not time this.

**What the pairs found.** An abandoned `HINCRBY` added to a field that a later `HSETNX` had made. A field that `HSETNX` or `ZADD NX` really makes now counts as set.

**What failed.** The first build hashed the key for each field that was looked up. The search for expensive requests found that a key of 500 kB then held the thread for 0.7 s.

**What we left.** An abandoned `INCR` makes a key anew after a later `PEXPIRE` has ended it, and an abandoned push lands after a trim that has emptied its list. Both only add, and the later write has had its whole effect.

**The tests.** `no_abandoned_command_undoes_what_any_later_one_has_written` draws requests for every writing command from its usage line, and runs every ordered pair on each type. It reads from the keys what was undone, and knows nothing of the columns.
`a_member_that_was_popped_stays_away` has the mutant `TakenOnlyCounts`. `an_acknowledgement_meets_only_its_own_groups_entry` has the streams.
