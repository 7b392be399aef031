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
- *A format in which each entry names the other keys of its transaction.* An absent `x` may have been lost or deleted on purpose. To tell which, its tombstone must be kept for as long as `y` lives, so deleted keys would take memory without a limit.
  Deleting `y` then tears the earlier transactions that wrote `y`, and so on through all keys that were ever written together. Data that is already stored would gain nothing.

**Test.** `known_bug_an_accepted_loss_leaves_transactions_half_applied` in the simulator is expected to fail.

**What an operator can do.** `accept-loss` warns of this before it acts. A snapshot has each slot at one instant, and a transaction is within one slot, so `restore --replace` of the affected keys makes the snapshot's transactions whole again.
