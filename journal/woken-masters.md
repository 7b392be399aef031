# A woken master keeps its memory

**Summary.** A quick verdict on a silent machine is sometimes wrong. The node used to drop all its keys when it woke.
Its heirs read its whole log from the disks, and the data was written three more times when the slots went back. Now
the node keeps its memory, and its slots return within milliseconds. Only the heirs' own writes move, and the old
replicas get second names instead of copies. The old log stays sealed, and the proof of its end has not changed.

We paused one of seven nodes, which had 115 MB, until some time after its slots had gone to heirs. One client used its
keys through the proxy. Disks were limited to 100 MB/s, rebalancing was on, and the machine was busy. The disks' bytes
are those of the whole cluster in 15 s, and times are from the waking. Each figure is one run.

| | wakes after | MB read | MB written | slots back, ms | all in memory, ms |
|---|---|---|---|---|---|
| no pause: scrubbing and the client | | 62 | 6 | | |
| release 0.2.0 | 50 ms | 186, 183 | 327, 321 | 1,914, 1,931 | 2,026, 2,055 |
| **now** | 50 ms | **64, 68** | **8, 10** | **25, 17** | **27, 18** |
| release 0.2.0 | 2 s | 180 | 317 | 2,435 | 2,575 |
| now | 2 s | 181, 180 | 8, 11 | 29, 18 | 75, 63 |

After 2 s the heirs have read the log already. Apart from the pause itself, the client's longest wait was 21 ms.

## The options

| design | verdict |
|---|---|
| Lift the seal, if no heir has answered yet. | Heirs answer about 10 ms after the verdict, so it would seldom apply. And every proof rests on seals being final. |
| Keep the old memory beside a new log, and replay from it. | It reads no disk, but needs twice the memory and three new copies. |
| Keep the old log as a source for good. | Tombstones could never be dropped, the cleaner could free nothing of it, and the coordinator would repair it for ever. |
| Let a digest name segments of another log. | Seals, inventories, freeing, repair and retirement all go by the log. Each would need a second case. |
| **The new log takes over the buffers, and the backups link the files.** | Built. To the rest of the protocol, a link is a copy that costs nothing. |

We built only the last.

## How it works

1. The node joins with a new log, as before, whose master takes over the old one's buffers and index. It keeps the slots
   whose oldest source is the dead log. They are *dormant*: nothing in them is served, expires or is swept.
2. It undoes every unsaved write, by the notes that [reads of saved values](saved-reads.md) already use.
3. It stages all of the old segments as side segments, under their old ids. A backup that has a complete, synced and
   checked replica makes a hard link. Any other, and one whose file system has no links, fetches an ordinary copy. That
   is also how the last head is copied.
4. Once it can save writes, it tells the coordinator. If the end is recorded, and nothing of the log was given up, each
   heir is asked for the usual offer. Its assignments then go to the woken master, with the heir as one more source.
5. That is an ordinary takeover. The memory stands for every segment that has only saved entries, so at most the last
   head is read. The heir sends only what it wrote itself, and never copies what it had replayed.
6. The sources are dropped when a digest of the new log names the linked segments.

## What had to be thought about

- **Entries beyond the end.** The master does not know the end when it wakes. Our first plan was to wait for the
  manifest and undo only what lies beyond it. But the new log needs a head at once, and would replicate those records.
  Undoing all of them and replaying the last head needs no new state.
- **Values that the cleaner has taken.** The value that an unsaved write replaced is garbage, and may be gone. Keeping
  the cleaner from such buffers would stop it under a steady load. So the key is left without an entry, and its slot is
  *in doubt*. The master then replays the dead log after all, which adds only what is missing, and so writes no more.
- **Slot epochs.** The linked entries carry the old epoch, so the slots return with that one. This is the only case in
  which an epoch is used again. It broke two things that took a new epoch for granted: the coordinator's accounts of
  direct scans, and the check by which a blocked client notices that its slot has been away.
- **Memory that was given up.** Dormant slots are dropped after 15 s, or when their heir has its own copies. A dropped
  slot's entries stay in the linked segments, and no tombstone would be kept for them. In the model, a return after
  that brings a deleted key back, even with a full replay. So a master that gets such a late return ends its log.
- **Key directories** are hashed with the id of the log that wrote the file, so an answer names that *author*. A
  backup first took the author from the file, and the runs from its cache. When a copy had just replaced a damaged link,
  they did not match, and an heir answered that a key was absent. A wide seed found that. The cache now holds both.
- **An accepted loss.** The memory would bring back what clients have seen to be gone, so nothing returns then. Before
  a loss is accepted, a woken master makes up for segments that every backup has lost.
- **The heirs' tombstones** are all still there, since an owner keeps them while it has sources. Expiries and receipts
  are entries like any other.
- **A crash or a second verdict at any step** leaves an ordinary chain of sources. The node then keeps nothing, until
  the sources have been dropped once.
- **The heirs' replay** needed no new timer. It already pauses for 150 ms after the first key can be answered, and ends
  when the slots leave. But it used to run while the old lease was waited out. With quick verdicts, simulated heirs then
  read the whole log for a pause of 110 ms, so they now pause at the start too.
- **With `rebalance` off** the slots return too, since that only cuts their recovery short. The heirs then do not put
  off their copies, so a master must wake within about a second of the end of their replay.

## What is left

- Each heir walks through all that it has replayed, to find its own writes. Until it has, the woken master asks it about
  each key once.
- Slots that the master was itself still taking over are not kept.
- The simulator's disks treat a link as a free copy, so damage there never strikes both names at once.

## How it is checked

[The model](../testing/model/src/woken.rs) follows one key through 865,000 states, and has a counterexample for each of
nine planted flaws. [Scripts](../testing/sim/tests/simulation/woken.rs) catch seven mutants, and fail each party at each
of six steps. The random seeds reach returns, links, undone writes and slots in doubt.
[A test of real processes](../crates/scatterback/tests/real/woken.rs) pauses a loaded master, counts the disks' bytes,
and then recovers the log from its links.
