# With under four machines, the keys that trades were writing cannot be read

**State:** partly fixed. It is open for a master that has an unsaved write from during a slot's replay.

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
| Show the unsaved writes once the two other machines hold them | Reads would show what has two copies, and a receipt or a vote among those writes would turn into an `OK`. So every reply would need one of two watermarks. |
| Serve the last saved state, and keep the writes | That is the anomaly above. |
| **Undo the unsaved writes** | We built only this. |

## The lesser fixes

In the first two states, a participant keeps the outcome in memory, and readers go by that (`a_promised_key_can_be_read_while_writes_are_refused`).
`status` shows `takes no writes, and some reads wait` for a master with unsaved writes (`the_status_names_a_master_whose_writes_cannot_be_saved`).

The audit's scenario `refused-writes` found another cause. One read across slots had no answer for 5 s, in 5 of 5 runs, while the proxy kept repeating refused writes. Those keep their age, so they took the locks first each time.
A trade within `ONCE` is now refused before it locks anything if its home cannot write (`a_trade_that_cannot_save_its_receipt_locks_nothing`). An independent test's `refused_writes_starve_reads` showed the same bug, and now behaves.

## The fix that we undid

It was added in 72a277ce, and removed in 9bac1daf.

A head that takes no writes counts only once the store has recorded where the log ends. From then on the unsaved writes are in the master's memory alone, so it may drop them. It did so after 0.7 s, and closed the connections that waited for them.
That turned the third state into the first, and left nothing for other reads to wait for. Both scripts behaved, and so did the audit's scenario and 250 random seeds.

An independent test of the fix then found three faults.

- **It lost confirmed keys,** 3,340 of 4,000 in `merge_outruns_restore`. The entries that come back were garbage, and a merge may be about to take them off the disks. So they went into a side segment, for which all merges were to wait.
  We wrote that condition, and the log's model used it and showed that it is needed. But the master never asked it. The model stands in for the master, so it could not notice, and our scripted scene did not either.
  Merely adding the call may deadlock on full disks, where the side segment needs the room that only a merge frees.
- **A blocked `XREAD … $` kept the id of a dropped entry,** and missed confirmed ones (`xread_waits_behind_dropped_id`).
- **The drop was one turn of any length,** 113 ms for 170 kB of deletes.

The old bug only makes reads wait, so we undid the fix.

## The fix

The master drops its unsaved writes at the same moment as before ([`stranded-writes-are-dropped`](../../docs/rules.md#stranded-writes-are-dropped)). What has changed is how [the log](../../crates/log/src/log/stranded.rs) does it. **The drop now changes nothing on disk**, so there is no condition that the master could forget to ask, and no side segment that needs room.

- An entry that the cleaner has not touched becomes live again where it lies.
- One that it has taken from memory was copied aside, with the list of the buffers whose replicas hold it. It returns as a *composite*, which is what [patches](../patches.md) already use for a value that is whole only in memory. A composite pins those buffers, and a merge must fold it first.
- **A merge ends only when the writes that it has met are saved or dropped.** The master waited for those anyway, but after the merge had ended. So only the merges under way can have passed an entry that returns, and they fold again, the oldest first.
  At first the next merge waited too, which held up a replay in one of the port's tests. When `the_syncs_of_heads_do_not_starve_the_cleaners_copies` failed, we allowed eight pending merges in place of four. That made it worse: [the cause](syncs-starve-copies.md) was an older bug.
- A merge counts what unsaved writes have replaced when it chooses its victims. On full disks it thus still writes one segment at most.

The writes are undone from the last to the first, about 8,000 entries in a turn, so between two turns the log is as it once was. It takes no write and does no cleaning meanwhile.
A client that began to wait for a stream after the first unsaved write loses its connection. Working out its `$` again would be exact only if that came before the next `XADD`.

**The tests.**

| test | shows |
|---|---|
| `all_keys_of_trades_can_be_read_while_writes_are_refused` | whole nodes answer within 2 s, and no recovery finds a dropped write |
| `keys_outlive_a_merge_that_has_met_their_dropped_deletes` | the scene in which the first fix lost keys, on whole nodes |
| `dropping_the_unsaved_records_leaves_exactly_the_saved_ones` | the log's model, with cleaning, patches and crashes |
| `a_reader_of_a_stream_does_not_wait_behind_a_dropped_id`, `many_unsaved_writes_are_dropped_over_many_turns` | the other two faults |
| `a_wide_write_that_cannot_be_saved_does_not_keep_its_keys_from_being_read` | the scene of `long_trade_blocks_reads`, from an independent test, in which an `MSET` of 8,000 keys kept an `MGET` of them waiting |

Both scripts behave, and the audit's `refused-writes` passes with the seed that had failed.

**On real processes.** We killed or paused one of four nodes again and again, brought it back, and mostly crashed another soon after. Ten clients changed strings, hashes and lists meanwhile, half of them across slots, and every read had to show exactly a state that followed from all that was confirmed or read before.
Some runs had 8 MiB of memory, nearly full disks, or floods of small writes. In 110 outages with 243 drops, of up to 1.1 MB, no value was wrong. Half of those outages were on earlier versions of the fix. Without the fix, one of nine outages left keys unreadable.

**The costs.** If a fourth machine is missing for over about a second, the writes in flight lose their connections. They used to wait 10 s for it. So do the direct reads that wait behind them.
Every merge waits for one save before its copies begin. No message or file has changed.

## What is left

- A write from during its slot's replay cannot be dropped, and then none of that master's can (`known_bug_a_write_during_a_replay_cannot_be_dropped`). The replay has passed over the key's older entries and patches, and look-ups have taken it for settled. The replay would have to begin again, which we have not tried.
- Nor can they if the cleaner has taken over 64 MiB of what they replaced, or a replay has filled the memory that they freed.
- An independent test of the fix, `patches_stay`, found that pipelined `SETRANGE`s of 8 kB values were not dropped at a master of 32 MiB that was 42 to 60% full, in 11 of 11 runs. It did not see that with 64 or 256 MiB.
  We have not traced it, and no test shows it. By reading, each unsaved patch keeps a whole composite that the cleaner may not touch, and those leave no room for the copies that must return.
- By reading, repeated writes can still starve reads across slots on nearly full disks, where a trade must run to show whether it only removes.
