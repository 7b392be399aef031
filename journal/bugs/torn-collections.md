# After `accept-loss`, large collections contradicted themselves for good

**State:** fixed.

**How it showed.** `loss/torn_collections`: `HLEN`, `LLEN`, `ZCARD` and `XLEN` said 6000 of collections with 4800 to 5700 items, `HKEYS` repeated fields, and `ZSCORE` and `ZRANGE`
disagreed. [Trims deleted new items](trim-deletes-new-items.md), [pops repeated them](new-writes-after-loss.md), [two keys shared one tree](lost-rename.md), and [restores failed](restore-after-loss.md).

**Cause.** A segment that was given up simply counted as replayed. A tree was then made of pages from different times, and a missing page read as an empty leaf.

**Fix.** The rule [`no-torn-collections`](../../docs/rules.md#no-torn-collections). The manifest says that the log has a gap, also when only its end was guessed. The new owner then walks each
large collection of those slots, as the last part of the replay ([`check.rs`](../../crates/keyspace/src/check.rs)). It compares the counts, the boundaries, the levels and the page numbers, the two trees of a sorted set,
and a stream's last id. It deletes a collection that fails, and names it in its log and to `status`. The replay ends only when those deletions are saved, so an owner that dies or hands the slots on leaves the check to the next.

A torn collection is removed and not rebuilt. What is left may have an item twice or in two versions, a list has no order to rebuild it by, and a key that exists would keep `restore` from bringing back the whole.

**Tests.** `torn.rs` in the simulator's scripts, with the mutant `KeepTornCollections`. `torn.rs` in the client port's tests drops random records, and compares each collection that survives with a fresh copy.
`an_end_that_was_guessed_counts_as_a_gap` fails if the manifest ignores a guess. `the_check_removes_no_collection_that_has_lost_nothing` fails if the check refuses a key that equals its boundary, or a stream's entry that has the last id.

**Cost.**
- The items of a torn collection that were not lost go with it.
- After an accepted loss, large collections in those slots answer only when the replay and the check have ended, and take writes only when there are new copies. Such slots do not fail back early. Other keys answer on demand as before.
- While a segment is missing, a write to a large collection that may have pages in it gets `-UNAVAILABLE`, even if the pages that it needs are known.
- A deletion needs three backups. With too few machines, a takeover that has found a torn collection serves no large collection, scan or snapshot until a machine is added.
- The manifest, the recorded end and two reports have one new field each, which release `8b5a952` ignores. A coordinator or a new owner of that release checks nothing.
  That is this bug in that release's own processes, which only their upgrade ends.

Pages that no anchor leads to any more stay in memory, as they did before.

**An owner that had not heard of the loss.** An owner may have read a segment just before it was lost. Until it heard that the loss was accepted, it took writes to collections that the next owner would remove.
The coordinator now tells the owners first, and records the loss only when each has said that it knows. If one dies before that, the operator's consent is dropped and the command fails, since that owner may have taken
writes that the operator did not know of. So no write that is sent after the loss has taken effect can go with its collection. One that is sent earlier, even while the command waits, is among the items that a torn collection takes with it.
The test is `a_write_to_an_owner_that_has_not_heard_of_the_gap_does_not_go_with_its_collection`, with the mutant `GiveUpUnannounced`. The loss takes effect one round trip later, and a living owner that the coordinator cannot reach delays it for all.
The messages `Manifest` and `Incomplete` have one new field each.

**Attacked.** An owner that had replayed the segment before it was lost was told of the gap only once. With that message lost, it acknowledged a write to a collection that the next owner would remove.
Each report now says whether the owner knows, the coordinator repeats the manifest until it does, and `accept-loss` waits for that for 60 s. Such an owner could also hand its slots back to the returned node, which
would serve without reading the dead log's manifest. A log with a gap now has no early failback. The simulator's tests are `an_owner_that_has_replayed_is_told_of_the_gap_until_it_has_heard` and
`slots_with_a_gap_do_not_fail_back_although_their_owner_had_replayed_them_before`. The test of the command's own wait is `the_command_ends_only_when_every_owner_has_heard_of_the_loss`. The cost is one more field in each of two reports. An owner of release `8b5a952` is not waited for.

The check removed no sound collection in 300 seeds of `the_check_removes_no_collection_of_an_odd_shape`, each of 1,000 steps. Each of its conditions was also compared, by reading, with every way in which a tree changes: splits, merges, a first child that goes, a root that shrinks, a lone large item, equal hashes, and `XSETID` to a lower id.
By reading too, the page sweeper does not run in a slot before the check has ended, and no collection gets the id of one whose pages have survived.

**Attacked again,** for the telling of owners before a loss. Nothing was found. In 432 simulated runs, the owner, another owner or the coordinator died up to 300 ms after the operator's word, and no write that came after the loss had taken effect was lost.
`a_loss_waits_for_a_deaf_owner_although_the_coordinator_or_another_owner_dies` is kept as a test. On real processes, the command succeeded with owners of `8b5a952` and with mixed ones.
With an owner that was stopped, it failed after 21 s, gave nothing up, and succeeded when run again. The announcement for a log whose last head is lost was not attacked.

**Against Valkey.** After each of 39 accepted losses on real processes, the collections that were left [behaved like their copies in Valkey](lost-rename.md).
