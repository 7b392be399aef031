# When a tombstone may be dropped

**Summary.** A master's data is a log, so a delete is recorded as a *tombstone* entry. The tombstone is needed for as
long as a recovery could read an older value of its key from disk. If it is dropped too soon, the deleted key returns.
If it is kept too long, tombstones eat the room that the log's cleaner needs. We built two rules for dropping them, and
chose the one that keeps a 4-byte fingerprint of each dead value that is still on disk. With many deletes and skewed
keys, it writes each byte 2.78 times where the other rule, which keeps only one sequence number for each buffer, wrote
it 6.50 times.

## The problem

An older value may be in a segment that is still on disk, even if compaction has removed it from memory. It may also be
in the log of the slot's earlier owner, while the slot still depends on that log.

RAMCloud logs a tombstone for every overwrite too, and names the old value's segment in it. Here overwrites are most of
the traffic, and each would cost 47 bytes more. So only deletes and expiries write a tombstone, and we need another way
to know when it may go.

## The options

- **One sequence number for each buffer** (136ae71). Each buffer remembers the lowest sequence number that replaced one
  of its values. Tombstones below the least of those numbers may go. When too many are left, the cleaner takes the
  buffer that holds them up. This costs 8 bytes a buffer.
- **A fingerprint for each dead value** (ec0de07, and again 05ee14e). Each buffer keeps a 4-byte fingerprint of the key
  of each of its dead values, until the buffer's segments are off the disk. Each sweep first
  gathers them into a Bloom filter, and tombstones whose keys are not in the filter may go.

The table has the write amplification of a log that is 90% live, from `measure churn 64 512 90 ...`. Each delete is
followed by a new key.

| values | keys | writes that follow a delete | sequence numbers | fingerprints |
|---|---|---|---|---|
| 100 B | uniform | 50% | 6.35 | 3.99 |
| 100 B | Zipf 0.99 | 50% | 6.50 | 2.78 |
| 100 B | Zipf 0.99 | 5% | 2.53 | 2.38 |
| 500 B | Zipf 0.99 | 50% | 3.18 | 2.46 |

Under the first rule, one dead value in a cold buffer holds up every later tombstone, so that rule gains nothing from
skew. We chose fingerprints. They take about a byte for each live key, which counts against `--memory`.

## How it works with the cleaner

A background sweep drops tombstones, and the cleaner does not. To the cleaner, a tombstone is a live entry like any
other, and a dropped one is plain garbage. When the tombstones that are still needed take over a quarter of the free
room, [the bound on the disk's garbage](cleaning.md) is lowered in proportion, so that old values leave the disk sooner.

We saw two traps on paper:

- A replayed tombstone has an old sequence number, but it makes new dead values. So replaying one discards the filter
  of the sweep that is under way.
- A replayed value may lose to a client's write that is not saved yet. So a replay ends by publishing a new list of the
  log's segments even if it kept nothing, and the earlier owner's log is kept until that write is saved.

`crates/log/tests/log/model.rs` crashes a log at random against a model of its disk. That test and the simulator both catch
the mutants `TombstoneDroppedEarly` and `TombstoneDroppedWithSources`.
