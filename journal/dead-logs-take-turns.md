# Dead logs take turns, and an heir cleans while it waits

**Summary.** A recovery answered quickly, and then left a debt that nothing bounded: new copies that were slow, a dead log that stayed whole until the last of them, and replayed garbage that the cleaner could not reach.
After 18 single crashes a cluster with disks of the manual's size took no write again. Now a takeover copies a few buffers at a time and lists them all at once, a dead heir's unlisted copies are freed, and on nearly full disks one dead log at a time gets the last room.
The reserve on a disk is about one log's share, where it was half of the disk. It has since got [a second share](bugs/repairs-on-filled-disks.md), for the replicas of a lost disk.

## The problem

Three independent tests of 88878fe3 met it: [dead logs filled the disks](bugs/dead-logs-wedge-the-disks.md), and [writes waited for replayed garbage](bugs/writes-wait-for-replayed-garbage.md). A throwaway build with a switch for each idea then showed two causes.

**Copies were slow.** A log of 180 MB among eight nodes was gone after 42 to 48 s, of which 14 were the wait for its node and 20 were rests. A backup rested up to 48 times as long as a chunk took whenever any sync was slow, whatever had caused that.
Repairs went first, also those of the very log that was about to be freed.

**An unfinished takeover's copies were of no use, and nothing gave their room back.** In a wedge the disks were 94% full, where the data needed 31. Dead logs' digests listed 54, of which up to 23 were partial copies. Files that no digest listed took 28, and the living heirs' unfinished copies 11.

## The options

These are single runs of that throwaway build, on four cores of a busy machine.

| option | result | verdict |
|---|---|---|
| No rests, and chunks of 2 MB | The crashes still wedged the disks, and other writes took three to five times as long. | Rejected. |
| No delay for a node that returns | `heirs/dead_logs_fill_disks` failed after three zones and not five, since data is copied twice. | Rejected. |
| **No rest longer than its chunk, and places of their own** | The log was gone in 3.5 s without the delay. The median write went from 1.1 to 1.6 ms. | Chosen. |
| **Compacting replayed buffers, and offering a few at a time** | The longest write fell from 6 to 8 s to under 0.1 s. | Chosen. |
| Only the oldest log copies while a disk is low | It cured the crashes. Five restarts of everything still left 6 points of the disks behind each, and wedged them at 88%. | Not enough. |
| **That, and one digest for all copies, and freeing the unlisted ones** | All scripts behaved. | Chosen. |

[full-disks.md](full-disks.md) had rejected both the freeing ("it frees little") and the turns. It frees little only while each copy joins the log as soon as it is made.

## What was built

The rules are `copies-come-in-lots`, `one-log-can-be-freed`, and the second case of `free-only-when-told`. These are the places where it differs from the throwaway build, and why.

| question | the throwaway build | now |
|---|---|---|
| What is a buffer that has its copies, but waits for the rest? | It stayed a side buffer, which could be compacted but not merged. Had it lost all three copies after that, nothing could have made them again. | The log takes it for closed, and only the master keeps it out of the digest. So a merge can replace it, as it can a woken master's segment. |
| Which log goes first? | Each heir took the oldest by the map's epochs. Those change as heirs finish, and a log that cannot be finished would have held up all others. | The coordinator names the one with the least to copy for each byte that it frees, keeps it, and passes over one that is incomplete or unreplayed for 30 s. |
| When do heirs wait? | Whenever any disk was low. | When the heir itself would refuse clients. One low disk among 400 changes nothing. |
| Which repairs wait? | All of a third copy, on a low disk. A cluster that clients had filled would have stayed at two copies after one loss. | Only while that disk holds a dead log. |
| The order to free | A `Free` with a made-up stamp. | A message of its own, which is checked and remembered like `Retired`, so that the store cannot go back to before the end. |
| A dropped write whose predecessor was compacted away | It passed for being on disk. | The writes are not dropped. The log's random test finds the loss without that. |

## What we got wrong

- **A discarded buffer needs a revision after it.** With lots, another takeover's end could use up the one revision that follows a replay. A lot whose entries had all lost to unsaved writes would then have dropped its sources before those were saved. We found that by reading, and it has a mutant.
- **Nor may such a buffer be freed at once.** The log's random test showed a snapshot that had to wait for a value which was gone. It now stays until those writes are saved.
- **A compacted buffer must forget its dead keys,** since their values never reach a disk. Otherwise their tombstones stay for as long as the buffer has no other garbage.
- **The first model let the coordinator see every head.** Freeing before the end is recorded then did no harm in it. With later heads on silent backups, it does. The model then also showed what the rule now says: a guess at such a head can name a freed segment.
- **Quicker copies ran past their limit.** A disk is measured after each segment's worth of writes, and six copies at once then took the deletes' room (`after_a_crash_on_full_disks_deletes_are_taken_and_free_them`). What was written since the measurement now counts.
- **Moves from one master shared a lot at first.** By reading, the one that ended first would have offered the other's open buffer in every turn.

