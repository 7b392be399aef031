# A busy collection in a recovery

**Summary.** After a crash, requests for a very large and busy sorted set should wait 200 ms at most. They still wait 1 to 3 s on a busy machine.
A trace shows that the new owner's one thread is saturated, and gives under half of its time to requests. Four remedies shortened no wait by more than the noise, so none was kept then. [Release 0.4.0](#release-040) took two up again, and still misses the aim.

All runs were on eleven cores of a machine whose load was 75 to 200. They show where the time goes, and could not show a gain of less than about twofold. No run had a wrong answer.

## Is it worse than 0.2.0?

Two runs of `f7d9c90f` had stalled for 1.8 and 3.3 s, against 1.25 s. We suspected [jobs](jobs.md), which start again for each key that they lack.
That was wrong: the set's new owner began no job in any traced run with direct clients, and one or two with the proxy.

These are all runs of *leaderboard*, in order. "Main" is a release build of `f1da6353` with counters, and switches for the remedies below.

| build | longest wait, ms | all in memory, ms | |
|---|---|---|---|
| `d3938b0e` | 3,805 | 4,241 | This was a development build, with its checks on. |
| 0.2.0 | 1,083 | 2,798 | |
| main | over 5,000 | 7,723 | We ran tests on three of its cores, by mistake. Clients gave up 12,586 requests. |
| main with forerunners | 1,482 | 3,589 | After the recovery, other keys once waited 1,036 ms, which is unexplained. |
| main | 2,168 | 4,017 | The host withheld 5% of its time. |
| 0.2.0 | 3,434 | 4,177 | |
| main | 1,487 | 3,132 | |

So 0.2.0 differs more from itself than from main's two comparable runs. A small regression is not ruled out.

## Where the time goes

Each node logged counters every 50 ms, with its thread's time on a core and in the run queue ([three traces](data/busy-collections.txt)). At the set's new owner:

- **The thread is hardly ever idle until the replay ends.** In the last run it ran for 2.0 s of 3.1 s, and waited 1.05 s for a core.
- **A turn takes 5 to 8 ms even with a whole core.** About 40% of that is the replay with the look-ups, and 20 to 40% is requests with their dry runs. So requests are answered hardly faster than they come, and the backlog stays.
- **The replay does not give way.** It earns 300 MB/s for the time since its last turn, up to 512 KiB. So after any turn of over 1.7 ms it gets the most, which makes the next turn long too.
- **A backup's answer takes two turns or more, or 10 to 20 ms,** and at first 1,500 look-ups queue for 256 questions. One request needs four to nine answers in a row.
- **Later, some connection stops in most turns,** for a page that no dry run has asked for. About a quarter of all look-ups end without a question, and still hold their request for a turn.

## What was tried

To fit more runs in, these had 300 MB and 300,000 members, under the same 20,000 requests a second.

| | longest wait, ms | all in memory, ms |
|---|---|---|
| 0.2.0 | 634, 926 | 1,110, 1,326 |
| main | 1,270, 728 | 1,735, 1,332 |
| a turn of the replay counts entries as well as bytes (`0af0d7a5`, removed by `1c4f7ccc`) | 1,086 | 2,643 |
| forerunners (`702393e1`, removed by `69a14e29`) | 1,113 | 1,303 |
| both | 774 | 2,018 |
| the replay earns 30 MB/s (not committed) | 770, 834 | 1,603, 1,669 |
| that with forerunners | 816 | 1,768 |
| 2,048 questions at once (not committed) | 1,185 | 1,599 |

Through the proxy, main's longest waits were 1,261 and 879 ms, and those of other masters' keys 862 and 448 ms. The second run shared cores with tests. With forerunners they were 821 and 542 ms, against 43 ms outside the fault.
So healthy keys are delayed too. We did not trace whether that happens in the proxy or on its link to the new owner.

A *forerunner* is the node's copy of a waiting request, which gets another dry run whenever its page has come. With it, a request that was refused finds all its pages when a proxy sends it again.
It also spares round trips to the backups. These counts are exact, from the port's test rig, on a set of 20,000:

| pipeline | main | with forerunners |
|---|---|---|
| 100 mixed requests | 9 | 7 |
| 800 `ZSCORE`s | 9 | 5 |
| 800 `ZREVRANK`s | 19 | 10 |
| 800 `ZADD`s | 36 | 8 |
| 800 `ZREM`s | 27 | 15 |
| 800 mixed requests | 25 | 8 |

But it spares no processor time, which is what was short. Its first version also dropped every forerunner when the lease lapsed, which `4fc4cb62` mends. That commit has all its tests.

## What to try next

Measure forerunners on a quiet machine and on disks with seeks, where round trips should count for more. Limit the replay by its share of the thread's time, and not by a rate.
Settle a page that is already replayed within the request that wants it. And give the heir of a very busy slot little else to replay.

## Release 0.4.0

[Cheaper look-ups and shorter turns](cold-keys.md) came first. Through a proxy the set still waited for the whole replay. A client's reads and writes of one slot take turns there, so the node saw only a few at a time.
So the forerunners came back, and a proxy announces the requests that it keeps back with `CLIENT FORESEE` (8394a6e7). Each figure is one run's longest wait in ms, for the failed keys and then for others.

| | directly | through a proxy | |
|---|---|---|---|
| without forerunners | 433, 80 | 2,420, 102 | A release build had 32 quiet cores. All was in memory after 2.6 s. |
| with them | 1,413, 317 | 1,920, 759 | It had ten cores, and shared its disk. Reads took five times as long even before the fault. |
| without, on 300,000 members | 514, 82 | 1,232, 455 | This was a test build on a busy machine. |
| with, on 300,000 members | 681, 101 | 720, 436 | The same. Two runs on a busier one gave 957, 475 and 5,862, 4,319 through the proxy. |

**In [later quiet runs](backlogs.md#whole-runs), the set waited 745 ms directly and 1,002 through a proxy.** So the runs do not show that they help direct clients. They are kept because nothing else lets a proxy's requests fetch side by side.
