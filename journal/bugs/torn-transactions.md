# After `accept-loss`, transactions are left half applied

**State:** open.

**How it shows.** `loss/torn_transactions`: after a move and the loss of one segment, 200 to 1725 of 8000 pairs that `MSET` wrote are half there.

**Cause.** A record is whole only in the segment to which it was appended. A move, a recovery and the cleaner copy its entries one by one, each as a record of its own.

**Why no fix is possible with what the log stores.** Take two histories. In one, `MSET x y` writes both keys. In the other, `SET x` and `SET y` do. After a copy, the entry of `y` has the same bytes in both,
which the test `a_copied_entry_does_not_tell_whether_it_was_part_of_a_transaction` shows. Once the segment with `x` is lost, nothing that is left tells them apart. The value of `x` is gone, so the only way not to serve
half of the first history is to delete `y`, and that deletes it in the second as well. The same holds for every entry that is not newer than the lost segment. So the only safe rule deletes all those, which is
most of the master's data, and `accept-loss` exists to keep that data.

**What else was considered.** None of these was built.

- *Keeping a record's entries together when they are copied.* That would make the script pass, but not keep the promise. If a later write to `x` is in the lost segment, and the cleaner has dropped the value that it replaced, `y` is still left without `x`.
- *Going back to the instant before the first lost write.* The cleaner has dropped the values of that instant.

**A new format could fix it,** for data that is written after the feature level has been raised. The argument above holds only for the present one. Neither design has been built.

- *A mark on each entry of a record that has several keys.* The byte for an entry's kind has room for it. A write that reads a marked key must keep the mark, or an `INCR` would carry on half of a transfer.
  After a loss, the check that removes torn collections deletes every marked key that was inherited. No half of a transaction is then served, and the script would pass. But one lost segment would take
  all of that master's keys that were ever written together with another, while the bug harms only those whose partners were in that segment. That loses far more saved writes than it repairs.
- *A list of the transaction's keys, which each of its entries has or names.* After a loss, a key is deleted if its list is gone, or if a partner has no entry that is at least as new as the transaction. That is repeated for the partners of the deleted keys.
  A partner that was deleted on purpose looks like a lost one once its tombstone has been dropped. Keeping tombstones is not needed for safety, but without them such keys are deleted needlessly.
  This design deletes much less. It needs a longer entry, memory for the lists, a sweeper for those that no entry names any more, a rule for merging them when a key is written again, and a hold on the marked keys until the check has ended.
  It changes every write of several keys, and a mistake in it would delete sound data.

**Test.** `known_bug_an_accepted_loss_leaves_transactions_half_applied` in the simulator is expected to fail.

**What an operator can do.** `accept-loss` warns of this before it acts. A snapshot has each slot at one instant, and a transaction is within one slot, so `restore --replace` of the affected keys makes the snapshot's transactions whole again.

**Attacked.** By reading only. The proof for the present format holds. An earlier claim, that no other format could help without keeping tombstones for ever, did not, and the two designs above replace it. So the bug has a fix left to try.
