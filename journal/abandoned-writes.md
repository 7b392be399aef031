# Abandoned writes: dates in place of guesses

**A write is dated at its door, and its key's entry keeps the date. A closed client's write is then left out only for a later write that has really met it, also after a failover.** It replaces [late-writes.md](late-writes.md).
This entry is about the rule and the master. [The guarantees](../docs/guarantees.md#an-unanswered-write) state it, with the six pairs of histories that remain. [A later entry](clocks-that-lag.md) has what the audit then found, and [another](dates-of-fields.md) gives fields their dates.

## The problem

Release 0.5.0 sorted clients by the timing of their packets, into those that had given up and those that wanted no reply. And a master forgot: it knew its last 131,072 writes, and nothing of a slot's earlier owner.
Where it did not know, it had to choose between dropping a write and undoing a newer one, so each fix traded one harm for the other. 24 files with 16 timers served this alone, and 29 known issues were left. Measured on add62693:

| | |
|---|---|
| A close at once, and a `SET` at another proxy that is undone, with no fault | 98 of 1,000 |
| A held write that undoes a confirmed `SET` after a failover | 10 of 10 |
| Unread writes of untouched keys that are dropped in an outage | 451 to 856 of 1,000 |
| Unread `INCR`s of one key that are dropped at a paused server. Valkey drops none. | 9 of 10 |

None of that breaks linearizability, and Valkey promises less. But a stock library times out, reconnects and writes again at every failover.

## The options

| option | result |
|---|---|
| No machinery, as in Valkey | It undid 259 of 578 newer values at a failover (72ec694d). |
| Epochs, or a proxy that fences itself after a pause | Reasoned: it drops all of that proxy's unread writes, and misses a healthy proxy's held ones. |
| Causal tokens without a clock | Reasoned: nothing dates what came during a pause. |
| `OK` for a write that was replaced | Reasoned: linearizability would rest on clocks. |
| **Dates at the door, kept with the keys** | A prototype brought the four figures above to zero. It kept the dates in a table that all nodes of one machine shared. |

## Where the dates lie

| choice | why, and what else we weighed |
|---|---|
| 8 bytes at an entry's end, and 16 if the key has changed since it was last replaced | One fixed field would hold the second date only as a rounded age. Rounding up drops a client's `INCR` for its own `SET`, and rounding down undoes that `SET`. A hidden entry for each write would double the work of the index. |
| The ring of the latest writes stays, and decides alone for any stamp that it covers. | It has the fields, and tells doors apart. Entries are read only for a write from before a takeover or from before the ring, so a fresh `SET` still needs no fetch during a recovery. |
| The ring is chained by buckets. | 0.5.0 indexed it when a stamp had expired. Now every write is checked, and that index would cost an insertion each time. A bucket's head has its time, so most checks read one cache line. |
| An overwrite looks up its key's old dates only if the ring has a write of that key since its date. | Otherwise its own date is the latest. |
| A write that changes nothing leaves a hidden tombstone of 40 bytes. | Writing the key's own entry again would copy its value and break a `WATCH`. An addition leaves none, since most `PFADD`s change nothing. |
| One watermark for a log, carried by digests, moves and images | The design had a hidden entry in each slot. A flush would then append 16,384 of them, and the sweeper would have to write in order to free memory. The price is that one slot's deletions count against the absent keys of the others. |
| Tombstones that hide nothing stay for 60 s, in at most an eighth of the free memory and a 32nd of the data, plus half a segment. | When they are too many, the older half goes. Dropping the newest would move the watermark to the present. |
| At full memory, a write's dates shrink to the size of its old entry's. | Otherwise the first `INCR` after a `SET` would get `-OOM`. |
| The class of a command is a column of the table of commands. | 0.5.0 had two lists of names. They took a key that a command only read for written, and `RENAME` for no overwrite. |

## What the design had wrong, or left open

- **Counting another door's write from when it runs drops the later of two unread writes**, if both doors were held up. It now counts from its client's last sign of life. The master takes that by the cluster's clock and by the door's own count of the time since, and believes the later one. So a door whose clock has stood still is safe.
- **We first allowed a 64th for drift on that count**, as elsewhere. The simulator's second check found a write dropped after holds of several seconds, where that 64th exceeded the 200 ms between two writes.
- **One date cannot be both bounds** for a full socket, so a date may lie after the last sign of life. A writer's own writes therefore never count against it in the ring.
- **The dates in entries must allow for the clocks' error** (7 bytes each at 78843790). On a busy machine, two proxies' clocks differed by up to 0.4 ms. A `SET` that followed a close within 0.1 ms then got the earlier date, and after a failover 7 to 10 of 10 were undone in some runs.
  To record the later time that the ring has would drop a client's own next write, and so would a margin for all. So each date has a byte for its door, and another door's counts from 1 ms before.
- **A stamp from the future gives only the least length of a master's hidden pause.** A write that was sent in the middle of one passed for newer than a direct write from its end. For 20 ms, such a pause now counts as 20 ms longer.
- **The table left out removals that find their members.** A trial of 131 pairs on real processes showed an abandoned `ZADD` bring back a job that `ZPOPMIN` had taken. To count any pop against any member would drop the unread jobs of a busy queue, so pops now note the members that they take.
- **We took an undated stamp's `until` for its date.** A new proxy sends zero there, so its trade seemed as old as its master, and made no older write late. Wide seed 2000000000036 showed it.
- **Times from before a master's own clock began all became zero,** and so equal. That takes a reboot, or a hidden pause soon after one, and wide seed 2000000000089 showed it. Such a write now goes by the entries.
- **After all machines had rebooted, the cluster's clock could go back,** and a held write then lay in the future of every rival (wide seed 2000000000361). A write that is dated after its own sending is now late.
- **The ring kept writes only on the node's own clock,** and an old stamp was put on that by the offset of the moment. A crystal that had gained 26 ms in 2 s hid a rival (seed 1222 of 113a1cfa), and so did a node that was 8 ms behind the proxies (1847). The ring now also has each write's date on the cluster's clock, which costs 1 MB, and looks back a 64th further.
- **A flush waited 100 ms for its digest,** since changes of head are spaced out, and 1.4 s at a `failure-timeout` of 5 s. That change now goes at once.
- **`-LATE` needs no time from the future.** We meant to return the rival's date, in case the master's clock lay behind it. But a repeat with a new sign of life is covered by the ring, and never reads an entry.
- **Dates shortened the chains of [patches](patches.md)**, since those may take half of their value. A test's scene stopped folding. The dates no longer count towards that half.
- **A lookup for each of a million keys would get a master declared dead.** Beyond 32,768 keys, a request that the ring does not cover is late without a look at the entries.

## Below feature level 9

There is no common clock, and entries have no dates. A new door writes the stamp of 0.5.0 from the same facts, and a new master reads that stamp into the new type, with one of three marks in place of the dates.
So the ring and its table serve both, and about 100 lines exist for level 8 alone. 0.5.0 could also tell from sequence numbers that a forgotten key was untouched. We deleted that, so at level 8 an unread overwrite of an existing key is dropped after 131,072 writes of other doors.

## The evidence

[The model](../testing/model/src/late.rs) has three writes, two doors, a failover and a clock that stops. The rule holds in 250 scenes with 48 million states. All 17 planted flaws have counterexamples, and so has each of the four limits that its promises state.
The simulator's [script](../testing/sim/tests/simulation/dates.rs) delivers 24 abandoned writes in a random order around crashes, restarts, wrong verdicts and floods, and demands the rule exactly. The port's test has over 50 pairs of writes, each alone, in a script and in a trade, before the deadline, after it, and after a failover.

Of 400 wide seeds, 2000000000322 left out an addition with no rival that had run (78f7b0fa). We first suspected a failed fetch of the key's dates. The cause was a trade that one master had voted for, and another had found late: a lender notes its writes when it votes. Noting them only at the verdict would let a blind write slip in between. So the ring now marks a vote with its trade, and disregards it once the promise is aborted. The traces of a share that changes nothing are stored at the vote, and still count.

## The last step

The design's last step lets a newer overwrite count before the deadline too. It closes the first case above, and is safe only if two clocks differ by less than it takes to confirm a write. Otherwise an unread write would be dropped, with no fault, for one that was confirmed just before it.
[The measurements](one-clock.md#how-close-the-clocks-are) allow it, so it is built. The widest gap was 0.19 ms against a write of 0.40 ms on loopback, 0.35 against 5.0 with 1 ms each way, and 1.4 against 6.9 with 2 ms in one direction.

A close can be followed by a write sooner than that, so the master does not rely on the clocks there. It counts the newer write by its own clock. And no stamp can have been sent after it arrived, which bounds the lead of the older write's door by its time on the way.

## What it costs

These are from release builds on three cores of a busy machine, so single runs vary by a tenth. A node's processor time is for pipelines of 500 over 200,000 keys, with values of 100 bytes. Each figure is the median of three to five runs for direct requests, and the others are two runs.

| | 0.5.0 | now |
|---|---|---|
| `SET`, ns at its master | 2,990 | 3,250 |
| `INCR` | 3,070 | 3,190 |
| `HSET` | 4,320 | 4,600 |
| `DEL` of an absent key | 1,420 | 4,150 |
| the same alone, in ms, with disks in memory | 0.13, 0.15 | 0.52, 0.60 |
| scattered `SET`s through a proxy, ns at all nodes | 17,950, 19,520 | 18,770, 19,650 |
| `SET`s of one key a second, 16 clients at one proxy | 11,500, 13,100 | 11,500, 12,100 |
| the same at two proxies | 10,300, 12,800 | 8,000, 10,300 |
| `FLUSHALL` of an empty node, in ms | 0.5, 0.7 | 1.3, 2.8 |

An entry grows by 8 or 16 bytes. The dearest change is that a deletion or overwrite which finds nothing to do is now a write, and waits for the backups' disks. Through a proxy it always was, for its receipt.
