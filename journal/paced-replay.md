# Pacing the replay, its copies, and all else that a death sets off

**Summary.** A replay now follows its link, and takes at most two thirds of the serving thread, in slices of half a millisecond.
Its new copies were slow because only four were under way, and may now fill the link. What a death makes every master do is sliced too.

## The problem

Keys answer long before a replay ends, so hardly anybody waits for it. Yet it took all that it could get.
[Among 400 nodes](where-the-time-goes.md), each heir's link was full, and its serving thread was queued for a core up to 61% of the time.
Other keys waited up to 1.3 s. The new copies had the opposite fault: they used a quarter of the link, and took 22 to 30 s.

## What paces the replay

| what | the rule | what it gains by itself |
|---|---|---|
| The link | It starts at 80 MB/s, and grows by 15% each 50 ms. It halves when three confirmations in a row are late. | Behind a simulated link of 150 MB/s, a write at the heir waits under 40 ms, and not over 20 s. On 96 machines, [an earlier form](three-zones.md) cut the median freeze from 283 to 183 ms, in one run each. |
| The thread | A slice is timed by when the next turn begins, and the next is cut to 0.5 ms, or to 0.125 while keys are looked up. It then rests for half as long. | A slice was 768 KiB whatever that took, which is 1.9 ms at 400 MB/s (computed). Not measured alone. |
| Memory | Pages are prepared for as many bytes as have been asked for. | All heirs used to fault in 32 MiB each when the manifest came, which is when the first requests wait. Not measured alone. |
| The manifest | It is decoded 512 segments at a time. | With 12,000 segments, that turn of a warm heir fell from 24 to 9 ms, in one run each of [the model](full-size.md). |
| The list of holders | The replay's schedule gets 1,024 segments in a turn. A schedule to which nothing has happened is not searched again. | The model's test of a restart among 41 nodes took 503 s, and now takes under 30. |
| A slow disk | A request to a backup that was overtaken is repeated elsewhere at once. | With two slow disks among 41, the model's last seven heirs ended 290 ms after the others. |

The copy of a dead log's end now goes in steps that double, up to eight chunks, since each step costs a round trip and a sync.

**Options for the share of the thread.**

- *A fixed rate* of 10 MB/s, as in a first trial, made a restore five times as long.
- *A count of bytes and entries,* as before, needs no clock. But page faults make one machine four times as slow as another.
- *The thread's own clock* would be exact, but the core has none, and the simulator could not replay it.
- *The time to the next turn* is what we chose. It includes the clients' work, so under load the slices come out too small. A floor of 200 MB/s makes up for that.
  A higher floor would let each long slice earn the next on a slow machine.
- *Half of the thread* would have made a replay that the thread bounds twice as long. So it gets two thirds.

**A mistake.** The first slice was the largest, and on a slow machine it earned a second of 1 ms. It is now the smallest.

**None of this has been timed on real processes yet.** So it is open whether other keys wait at most 25 ms more, and whether a restore takes at most twice as long as before.
Where the thread is the limit, it should take half as long again. Where the disks are, the model's four small clusters end within 0.1 s of their measured, unpaced times, or before them.

## Why the copies were slow

A master copied four segments at a time. Each copy needs an order, a fetch and a sync for each chunk, a closing block with two more syncs, and a report.
With segments of 256 KiB and round trips of 1.85 ms, the measured 24 MB/s are 31 segments a second, so each took about 130 ms. Neither a disk nor the link was the limit, but that window.

A takeover may now copy one segment for every four nodes, and up to 32. Those beyond the first four follow the link, by the replay's rule.
That is eight times the window among 400 nodes, so the link should be the limit there: 4.5 s for 150 MB (computed). **We have not run that on separate machines.**
Clusters of under 20 nodes are as before, since their disks are the limit. A woken master's links use the same window.

## The other turns that grew

We found these by reading, and did not time them.

| work | grew with | now |
|---|---|---|
| Each map made every master look up all holders of all its segments. | 3 × segments, twice for each death | Only if one of its backups has gone, and then 128 segments in a turn. |
| Each segment that had lost a copy was reviewed and queued in that turn. A zone takes a copy of all. | segments | Those 128, and 64 reviews in a turn. |
| Every turn looked through the staged segments that had their copies. | a takeover's or a woken master's segments | It begins with the last, which is copied last. |
| The copysets were worked out in one turn. | 12 × nodes | A thousand in a turn. |
| Each dead backup's name was sought among all nodes. | nodes × deaths | One set of names. |

While the search is under way, the master reports that it lacks copies. A segment that an inventory names is checked at once, so that no replica is freed because a dead backup is still counted.

**Still in one turn:**

- An heir builds its list of the dead log's segments from the end, and takes their holders from the manifest. With 12,000 segments those take 5 and 8 ms, in a test build on a busy machine.
- A master's candidates for backups, and its pulse's partners, are chosen anew from all nodes for each map.
- A backup lists its replicas of one log. That is 3 × segments / nodes, so it is long only in a small cluster of large masters.
- A woken master takes over its segments. It serves no slot at that time.

Moves are paced by the thread, but not by the link.
