# A write costs what it changes

**Summary.** The log compares a value with its key's last one, and appends the difference as a *patch*. Only the disks have patches. Memory keeps whole values, so no reader and no type of value knows of them.

## The problem

Changing 20 bytes of a hash of 2 kB appended all of it. Three copies, the journal and the cleaner multiply each byte by about twelve, so 3,750 such writes a second took 99 MB/s of a disk of 100 MB/s. `SETRANGE`, `APPEND`, `EXPIRE` and the leaves of large collections had the same fault.

## The options

The figures in this table are calculated, for that hash in a node that is 87% full.

| option | appended for each write | what else it costs | verdict |
|---|---|---|---|
| Pages of 256 bytes. | 300 B | 18% more memory, and three look-ups for each read. | Memory is what the design exists to save. |
| A second hidden key with all changes since the whole entry. | 360 B | 10 to 18% more memory, and two look-ups and a copy for each read. A key on demand takes two reads. | It needs no change to the log. But the node would reach its limit of 95%, and go back to whole writes. |
| A hidden key for each change. | 190 B | A look-up for each patch in every read. | Reads are four fifths of the load. |
| **Patches on disk, and whole values in memory.** | 65 to 190 B | About 10 bytes for each segment of a chain. A key on demand takes up to 16 reads. | Chosen. |

Commands could say what they change, but every type would need its own kinds of patch, and a transaction would have to add them up. Comparing bytes is one rule for all, also for receipts, branches and scripts that rewrite JSON.
The comparison finds up to 16 separate edits, since a new score removes an item in one place and inserts it in another.

A request that has read no key is never compared. That spares a plain `SET` the cache misses on the old value, and keeps it from depending on an older segment.

## The cleaner

A patched value, a *composite*, pins the segments of its chain. A merge of one of them *folds* it, which is to write it whole. So cleaning has become a checkpoint: it goes round the whole entries, and the segments of old patches then cost nothing to drop.
Patches count as garbage, so the bound of 20% holds as before. A segment's score goes by all that a merge would write, since a young segment of patches can pin thirty times its size.

- **Merges used to be independent.** Once a merge has folded a value, the rest of its chain looks like garbage, although the disk needs it until that merge is done. So a merge now waits for earlier ones that have folded.
- **An unsaved composite is not folded,** because a woken master could not undo it. A hot key would always have one, so a write whose chain is being merged is appended whole.
- **Folding frees no memory by itself.** It leaves garbage in other buffers, so it gives way while compaction is behind.

## Recovery

Applying each patch as it comes would leave a whole value of garbage for each, and copy that to three disks. So a replay holds patches until their base comes, which is the usual order, or until the key is asked for or the log ends.
Held patches are outside `--memory`. They are at most the patches on disk, and mostly stand for values that have yet to take their own room.

A patch may have a quarter of its value's size, and a chain half. So a chain of a value of 500 bytes has about three patches, and only values of 2 kB reach fifteen.

After an accepted loss, a patch whose base is missing is lost too. So a lost segment can cost later writes to its keys, which it did not before.
