# Entries that are damaged in memory

**Summary.** One flipped bit in a master's memory used to be served to clients. The cleaner then copied it over its three
good replicas, and after a crash no recovery could get past it. Now a master checks an entry's checksum before every use
that depends on its bytes, and stops its process if the check fails. An ordinary recovery brings the right value back.

## The problem
Every entry has had a CRC-32C from the start, but only replay looked at it. A test that flipped a bit through
`/proc/PID/mem` showed the chain above. Reading the code for the same kind of fault found more ways to lose data:

| damaged field | what followed |
|---|---|
| key, key length, slot | A read found no such key. The cleaner took the entry for dead, and dropped it from the disk. |
| expiry | The sweep deleted the key, and that deletion was saved. |
| kind | An overwritten value passed for a tombstone and left no grave, so it could return after a delete and a crash. |
| value length | The buffer's count of live bytes could reach zero early, and the cleaner stopped copying there. |
| sequence number | An older replayed entry could win over a newer write. |
| any, before it is sent | The head's checksum was computed from the damaged bytes, so the backups accepted them. |
| any, in a segment under repair | Each backup refused the copy, and the master ordered it again for ever. |

## Options
These were judged by argument, and only the last was built.

1. **Answer that key with an error, and fetch the entry from a replica.** This keeps the master alive. But a compacted buffer
   no longer says where on disk an entry is, a damaged key does not say which key to refuse, and a damaged length makes the
   rest of its buffer unreadable. It needs a second recovery mechanism that would almost never run.
2. **End the incarnation, and join again in the same process.** Every read of the log would return an error that every caller
   has to pass up, and the node would go on as master and backup in the memory that has just failed.
3. **Stop the process.** It costs one recovery, uses only paths that run all the time, and makes the operator look at the
   machine. No request can cause it, and replay admits no damaged entry, so it does not spread to the recovery masters.

## What is checked
Reads, scans, exports to another master, records on their way to the head's backups, and every entry that the cleaner or the
sweep judges, dead or alive. A segment in memory is checked when a backup fails to copy it. An overwrite does not read the old
value, so the cleaner now goes by a count of live entries, which no header can spoil.

The check takes time in proportion to the entry, so `STRLEN` or `TTL` of a 1 MiB value is no longer free, and is charged
to its request.

The index has no checksums. A damaged cell can make a key look absent, though a merge then stops rather than drop its entry.
Nothing scrubs memory either: damage that nobody touches waits, harmlessly, beside three good replicas.
