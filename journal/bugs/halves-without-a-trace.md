# After `accept-loss`, a deletion can outlast the rest of its transaction

**State:** open. Two of its three forms are shown impossible. It covers K23, W17, and three tests of W29.

**Who found it.** A review of the expected failures that had been deleted without a fix. They are back.

| form | test | why it stays |
|---|---|---|
| The transaction was written below level 4. | `known_bug_a_transaction_from_below_feature_level_4_is_left_half_applied` | Impossible. Its entries have the same bytes as those of separate writes. |
| The tombstone is gone too, and so is the deleted value. | `known_bug_a_deletion_outlasts_the_rest_of_its_transaction` | Impossible. `a_loss_can_leave_no_trace_of_a_transaction_that_deleted_a_key` shows that a sound log has the same bytes. |
| The tombstone survives, and the key that the transaction made is lost. | `known_bug_a_tombstone_outlasts_a_key_that_its_transaction_made` | [Two earlier fixes](torn-transactions.md) gave other wrong answers. It needs a new kind of entry, for a key that is neither there nor absent. |

The review proposed to keep a tied tombstone for as long as a partner lives. We did not build that. A tombstone is appended beside its partners, so the loss that takes them mostly takes it too, which is the second form again.
And each `RENAME` or `LMOVE` that empties a key would leave up to 160 bytes for as long as its destination stays unchanged.

In the last two forms, clients see what they would if the whole transaction had been lost and the deleted key had vanished as well, which an accepted loss can always cause.
