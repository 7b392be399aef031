# Seeds after the fixes

The hundred fixes between `3f21284` and `748f71e` had met only a few thousand random seeds. This entry records the sweeps that followed.

## The ranges of seeds

| from | story |
|---|---|
| 0 | Storms of faults under load. |
| 10^12 | Quiet stories about one slot, whose faults are set off by messages. |
| 2 × 10^12 | Wide storms. Clients also shut down their sending sides, close without a reset, and send `SETTLE`. A request that was given up must never run. There are hidden pauses, restarts beside a stray clock that the coordinators share, and keys that must live for half an hour. A node may start with twice the segment size, or with syncs where the others have none, and one seed in 23 has values of up to 200 kB. |
| 3 × 10^12 | Wide quiet stories. They have those clients and every fault of a storm, and they wait at, and hinder, every kind of message that the cluster is seen to send. |

The first two ranges mean what they did before the wide ones were added. A new message needs no entry in any list: one table in [`kinds.rs`](../testing/sim/src/kinds.rs) names those of a takeover, and all others are told apart by their variants.

## The sweeps

No seed is counted twice. They were taken in blocks from 41, 42, 43 and 44 million, from 10^12 plus 41 to 43 million, from 2 × 10^12 plus 1 to 6 million, and from 3 × 10^12 plus 1 to 7 million.

| code | storms | quiet | wide storms | wide quiet |
|---|---|---|---|---|
| `82c94cd`, whose system is that of `748f71e` | 1,000 | 3,000 | 1,200 | 5,500 |
| `623abf3` | 2,200 (1 failed) | 6,000 | 2,000 | 12,000 |
| `623abf3`, with the wider faults of `03c0f48` | 3,800 | 12,000 | 3,800 (3 failed) | 14,500 |
| `80fe2c2`, before it was rebased | 200 | 200 | 400 | 600 |
| `58f18f5` | 700 | 1,000 | 1,300 | 2,000 |
| `99c84c8` | 100 | 200 | 200 | 400 |
| `1b27565` | 1,400 | 2,200 | 2,700 | 4,000 |
| `ca5b62f` | 900 | 1,800 | 2,300 | 3,000 |
| in all | 10,300 (1 failed) | 26,400 | 13,900 (3 failed) | 42,000 |

A later sweep took 2,600 storms, 4,500 quiet stories, 2,600 wide storms and 3,000 wide quiet ones, from 61 million on in each range. None failed. It ran at `57dd67b`, and partly with the next fixes to the coordinator and to moves.

At `440e86c`, 20,000 seeds were taken from 71 million on in each range, and one failed. At `24f71d6`, 61,500 were taken from 81 million on, and one failed.
At `49b3928`, 71,500 were taken from 82 million on, and none failed. Nor did any of 96,500 from 83 million on, at release `be3a1d5`. We had meant to run 200,000 on that release, and did not.