## The checks

- [The model](../testing/model/src/unlisted.rs) has 304,990 states, and eight planted flaws with a counterexample each. It takes the proof of the end as given, and says nothing of the turns or the reserve.
- The log's random test runs with lots, drops and patches. [The scenes](../testing/sim/tests/simulation/dead_logs.rs) have heirs that die, wake, stop and are drained in the middle of their copies. There are nine new mutants.
- One seed in 50 also tells a story [on small disks](../testing/sim/src/small_disks.rs), which have 1.4 to 2 times the replicas' size and 56 segments. Heirs and whole clusters die during the copies up to 11 times, and every dead log must then be freed.

## Measurements

These are single runs of real processes, with a development build on four cores of a machine that was overloaded threefold. The figures before are those of the independent tests.

| script | 88878fe3 | now |
|---|---|---|
| `brink/crashes_wedge_the_disks` | 17 dead logs stay, on disks that are 94% full | none, and 33%, after 26 crashes |
| `heirs/crash_fills_sized_disks` | writes refused from 17 to 62 s | none refused, also for a zone of three |
| `heirs/dead_logs_fill_disks` | writes refused | none refused in 9 crashes of zones |
| `apart/writes_wait_for_replayed_garbage` | waits of 6 to 8 s | under 0.1 s |
| 24 crashes with lulls | 22 dead logs stay, at 94% | at most 75%, and all are freed 17 s after the last |
| five restarts of everything on disks that are 64% full | not run, since it refuses writes at 50% | at most 79%, and all 40 logs are freed in 13 s |
| a log of 190 MB is gone after, with the delay of 15 s | 42 to 48 s | 20.6 and 18.9 s, while the median write goes from 5.9 to 8.5 ms, and from 4.2 to 6.2 |

The aim for the last row was 20 s. The run that missed it had twice as much other load beside it, and a quiet machine has not been tried. A cluster of 88878fe3 also rolled under load, with crashes among the mixed builds, and every key was right.
1,000 ordinary seeds, 1,000 quiet ones and 300 wide quiet ones passed.

All scripts were run again after [the later fixes](bugs/repairs-on-filled-disks.md), once each, on three cores of a machine that was overloaded fourfold. All behaved.

| script | result |
|---|---|
| `crashes_wedge_the_disks`, and at twice the size | no dead log stays after 18 and 28 crashes |
| `crash_fills_sized_disks`, for two nodes and for a zone; `dead_logs_fill_disks` | no write is refused |
| `writes_wait_for_replayed_garbage`, also at 90% full and at the brief's rate | no write waits over 0.1 s |
| 24 crashes with lulls | at most 68%, and all logs are freed 21 s after the last |
| five restarts of everything on disks that are 61% full | at most 80%, and all logs are freed in 14 s |

The time until a log is gone was then taken on an otherwise idle virtual machine, in alternate runs. The host withheld its processors during the first of 88878fe3.

| | 88878fe3 | 1de159da |
|---|---|---|
| a log of 190 MB is gone after, s | 80.5, 42.9, 52.1 | 17.9, 17.8, 18.3 |
| the median write before the death, ms | 9.6, 1.3, 1.3 | 1.8, 1.6, 1.6 |
| the same from the end of the delay on | 9.2, 1.7, 1.6 | 2.4, 2.5, 2.5 |

On 24 rented machines at the customer's load, files took 3.7 times the live entries, and 4.5 with a fault every 16 s. That was 1ab5973c.

## The cost

- A dead log whose heirs have it all in memory keeps segments at two copies for up to 30 s, and not 3.2. On nearly full disks a third copy waits until the dead logs are freed.
- Copies disturb other writes more while they last, also those of a rebalancing move.
- Clients can fill the disks further, so less is left for whatever the reserve does not count.

## What is left

1. **Copies that had joined the log were of no use if their master died before the coordinator had dropped its sources.** That is [fixed](bugs/room-for-failures-missing.md), except under `--durability memory`.
2. **Each backup works out the reserve from its own files.** It does not count slots that have grown under several dead owners, the heads that each death leaves, or several failures at once on disks that were full already. The choice by cost prefers the logs in which the growth lies, but nothing proves that one always fits.
   The coordinator could add up what each log needs and frees, in the order of their turns, and tell the backups the highest sum.
3. **A log that is replayed but does not fit keeps its turn.** Deletes then make room, and now also shrink what has yet to be copied.
4. **Fourth replicas of a dead log,** from a repair and a backup that has returned, stay until the log is freed. So do a merge's victims that its master had no time to free.
5. **A chunk does not grow with the time of a sync.** On disks with slow syncs, that is now what limits the copies.

Seed 800253 of 88878fe3, which kept a segment for nothing, had [another cause](bugs/keeper-not-told.md).
