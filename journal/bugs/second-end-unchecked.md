# After `accept-loss` of a recorded end and a change of coordinator, half of a transaction was served

**State:** fixed.

**How it showed.** In the simulator. The recorded end had a transaction that was never saved, and a new owner changed one of its keys. An operator gave up that end, and the coordinator died when it had forgotten it.
The next coordinator proved an earlier end, which lacked the transaction. The next owner served the changed key without the other, and not `-TORN`.

**The cause.** Only the coordinator that the operator had asked knew that the new end replaced another. Its successor recorded the end as complete, so nobody checked the keys or the collections.

**The fix.** An end counts as a gap if the log's record has a highest number already, which only an earlier end can have put there.

**The test.** `a_second_end_is_checked_for_torn_transactions_whichever_coordinator_finds_it` fails without the fix.

**The cost.** None.

**Attacked.** The test fails without the fix. But an end that release `8b5a952` recorded has no such number, so after [`--later-writes-too`](second-end-outranks.md) and a change of coordinator, the keys and collections still went unchecked.
The log's record now also names the end that was given up. `a_second_end_is_checked_although_8b5a952_recorded_the_first` fails without that.

**That change was attacked,** by reading only. A plain crash cannot be taken for a gap: only an operator's consent sets the new field, or removes an end that has left a highest number.
But an earlier coordinator ignored the field and dropped it, and the second end then passed for a first, even if a new coordinator found it.

**The lost end now stays in the record** until the second replaces it, and the field only marks it as given up. An earlier coordinator therefore waits for the lost end, as if nobody had accepted anything.
`a_second_end_is_checked_although_an_earlier_release_takes_over_before_it_is_found` fails without that, with a mutant in place of that release. The cost is that the operator must then run `accept-loss` again.
A coordinator of `8b5a952` still has nothing checked after any loss, as [for collections](torn-collections.md).

**That was attacked** (e26136bc) by reading, and held. The record has no new field. Release `be3a1d5` demands that an end never changes only of what it proposes itself, and `8b5a952` not at all, so both load a store in which one end follows another.
Only `valid_end` is consulted in a recovery, and recording the second end clears the mark, so we found no state in which a log is stuck. No real earlier coordinator was run on such a record.
