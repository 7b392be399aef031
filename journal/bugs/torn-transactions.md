# After `accept-loss`, transactions were left half applied

**State:** fixed as far as the information exists. The forms under "What remains" are limits in the guarantees, and [tests show why](../changed-fault-tests/losses-and-disks.md).

**How it showed.** `loss/torn_transactions`: after a move and the loss of one segment, 200 to 1725 of 8000 pairs that `MSET` wrote were half there.

**Cause.** A record is whole only in the segment to which it was appended. A move, a recovery and the cleaner copy its entries one by one, and a copy did not show that it had been part of a transaction.

**Fix.** The rule [`no-torn-transactions`](../../docs/rules.md#no-torn-transactions), from feature level 4 on. Each entry of a record with several keys lists the others ([`ties.rs`](../../crates/keyspace/src/ties.rs)), and a write that reads the key carries the list on.
The list is in the entry itself, so it cannot be lost apart from it, and needs no sweeper. After an accepted loss, the check withholds each key that has a missing or older partner. Nothing is deleted: the key gets `-TORN` until it is
[replaced, deleted or released](../../docs/runbook.md#data-is-gone-for-good), and `status` and the node's log name it. In one run of the script, 6192 pairs were whole, 123 were gone and none was half there. The other 1685 were refused.

A write to one large collection could be torn too, if one of its pages went back to a version with as many items and bytes. The header now has the sum of the items' hashes, and a collection that does not match it is withheld
(`a_write_to_several_pages_of_one_collection_is_not_left_half_applied`). That costs 8 bytes in each write to a large collection, and a checksum of each item that is added or removed. For a list it is a checksum of each leaf that changes, before and after.

**Tests.** `an_accepted_loss_leaves_no_transaction_half_applied` and three more in the simulator's `torn.rs`, with the mutants `ServeTornTransactions` and `ChangeDropsTies`. In the client port's `torn.rs`,
`whatever_entries_are_lost_a_transaction_is_served_whole_or_not_at_all` drops random entries of random transactions. 3,000 random seeds of the simulator passed with the fix.

**Cost.**
- The entry's format has two new bits in its kind, and a list after its value. The list takes 8 bytes, and for each partner 3 bytes and what differs in its name, and 7 more for each further transaction. It is at most 129 bytes.
- A key that was only ever written alone, or has been replaced since, is stored as before. A change such as `INCR` to a key with ties copies its list.
- A list that would be too long, or would not fit the segment or the memory, is left out, and the entry only says that it has partners. Any accepted loss in that master's log withholds such a key. So it does one whose partner was deleted, renamed or expired since, once the tombstone has been dropped.
- After an accepted loss, keys with ties answer only when the check has ended, and take writes only when there are new copies. A request that reads and writes, such as `INCR`, or `GET` of a key that has just expired, waits for the check whatever its key.
- Listing the partners takes time. In the client port alone, an `MSET` of 2 keys took about 1.3 times as long as below level 4, one of 10 keys about twice, and one of 28 keys four to six times.
- A snapshot leaves out the keys that are withheld.

**What was not built.** Keeping a record's entries together would pass the script, but a later write to one key can be lost after the cleaner has dropped the value that it replaced. A mark without a list would withhold every key that was ever in a transaction.

**Attacked.** These were found and fixed, each with a test in the client port's `torn.rs` unless another place is named:
- The proxy sends a client's pipelined writes to one slot as a transaction, so plain `SET`s were tied to each other. They took more memory, and any loss withheld those of a long pipeline. It now ends such a batch with `PING batched-writes`, which nodes of every release accept
  (`writes_that_only_travel_together_are_not_tied`, and the proxy's `pipelined_writes_do_not_pass_for_a_transaction_of_the_clients`). That adds one command to each batch. A proxy of release `8b5a952` does not say so, and its batches are tied.
- After a lost `RENAME`, withholding the old key for its sum made it the newer of the two, and the check removed the right one. Collections are now withheld only after all have been checked (`the_newer_of_two_keys_keeps_their_pages_also_if_they_have_a_sum`).
- A sum of items cannot see their order, so a transaction that swapped items of a large list was served half applied. A list's sum is now of its leaves and their page numbers (`a_transaction_that_only_reorders_a_large_list_is_not_left_half_applied`).
- Pages filled the lists of a large collection's partners, so that any loss withheld those. The sum makes that needless (`the_pages_of_a_collection_with_a_sum_do_not_fill_its_partners_lists`).
- A collection that was released kept its wrong sum, and was withheld again at every later loss (`a_collection_that_was_released_is_not_withheld_again_for_the_same_loss`).
- A script that had written could return `-TORN`, which means that it had no effect (`a_scripts_own_error_never_passes_for_a_refusal`).
- `restore` without `--replace` stopped at a large key that was withheld (the loader's `a_withheld_key_counts_as_existing_and_does_not_stop_the_restore`).
- Neither the hashes nor the lists were counted as work. The hashes are now checksums, which cost no more than reading the items does, and the lists shorten the turn. No test shows this.

On real processes, 85,000 random commands and transactions went through the proxy and to Valkey, with two crashes, a drain, `DUMP`, a snapshot and a restore. All replies and values agreed, and none was `-TORN`. The client port's other tests also pass at level 4.
A segment with only unrelated keys was then lost. No served value was wrong, but 313 of 344 keys were withheld, since the workload mixes many keys in its transactions and their lists were too long. `restore --replace` brought all back. The Rust client was run only as part of `restore` and the proxy.
The proxy's ledger of moves across slots has ties too. If it is withheld, such moves from or to that slot fail until it is released. That, and the telling of owners before a loss, were only read.

**Attacked again.**
- *A second loss could take a withheld key's mark.* The key's older entry was then judged again, and passed if a client had made the lost partner anew. The check now moves the log's numbers to the next multiple of 2^46, and a partner of a later era than its tie no longer counts.
  The tests are `a_key_is_withheld_again_if_a_second_loss_takes_its_mark`, in the simulator and in the client port, and `a_key_that_a_second_loss_sets_back_is_withheld_if_the_first_took_its_partner`. No format changes.
  The cost is that a later loss also withholds sound keys whose partners were written without them since the first. Moves and recoveries spread the era to other masters. Even the first loss can withhold a key whose partner is written just before its check, if its owner has begun to check other slots.
  An era also ends after 2^46 writes, and none is begun after the 512th. Nodes of `8b5a952` took over slots with such numbers when a mixed cluster was rolled back after a loss.
- *Why 313 of 344 keys were withheld.* A key keeps a tie to every partner since it was last replaced, and each further transaction takes about 12 of the list's 128 bytes. After a dozen partners it is unlisted for good, and any loss in its master's log withholds it.
  On real processes, 2000 transfers among 100 accounts left all 100 withheld, and as many among 50 fixed pairs left none. One `DEL` of two keys in a pipeline at the proxy had the 98 `SET`s of its batch withheld.
  We found no simple way to narrow that. Old ties cannot be dropped, since a loss can take an entry of any age, and nothing that survives says which slots a lost segment held. The [manual](../../docs/runbook.md#data-is-gone-for-good) and the command now warn of it.
  The manual also shows how to release all keys at once, with `RENAME key key` for each key of a `SCAN`, which we ran.
- *The sums held.* `every_command_that_changes_a_collection_keeps_its_sum_right` runs each writing command of the five types on large collections, and the check after each.
- *Ties and sums hold no node.* `neither_ties_nor_sums_hold_the_thread_for_long` has the worst requests that we could think of, whose longest turn was 23 ms in a test build. `listing_the_partners_of_a_transaction_shortens_the_turn` shows that lists count as work.
- *The marker held.* A client can send `PING batched-writes` itself, also through the proxy, and so gives up the ties of its own transaction and nothing else. Pipelines of small and large writes ran through the proxy to nodes of `8b5a952` and to a mixed cluster.
  That every role may send `PING`, and that a batch is retried within `ONCE` with the same marker, were only read.

**The eras were attacked.**
- *An era was saved only with a write.* If an owner died before any, its successor was in the old era. A second loss could then bring back a replaced value whose partner a client had made anew.
  A digest now names its log's era, and the coordinator counts that into the dead log's highest number. An owner whose source has a gap saves a new digest before it lets the source go.
  The test is `a_loss_is_remembered_although_its_new_owners_die_before_any_write`. The cost is a new field in the digest, which is set only at level 4 and after a loss, and at most one more change of head for each assignment with a gap.
  The further digest is for an owner whose copies were all made before its check. `an_owner_that_made_its_copies_before_the_check_saves_the_new_era` fails without it.
- *Each lost log could use up an era.* The check went past the era of its own log, which an earlier check may just have raised. One power cut of nine masters used four eras, so a few in a large cluster could have used all 512.
  It now goes past the era of its sources, and that power cut uses one (`the_losses_of_one_power_cut_use_one_era`). An owner that dies between its check and its copies can still cost one more.
- *The large numbers harm no ordinary write,* By reading, entries and ties have 56 bits for a number, and messages, records and the ids of collections have 64. None is subtracted from another, or becomes a float, a metric or a reply.
  Receipts, `WATCH`, cursors, the index and key directories use none of them. Every takeover already made a log's numbers jump, and this jump uses the same code, which only ever raises them.
  For a trial, every takeover began a new era, above 2^53. The simulator's random seeds passed, and so did 340 of its other tests. The one that counts eras failed, as it must, and the rest were not run to their end. Release `8b5a952` was not run again.

**Attacked:** the era in the digest (`89212ff`), by someone who did not write it. No bug was found.
- On real processes, a slot had two losses, with three crashes of its new owners between them and three after. Two of those owners had written nothing to it. Forty counters in other slots were right at each step.
- A cluster rolled from `8b5a952` and had a loss while it was mixed. It was then rolled back, or in another run raised to level 4 and given a second loss. The counters were right after further crashes.
  In all three runs no process panicked, and no new segment appeared once the cluster was idle.
- Nine of the ten `loss/*` scripts behave. `paused_clock` fails, which is [a known issue](paused-clock.md).
- Only the simulator has a second loss bring back an older entry. That the era cannot raise a dead log's highest number above its new owners' writes was only read.

**The 513th loss.** No era is begun after the 512th, so that 2^55 numbers are left for writes. A loss then left no trace for the next one. A partner of the last era now vouches for nothing.
The test is `so_it_is_after_512_losses_when_no_era_is_left`, which was an expected failure. The cost is that each further loss withholds sound transactions too.
Someone who did not write that attacked it, in the client port and by reading, and found no bug. The loss that begins the last era spares a sound transaction. In that era, a recovery without a loss withholds nothing, and a loss spares plain keys and untouched transactions of earlier eras
(`only_a_loss_within_the_last_era_withholds_a_sound_transaction`). Of a sound pair, the key that is judged second may be served, since its partner is withheld by then. No half is shown in that way.

**Collections from below level 4.** One that became large below level 4 has no sum, so a write to several of its pages could be left half applied, even if it was made at level 4.
A loss that is checked at level 4 now withholds every large collection without a sum, and gives it one. The tests are `nor_is_a_write_to_a_collection_from_below_feature_level_4`, which was an expected failure,
`a_collection_without_a_sum_is_withheld_by_one_loss_at_level_4_and_then_has_a_sum`, and the simulator's `a_collection_without_a_sum_is_withheld_only_once_the_level_is_raised`.
- The cost is that the first such loss in a master's log withholds all its collections of that age, whatever the lost segment held. Once released, each is judged by its sum. No write costs more, and no format changes.
- On real processes, twenty large hashes were written under `8b5a952`, and one after the upgrade. The loss of a segment with other keys withheld the twenty. They were released and changed, and a second loss withheld none.
- We did not tie the header to the pages of each write. Pages have no ties, so that would miss a loss that takes the new header and one of two pages. A sweep that added the sums would narrow the cost, but a loss could still come before it.

Someone who did not write that attacked it, and found no wrong answer. Its tests fail without it. On real processes, 400 large collections of each of the five types were written under `8b5a952`, a third of them with an expiry, and so was a hash of 300,000 or a million fields.
After the upgrade, a plain crash withheld none, and a loss withheld all. So it did when the new owner was killed or told to stop during the check, and when the master's memory was full. A collection that expired meanwhile was gone.
Once released, all had their contents and expiries. They were changed, and a second loss withheld none. While the largest hash was checked, no `PING` took over 15 ms.
`a_collection_of_an_odd_shape_gets_a_sum_that_later_writes_keep_right` was added. An owner that was killed during the check had withheld some 790 keys that no log named, since a thread writes a node's lines later. The manual now says so.
The simulator's test first destroyed the segment before the upgrade, and failed on seed 11. That was the test's fault: the log was recovered during the restarts, and no loss was ever accepted. The present test passed on 60 further seeds.

**A tombstone that survives alone.** It had no ties, so its key stayed deleted while the others were served with their older values. A tombstone now lists its partners, and the check withholds each that is there and older.
The test is `a_tombstone_that_outlasts_its_transaction_has_the_keys_withheld_that_went_back`, whose first case was an expected failure. The list is the tombstone's value, which `be3a1d5` ignores. On real processes, its nodes recovered a log with such tombstones.
The cost is up to 128 bytes in each tombstone of a request that writes several keys, and a read of such a key waits for the check. The list is left out if it is longer, or if memory is short, so that a delete is never refused for its sake.

That was attacked on five real nodes of 16 MiB, which were filled with 800,000 small keys. Half were then deleted, eight at a time, also just after a crash. No delete was refused, and the next crash was recovered.
But such a tombstone is about four times its key's entry, and a node's live bytes rose from 47% to 87% until the cleaner dropped them. The check for room left out tombstones, so during a takeover the lists could take the room that its replay needed.
They no longer do (`the_lists_of_tombstones_take_no_room_that_a_takeover_needs`, which fails without that).
After the deletes, every process was rolled back to `be3a1d5`, which then took more writes, drained a node and recovered another. The count of keys was right, and none of a sample of the deleted ones came back.
That release reads a tombstone's value only to compare it with `torn`, a value that it writes itself, and no list can be that short.
In three further runs, a master wrote 600 each of `DEL`, `RENAME` and `MSET` on pairs of keys, and all other processes were rolled back. It then died and lost a segment, in one run after a move, and `be3a1d5` made the check.
No half of a pair was served, also after another crash, and 16 keys whose partners were lost were withheld. No run had a tombstone that survived alone beside an older value, which that release does not look for.

**What remains.**
- *A deletion that outlasts the rest of its transaction.* Once the cleaner has dropped the deleted value, and the transaction's entries are lost, what is left is the same, byte for byte, as a log in which the key and the transaction never were.
  In that history the other keys are sound and must be served, and in this one they must not. A check could only withhold every key, which is the state that `accept-loss` is there to end. Keeping tombstones would not help, since they can be lost too. The test is `known_bug_a_deletion_outlasts_the_rest_of_its_transaction`.
  A tombstone that survives alone has the same effect if its partner has no older value (`known_bug_a_tombstone_outlasts_a_key_that_its_transaction_made`), or if it has no list. An older value can also be read before the check has ended.
  For those, we built a check that marked the tombstone itself, so that reads of its key got `-TORN`.
  But after a move the sweeper dropped the mark, since it hid no value, and the half was served again. `DEL` also no longer freed a withheld key. A lasting mark needs a new kind of entry, for a key that is neither there nor absent.
  Even that would miss a tombstone that was dropped before the loss, which is the first case. So it was not kept.
  Once tombstones had lists, we also built a check that wrote an empty, withheld string for each listed partner that was missing. The test's read of both keys then got `-TORN`, but the deleted key alone was still served as absent.
  And the check had made up a key. `DBSIZE` counted it, and once it was released, what had been a hash was an empty string that gave `-WRONGTYPE`. Those are wrong answers too, so that was not kept either.
  In both cases clients see what they would if the whole transaction were lost and the key had vanished, which an accepted loss allows.
- *Transactions from below level 4.* No fix is possible. After a copy, the entry of `y` has the same bytes whether `MSET x y` or two `SET`s wrote it, which `a_copied_entry_tells_whether_it_was_part_of_a_transaction_only_from_level_4_on` shows.
  Once `x` is lost, nothing tells the two histories apart. The test is `known_bug_a_transaction_from_below_feature_level_4_is_left_half_applied`.
