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

**Cost.**
- The items of a torn collection that were not lost go with it.
- After an accepted loss, large collections in those slots answer only when the replay and the check have ended, and take writes only when there are new copies. Such slots do not fail back early. Other keys answer on demand as before.
- While a segment is missing, a write to a large collection that may have pages in it gets `-UNAVAILABLE`, even if the pages that it needs are known.
- A deletion needs three backups. With too few machines, a takeover that has found a torn collection serves no large collection, scan or snapshot until a machine is added.
- The manifest, the recorded end and two reports have one new field each, which the last release ignores. A coordinator or a new owner of that release checks nothing.

**What remains.**
- Pages that no anchor leads to any more stay in memory, as they did before.
- An owner that replayed a segment just before its last replica was lost is told of the gap only once. If that message is lost, and the owner dies before it has made new copies, the next owner removes the torn collections with the writes that they took meanwhile.