At `f1c3988f`, 170,800 were taken from 84, 85 and 86 million on. [Five failed for one cause](bugs/mute-node-stays-silent.md), which is fixed.
In one more block of 1,000, seed 3000084030552 ran to its end, but the search for a legal order of its history had no verdict after 15 minutes. The history is legal. [The search was at fault](changed-fault-tests.md#the-simulators-search-when-a-value-is-written-twice), and the seed now passes in 0.4 s.

Five sweeps of 48,000 were then taken from 87 to 91 million on, at `5fccc5cf`, `d8894150`, `7f6c2f02`, `eeb262db` and `c794f5b1`. The first was cut short at about 46,000. Two seeds failed, both in the last:
[a paused coordinator set the time forward](bugs/paused-coordinator-sets-time.md), and [a fence was never lifted](bugs/fence-on-used-ids.md). Both pass now. None of 40,000 from 92 million on failed at `4315e2bd`, nor any of 32,000 from 93 million on at `ddeb6f8d`.

On a busy machine, a second of one core ran about 2.3 storms, wide or not, 7 quiet stories, or 4.5 wide quiet ones. `scripts/soak seeds COUNT FIRST` runs any of the ranges.

## What failed

- **2000000000096,** in a trial of the first 200 wide storms at `82c94cd`: [the coordinator's wrong clock set the cluster's time](bugs/first-clock-decides.md). It is fixed.
- **2000001002755:** [a full disk made a node doubt sound heads](bugs/journal-replaced-too-soon.md). It is fixed.
- **42001172, 2000002001989 and 2000001002681:** no coordinator took over, because it waited for `confirm-disks` and the simulated operator never gave it. In the first, all five disks had been wiped, and the operator judged by a map that seems to have been behind the store.
  In the others, the coordinator had failed while the cluster was forming, so that most nodes had never heard of it. A new cluster could thus need `confirm-disks`, since its nodes looked like ones that had lost their disks. [That is fixed](bugs/store-loses-a-commit.md), unless the nodes restart too.
  Since `69ef5b0` the simulated operator asks the coordinators what they wait for, and no later seed has failed in this way.
- **2000009000299,** in the trial with two sources below: a log's end could not be proven after two of its head's three disks had been harmed and all power was lost. That is [a stated limit](../docs/limits.md#end-cannot-be-proven), but the simulator did not excuse it.
  One of the two disks had its journal damaged just before the head was opened, and `is_known_limit` counted only harm from the opening on. [That check is corrected](changed-fault-tests.md#a-journal-that-was-damaged-before-a-head-was-opened).
- **71000513:** [a slot outgrew every node while it moved](bugs/slot-outgrows-its-move.md). It is fixed.
- **3000081051211:** [a backup kept the file of an empty head](bugs/abandoned-head-kept.md). It is fixed.

- **2000101000512,** soon after `812454fc`: [a new cluster took its date from one wrong clock](bugs/first-era-from-a-few.md). It is fixed.
- **2910 and 4357 of `e6c1d834`** [had no proven end](lagging-masters.md#the-sweeps). We replayed both there, and read their traces. Neither gave a wrong answer: the keys were refused.
  - In 2910, both spares of the head had lost their disks' contents in an earlier power cut, and the master named them all the same. A backup's disk then went back, so three jurors could show nothing. That is the open issue of juries that count on a lost disk.
  - In 4357, a head without writes had one backup, whose machine was destroyed. The master had joined again with its own disk, which shows that its old log is dead. But `is_fenced` believes that only beside an answer from the backup's address.
    Succession alone should do. We did not change it, because it loosens a fence and needs the model first. It is listed as open.

## What an accepted loss excused

A storm may leave a log incomplete for good, and the simulated operator then accepts the loss. In 750 storms that happened to 357 logs, and 63 of those met a known limit. We read what each story stops checking then.

| story | before | now |
|---|---|---|
| plain keys | Only the lost slots' keys, and only from when older values are served. | The same. |
| trades | Everything, even answers from before the loss. | All answers until the first acceptance are checked. Later ones still are not. |
| proxies | Everything, even keys of other slots. | Keys that were never written with a lost slot get every check. The others may lack a write, but show none twice, and none that was refused. |

The wider excuses had hidden nothing that we could find. With the new checks, 2,750 storms passed, and so did 3,500 wide quiet stories and the suite's other seeds.

## What else was tried

Reading found one more way to lose a write: [a second end could outrank a new owner's writes](bugs/second-end-outranks.md). It is fixed.

These held when they were run:

- 260 wide seeds that all had large values.
- 1,200 wide seeds at `99c84c8`, with the bound on an assignment's sources lowered from 64 to 2 so that it is met often. Only the seed above failed.
- 1,900 stories in which segments of a dead log were destroyed, coordinators and owners were killed, and losses were accepted. They checked that no write of a new owner was lost. The first 1,500 ran before the fix above and missed its bug, so they are weak, and were not kept.

By reading only, we found nothing in these: the dropping of tombstones during merges, replays and hand-overs; the numbers of writes during a failback; look-ups through chains of sources; receipts and `SETTLE`; the expiry watermark;
the change of heads and the freeing of segments; a backup's copies and its journal after a change of durability; and the proof of a log's end.

The simulator's clients still speak to the nodes directly, so no seed covers the proxy. Nor does a random seed check a key once its loss has been accepted.
