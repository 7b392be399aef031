# When a tombstone may go

A tombstone is needed while a recovery could read an older value of its key: from a buffer that is still on disk,
even if compaction has removed it from memory, or from one of the slot's sources. Dropped too soon, a deleted key
returns. Kept too long, tombstones eat the cleaner's room.

RAMCloud logs a tombstone for every overwrite too, naming the old value's segment. Here overwrites are most of the
traffic and each would cost 47 bytes more, so only deletes and expiries write one. Two rules were built instead:

- **First killer** (136ae71). Each buffer remembers the lowest sequence number that replaced one of its values.
  Tombstones below the least of those may go, and when too many are left the cleaner takes the buffer that holds
  them up. It costs 8 bytes a buffer.
- **Graves** (ec0de07, and again 05ee14e). Each buffer keeps a 4-byte fingerprint for each of its dead values
  until it is off the disk. A survey gathers them into a Bloom filter, and tombstones that are not in it may go.

Write amplification at 90% live, from `measure churn 64 512 90 ...`. Each delete is followed by a new key.

| values | keys | writes that follow a delete | first killer | graves |
|---|---|---|---|---|
| 100 B | even | 50% | 6.35 | 3.99 |
| 100 B | Zipf 0.99 | 50% | 6.50 | 2.78 |
| 100 B | Zipf 0.99 | 5% | 2.53 | 2.38 |
| 500 B | Zipf 0.99 | 50% | 3.18 | 2.46 |

One dead value in a cold buffer holds up every later tombstone under the first rule, so skew gains it nothing.
Graves were chosen. They take about a byte for each live key, which counts against `--memory`.

A sweep, not the cleaner, drops tombstones. To the cleaner a tombstone is a live entry like any other, and a
dropped one is plain garbage. When those that are still needed take over a quarter of the free room, the bound on
the disk's garbage is lowered in proportion.

Two traps, both seen on paper:

- A replayed tombstone has an old number but digs new graves, so replaying one discards the survey under way.
- A replayed value may lose to a write that is not saved yet. So a replay ends with a revision even if it kept
  nothing, and the source stays until that write is saved.

`crates/log/tests/model.rs` crashes a log at random against a model of its disk. It and the simulator both catch
the mutants `TombstoneDroppedEarly` and `TombstoneDroppedWithSources`.
