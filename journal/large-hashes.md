# Large hashes: whole values or pieces

The limit of 2 kB still holds. The trie of pieces has since made way for [a tree that all types share](collections.md).

A log never updates in place. With a hash as one value, changing one field of an inventory appends all of
it, to memory and to three disks. The aim was at most 4 kB for a field of a 10,000-field hash, with a small
hash as lean as a string.

## Measured

`cargo bench -p scatterback-commands` at d79f089, with 40-byte values. "Whole" is the same code with the
piece limit raised to the largest value, so it has no commit of its own. The machine was very busy (load 65
on 32 cores), and times differed by up to 2 times between runs. Pieces show the range of two runs. Bytes are exact.

| fields | HSET appends, whole / pieces | HSET, µs | HGET, µs | HGETALL, µs | in memory, bytes |
|---|---|---|---|---|---|
| 16 | 798 / 798 | 1.8 / 1.4-2.0 | 0.6 / 0.4-0.7 | 1.7 / 1.5-2.1 | 798 / 798 |
| 100 | 4,914 / 1,328 | 5.4 / 2.2-2.6 | 1.0 / 0.6-0.9 | 5.0 / 4.8-7.6 | 4,914 / 5,211 |
| 1,000 | 49,914 / 1,597 | 43 / 2.6-3.5 | 4.7 / 0.7-1.1 | 38 / 42-57 | 49,914 / 52,611 |
| 10,000 | 508,914 / 1,599 | 633 / 3.7-4.2 | 46 / 1.0-1.3 | 379 / 729-754 | 508,914 / 537,611 |

At 10,000 fields, whole values would fill a 100 MB/s disk with 200 changes a second, and could not grow
past 1 MiB. Pieces cost 6% more memory and halve the speed of `HGETALL`.

They also cost in recovery. A whole value is served as soon as its one entry is final; a hash in pieces waits
until its slot is replayed (rule 13), apart from `HLEN` and what else its key alone can answer. A test shows that
behaviour, but it was not timed.

**Chosen: whole up to 2 kB, pieces beyond.** Sessions and small inventories keep newest-first recovery and
cost two bytes a field more than a string. A test changes, adds and deletes every field of a 10,000-field
hash, with values of 1, 100 and 1,000 bytes, and no record exceeds 4,000 bytes.

## Decided on paper

- *A trie over the fields' hashes, not linear hashing.* Linear hashing bounds the average piece. The trie splits
  the one that overflows, so it bounds the largest. A directory of pieces would itself outgrow 4 kB, so
  there is none: a lookup tries the deepest level first.
- *Deleting a hash touches no piece.* The first idea was a tombstone for each in the same record. But a plain
  `SET` during replay may not look at what it overwrites, and the log expires keys without knowing their
  types, so orphans would arise anyway. One sweeper handles all cases, and `DEL` and `RENAME` take constant
  time. The price is that memory comes back a second or more later.
- *No expiry of single fields* (`HEXPIRE`). It would make each read of a piece a possible write, and needs a
  schedule of its own.

**After an accepted loss** a piece may be missing. It then counts as empty, so that the rest can be read (e530daf), and `HLEN` is too high.
When such a hash is deleted, the sweeper stops at the gap, and the pieces beyond it are never freed.
