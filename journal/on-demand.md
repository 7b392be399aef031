# Answering any key before the replay ends

**Summary.** A master's data is stored as a log, in segments on other nodes' disks, and after a crash other masters must
replay that log. Only recently written keys used to answer early. All others, and keys that do not exist, waited for the
whole replay. That takes 1.7 s for 3 GB among 21 nodes, and it would take ten minutes when a full cluster restarts after
a power cut. Now each segment is stored with a small *key directory*, which says which keys may be in it, and where. A
new owner loads the directories, which are about 1% of the data. It then answers any key with at most a small read from
a disk, while the replay goes on in the background. For those 3 GB, a burst of thousands of keys was answered 160 ms
after the kill.

A [watcher](watcher.md) process removes the wait for the dead master's lease. [freeze.md](freeze.md) has the measured
results, and [full-size.md](full-size.md) has those of a model of 400 and 1,000 full servers.

## The problem

The replay cannot be faster than the disks can read the log, so the freeze grew with the data. [The earlier
remedy](freeze-first-version.md) replayed the newest segments first, and served a key once nothing older could change
it. That does nothing for a player's inventory that was written yesterday. Nor does it help a key that does not exist,
since only the whole log can prove that. So a `SET NX` of a new key, a new counter and every exactly-once write waited
for the last segment.

## The options

| design | what it needs before the first cold key answers | verdict |
|---|---|---|
| Replay faster | The whole log. The disks were already 88% busy with it. | It cannot get below the time that the disks need to read the log. |
| Replay one slot first, when a client asks for it | Every segment has entries of every slot, so this reads the whole log too. | No gain without sorted segments. |
| Keep each master's index on its backups | An update of that index for each write, and for each entry that the cleaner moves. | It costs every write, for the sake of a rare event. |
| Ask every backup for each key | No loading, but a message to hundreds of backups for each request. | It fails under the burst that follows a freeze. |
| **A directory for each segment, loaded by the new owner** | About five bytes for each entry. | Built (683b11c). |

We built only the last. The others were ruled out by arithmetic.

A directory holds 20 bits of each key's hash and the number of its 4 KiB block, sorted by slot
([`directory.rs`](../crates/format/src/directory.rs)). It never leaves a key out, so it can prove that a key is absent.
Backups build directories as appends arrive, so a master that is not recovering spends no memory and no time on them.
Nothing waits for a directory to be synced, because a missing or damaged one is rebuilt from its segment
([what that costs after a power cut](after-a-power-cut.md)).

**The new owner now pulls the data.** Before, the coordinator ordered each backup to read each segment, and had to guess
which chunks were lost on their way. That was thousands of decisions in its one thread. Now it sends one *manifest*,
which lists the segments and the backups that hold them. Each new owner keeps its own schedule, and asks a second backup
when the first is late. A planned move pulls from a live master through the same code.

**Exactly-once writes got simpler.** A write's saved reply is now fetched like any other key, so `ONCE` no longer needs
[its shortcut for recoveries](rust-client.md#exactly-once-writes-had-to-wait-for-the-whole-replay).

## From the first attempt to the present design

Times are in ms from the kill. *Sample* is the time until 100 cold and absent keys have answered, and *every key* is the
time until a burst of several thousand has. Each figure is one run, on a quiet machine with 32 cores, with each disk
limited to 100 MB/s.

| sample / every key | before (39f1c40) | first attempt (683b11c) | with the changes below (bb8f465) |
|---|---|---|---|
| 21 nodes, 3 GB | - / 1,690 | 84 / 297 | 74 / 160 (with more reads of cold keys) |
| 100 nodes, 1 GB | - / 530 | 354 / 406 | 83 / 179 |
| 40 nodes, 1.5 GB, three disks at 5 MB/s | - / 500 | 125 / 279 | 118 / 231, and 74 / 192 |
| 21 nodes, 3 GB, seeks of 8 ms | not run | - / 5,720 | - / 809 (at 45ed6d8) |

- **Backups cache the blocks that they have read** (6a52b09). Keys that were written together are wanted together, and
  the same few blocks were being read hundreds of times. With 8 nodes on 8 cores, every key was back after 168 to 173 ms
  without the cache, and after 108, 82, 129 and 310 ms with it. The last of those runs was disturbed.
- **On a disk with seeks, a popular segment is read whole** (6a52b09), once reading its blocks one by one would cost
  more.
- **A dead master's slots go to fewer masters** (6a52b09), one for each 160 MB. With 27 of them for 1 GB, each had to
  connect to 99 backups and ask for 533 directories, which took longer than it saved.
- **The replay pauses for 150 ms** as soon as any key can be answered, so that the requests that have piled up get the
  disks.
- **Directories are searched in batches** (16e21ea). A look-up among 7,000 segments is bound by cache misses, which now
  overlap.
- **A slow backup no longer sets the standard for lateness** (50f63a4). A request to a backup is late after twice the
  usual time. Towards the end only the slow backups are still answering, so with a short moving average their own
  answers became the usual time, and the directories took 116 ms to load.

## Wrong guesses

- **We thought that the replay was slowing the first look-ups.** Pausing it gained nothing by itself, because the cause
  was the repeated reading of hot blocks. With the cache, the pause is a small gain among 8 nodes (108, 82 and 129 ms
  against 117, 105, 161 and 137). Among 5 nodes it was a loss in one pair of runs (336 ms against 280). It also makes
  every replay 150 ms longer.
- **We timed a backup's answer from the first sending of its request.** After an outage, that long time passed for
  slowness, and the next lost request was repeated only after 16 to 67 s. The simulator found it. TCP has the same trap,
  and Karn's rule is its cure.
- **New writes took the memory that the replay was going to need.** A master that answers at once also takes writes at
  once. So the replay's share of memory is now reserved, from the sizes in the manifest.
- **We counted blocks that had already been read** when deciding to read a segment whole. That would have read much of
  it twice, so only blocks that are still queued count.
- **We let look-ups starve the replay**, since clients wait for look-ups and not for the replay. On a busy leaderboard
  that made clients wait longer, because only the end of the replay ends the look-ups
  ([collections.md](collections.md#after-a-crash)).

## How it is checked

Each part of the rule *only-settled-keys-are-read* in [docs/rules.md](../docs/rules.md) has a mutant, a deliberate bug
that the simulator must catch. Scripted simulations ([`on_demand.rs`](../testing/sim/tests/simulation/on_demand.rs))
cover lost segments, damaged directories and a full recovery master. They also check that every byte of a directory or
block is charged to the disk's rate limit. The directory's parser is fuzzed.
