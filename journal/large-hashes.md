# Large hashes: whole values or pages

**Summary.** *The limit of 2 kB that was chosen here still holds, but the trie of pages has been replaced by [a tree
that all types share](collections.md).* A master's log never updates in place. If a hash is one value, then changing one
field appends all of it, to memory and to three disks. The aim was at most 4 kB for one field of a hash with 10,000
fields, with a small hash as lean as a string. We kept hashes whole up to 2 kB, and cut larger ones into pages. Changing
one of 10,000 fields then appended 1,599 bytes instead of 508,914.

## Measurements

The figures are from `cargo bench -p scatterback-commands` at d79f089, with values of 40 bytes. Each cell has the figure
for whole values, and then for pages. Whole values were the same code with the size of a page raised to that of the
largest value, so they have no commit of their own. The machine was very busy (a load of 65 on 32 cores), and times
differed by up to 2 times between runs. The times for pages are the range of two runs. Byte counts are exact.

| fields | HSET appends, bytes | HSET, µs | HGET, µs | HGETALL, µs | in memory, bytes |
|---|---|---|---|---|---|
| 16 | 798 / 798 | 1.8 / 1.4-2.0 | 0.6 / 0.4-0.7 | 1.7 / 1.5-2.1 | 798 / 798 |
| 100 | 4,914 / 1,328 | 5.4 / 2.2-2.6 | 1.0 / 0.6-0.9 | 5.0 / 4.8-7.6 | 4,914 / 5,211 |
| 1,000 | 49,914 / 1,597 | 43 / 2.6-3.5 | 4.7 / 0.7-1.1 | 38 / 42-57 | 49,914 / 52,611 |
| 10,000 | 508,914 / 1,599 | 633 / 3.7-4.2 | 46 / 1.0-1.3 | 379 / 729-754 | 508,914 / 537,611 |

At 10,000 fields, whole values would fill a disk of 100 MB/s with 200 changes a second, and a hash could not grow past
1 MiB. Pages cost 6% more memory, and halve the speed of `HGETALL`.

Pages also had a cost in the recovery of that time. A whole value was served as soon as its newest entry had been
replayed. A hash in pages waited until its whole slot was replayed, apart from `HLEN` and whatever else its key alone
can answer. A test showed that behaviour, but we did not time it.

**We chose whole values up to 2 kB, and pages beyond.** So sessions and small inventories were still served early, and
cost two bytes a field more than a string. A test changed, added and deleted every field of a hash of 10,000 fields,
with values of 1, 100 and 1,000 bytes, and no log record exceeded 4,000 bytes.

## Decided on paper

- **The pages formed a trie over the fields' hashes, and not a linear hash table.** Linear hashing bounds the average
  page. A trie splits the page that overflows, so it bounds the largest. A directory of pages would itself outgrow 4 kB,
  so there was none, and a look-up tried the deepest level first.
- **Deleting a hash touches no page.** Our first idea was a tombstone for each page in the same record. But a plain
  `SET` during a replay may not look at what it overwrites, and the log expires keys without knowing their types, so
  orphaned pages would arise anyway. One sweeper handles all cases, and `DEL` and `RENAME` take constant time. The price
  is that memory comes back a second or more later.
- **Single fields do not expire** (there is no `HEXPIRE`). That would make each read of a page a possible write, and
  would need a schedule of its own.

## After an accepted loss

When an operator has accepted the loss of a segment, a page may be missing. It then counted as empty, so that the rest
could be read (e530daf), and `HLEN` was too high. When such a hash was deleted, the sweeper stopped at the gap, and the
pages beyond it were never freed.
