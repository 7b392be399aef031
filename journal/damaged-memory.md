# Entries that are damaged in memory

**Summary.** One flipped bit in a master's memory used to be served to clients. The log's cleaner then copied the
damaged entry over its three good replicas on disk, and after a crash no recovery could get past it. Now a master checks
an entry's checksum before every use that depends on its bytes, and stops its process if the check fails. An ordinary
recovery then brings the right value back from the replicas. The check takes 3.4% of a node's processor time in a flood
of `GET`s.

## The problem

Every log entry has had a CRC-32C from the start, but only a recovery's replay looked at it. A test that flipped a bit
through `/proc/PID/mem` showed the chain of events above. Reading the code for the same kind of fault found more ways to
lose data:

| damaged field | what followed |
|---|---|
| key, key length, slot | A read found no such key. The cleaner took the entry for dead, and dropped it from the disk. |
| expiry | The sweep for expired keys deleted the key, and that deletion was saved. |
| kind | An overwritten value passed for a tombstone, so [no later tombstone was kept for it](tombstones.md), and it could return after a delete and a crash. |
| value length | The buffer's count of live bytes could reach zero early, and the cleaner stopped copying there. |
| sequence number | An older replayed entry could win over a newer write. |
| any, before it is sent | The segment's checksum was computed from the damaged bytes, so the backups accepted them. |
| any, in a segment under repair | Each backup refused the copy, and the master ordered it again for ever. |

## The options

We judged these by argument, and built only the last.

1. **Answer that key with an error, and fetch the entry from a replica.** This keeps the master alive. But a compacted
   buffer no longer says where on disk an entry is, a damaged key does not say which key to refuse, and a damaged length
   makes the rest of its buffer unreadable. It would be a second recovery mechanism, and one that almost never runs.
2. **Leave the cluster, and join it again in the same process.** Every read of the log would return an error that every
   caller has to pass up. The node would also go on as master and backup in the memory that has just failed.
3. **Stop the process.** This costs one recovery, uses only paths that run all the time, and makes the operator look at
   the machine. No request can cause it, and a replay admits no damaged entry, so the failure does not spread to the
   masters that take over.

## What is checked

The master checks the entries that it reads, scans or sends to another master, and new records on their way to its
backups. It checks every entry that the cleaner or the sweep judges, dead or alive. It checks a whole segment in memory
when a backup fails to copy it. An overwrite does not read the old value, so the cleaner now goes by a count of live
entries, which no damaged header can spoil.

The check takes time in proportion to the entry. So `STRLEN` or `TTL` of a 1 MiB value is no longer free, and counts
towards its request's [limit on work](expensive-requests.md). [speed.md](speed.md#what-later-features-cost) has the
profile.

## What is not checked

The index had no checksums at first, and its cells [now have a bit of parity](bugs/index-bit-flip.md).
Nothing scrubs memory, so damage that nobody touches waits, harmlessly, beside
three good replicas.
