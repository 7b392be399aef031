# With under four machines, the keys that trades were writing could not be read

**State:** partly fixed. It is open for a master with an unsaved write to a slot that it is taking over.

**Found by** independent tests of requests across slots and of storage, `unreadable_under_four` and `promised_keys_stay_locked`.

**How it showed.** After one crash among four machines, with `MSET`s under way, most of their keys gave `-TRYAGAIN` until a fourth machine was back, although their masters lived.

**The cause.** No master can save anything, so each trade stays in one of three states, and readers wait in all of them.

1. It has no verdict, and is aborted. But a participant settles a promise only by a write.
2. Its verdict is saved. The same holds, and the home's answer also waits for the rest of its log.
3. Its verdict is appended and not saved. It will count if a fourth machine comes, and may not if the home dies first.

Each trade also bars its masters from answering any read with the value from before an unsaved write.

`DBSIZE`, `SCAN`, `KEYS`, transactions and long reads also waited for unsaved writes, with or without trades.

**No read can simply pass the third state.** A trade counts from when it held its locks. Suppose that it has read `a` and written `b`, and that a later `SET a` was acknowledged before the crash. A reader who now gets the old `b` comes before the trade, and yet after that `SET`.
The new `b` is no better, since the verdict may never be saved. So the trade must be made never to count, or the `SET` must never have been let through.

| option | why not |
|---|---|
| Keep the locks until the verdict is saved | A crash loses them, so an heir would have to find all promises before it took a `SET`. |
| Have each read ask all parties whether a write got through | One write to any of the keys blocks them all again, and scans still wait. |
| Save the last writes on the master's own disk as the third | That weakens "three other machines". |
| Let the master give up its log, and be recovered | All three would do so at once, and stop their keys. |
| **Undo the unsaved writes** | We built only this. |

**The fix.** A head that takes no writes counts only once the store has recorded where the log ends. From then on the unsaved writes are in the master's memory alone, so it may drop them ([`stranded-writes-are-dropped`](../../docs/rules.md#stranded-writes-are-dropped)).
It does so after 0.7 s. That turns the third state into the first, and leaves nothing for any other read to wait for. In the first two states, a participant now keeps the outcome in memory, and readers go by that.

The entries that come back were garbage, and a merge may be about to take them off the disks. So they go into a side segment, which all merges wait for. If the cleaner comes to one before the drop, it is [copied aside](snapshot-while-writes-refused.md).

**The cost.** A direct client's write in flight loses its connection after about a second. It used to succeed if a fourth machine came within 10 s. A read whose reply was waiting for such a write loses its connection too.

**The tests.** `all_keys_of_trades_can_be_read_while_writes_are_refused` kills one of four nodes amid trades. It demands every kind of read after 2 s, and the same values after a restart and after another crash. It catches the mutants `KeepStrandedWrites`, which is the old code, and `TellOfDroppedWrites`.
`a_promised_key_can_be_read_while_writes_are_refused` sets up each state. It replaces the expected failure, which demanded the old value while the verdict could still count, and so was wrong by the argument above.
The log's model, in `dropping_the_unsaved_records_leaves_exactly_the_saved_ones`, drops records amid cleaning, patches and crashes. It loses data if merges do not wait.

**The audit then found a second cause.** In its scenario `refused-writes`, one read across slots had no answer for 5 s, in 5 of 5 runs. The proxy kept repeating the refused writes to its keys. Those keep their age, so they took the locks first each time, only to be refused.
A trade within `ONCE` is now refused before it locks anything if its home cannot write, and 2 of 2 runs pass. The test is `a_trade_that_cannot_save_its_receipt_locks_nothing`. By reading, the same can still happen on nearly full disks, where a trade must run to show whether it only removes.

## What is left

The master drops all or nothing, since later writes may depend on earlier ones. It drops nothing in these cases, and `status` then shows `takes no writes, and some reads wait`.

- An unsaved write was made during its slot's replay, or in a slot with a missing segment. The replay discards what that write replaces, and would have to read it again (`known_bug_a_write_during_a_replay_cannot_be_dropped`).
- The replaced entries do not fit into the free memory, or the cleaner has taken over 64 MiB of them.
