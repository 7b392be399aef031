# The workloads, after the fixes

**Summary.** We ran each of [the 28 workloads](workloads.md) once at 57dd67b, after most of [the fixes](bugs/README.md). No answer was wrong, and no process died unasked.
21 passed and 7 failed. A roll from release `8b5a952` also missed its limit. Five of the seven also failed with 3f21284, from before the fixes.
**One failure is a cost of the fixes:** under `--durability memory`, writes to nearly full nodes are much slower, and waited up to 3.9 s after a crash.
*Thousand* and *flood* broke the promise of 2 s on an overloaded machine. On a quiet one, at fcd18ff, *flood* passed with 898 ms, but [*thousand* still broke it](bugs/thousand-on-one-machine.md).

## How they ran

The machine had 32 cores and was busy with builds and tests. Our runs had priority, but its processors were under 10% idle in most runs.
**The disks were in memory:** all nodes shared one ext4 image in a tmpfs. So these figures cannot be set beside those of [freeze.md](freeze.md).
After each failure, 3f21284 ran with the same seed. The first run of a workload is its result. [The data](data/workloads-after-the-fixes.txt) has every run.

To save time, some ran two at once. *First*, *bad-disks*, *lost-tail*, *zombie*, *refused*, *second-crash*, *sidecar* and *store-pair* ran beside *rolling*, *storm* or *game-day*,
and the applications overlapped some of those. The two later rolls ran beside *few* and *leaderboard*.

These passed: *bad-disks*, *blackout*, *cold*, *crash*, *deep*, *few*, *first*, *game-day*, *huge*, *lost-tail*, *refused*, *rolling*, *second-crash*, *silent*, *spinning*, *store-pair*,
*storm*, *straggler*, *tiny-keys*, *two-at-once* and *zombie*. *Blackout* had all in memory after 8,500 ms, which is exactly its limit.

## The failures

Times are in ms, and bold ones are over the limit.

| workload | figure (limit) | 57dd67b | 3f21284 | what we found |
|---|---|---|---|---|
| churn | every key (150) | **165** | 78 | Writes are slower. See below. |
| thousand | every key (600) | **12,097** | **7,937** | There were 2 false deaths, and 8 with 3f21284. Coordinators waited up to 0.5 s for a core, and took over from each other 17 times, and 6 times with 3f21284. Only about half of the load was answered. |
| flood | every key (1,500) | **3,275** | 1,440 | No processor was idle. Other keys waited **4,286** before any fault, and at most **1,306** with 3f21284. One pair of runs cannot tell the load from a cost of the fixes. |
| leaderboard | every key (400) | **719** | **685** | Cold keys were late with both. Both also missed two other limits, by similar amounts. |
| slow-and-busy | every key (500) | **532** | **559** | It has often missed this limit before. |
| limping | writes' p99.9 (20) | **29** | **30** | Both miss it alike. |
| sidecar | every key (600) | **608** | 524 | The silent node's keys had answering owners 9 ms after it was declared dead. The rest was the timeout and the probes' bursts. We did not explain the difference. |
| rolling from 8b5a952 | other keys (250) | **290** | 36 | The logs do not show why. A second run, made to trace the wait, had 155. The machine was less busy for 3f21284, whose run came later. |

### Churn

Its nodes are about 70% full, and run with `--durability memory`. We made three more runs to find the cause. Two used a program with one thing switched off.

| program | writes over 20 ms before the crash | writes' p99, ms | longest wait of other keys, ms |
|---|---|---|---|
| 3f21284 | 10,298 | 17 | 56 |
| 57dd67b | 668,637 | 689 | 3,913 |
| 57dd67b again | 671,087 | 73 | 415 |
| without the rests between the cleaner's copies | 739,461 | 84 | 1,698 |
| without the syncs of [`synced-before-freed`](../docs/rules.md#synced-before-freed) | 62,165 | 25 | 99 |

So [those syncs](bugs/memory-mode-loses-old-keys.md) cause most of the slow writes. All 20 nodes shared one file system, which probably makes a sync dearer than on disks of their own.
The three later runs failed too: two missed the limit for every key, with 161 and 178 ms, and one had a false death.

- **The waits of seconds** began some seconds after the crash, while the heirs were still making copies. They hit 3 to 5 masters. Only writes waited, and nothing was logged.
  The simulator shows such waits when [the syncs starve the cleaner's copies](bugs/syncs-starve-copies.md), which has since been fixed.
- **The false death is not explained.** One node's main thread was held up for 394 ms, of which it ran for 2 and waited 3 for a core. So it was blocked in the kernel.
  We read what the fixes added to that thread. Its only new work on a file is to write a backup's notes, 64 bytes at a time, to `/dev/shm`. That touches no disk, and we have no sign that it was the call. The new check of the data folder runs on the disk's threads.

*Spinning* has the same setting, and fewer writes. It was much the same with both programs.

## On release `be3a1d5`

The 26 workloads other than *thousand* and *flood* ran once more, two at a time and on the machine's own disk, beside a sweep of seeds and other tests. No answer was wrong, and no process died unasked.
12 passed. The other 14 missed a limit on time or throughput: *bad-disks*, *blackout*, *churn*, *cold*, *crash*, *deep*, *few*, *first*, *game-day*, *huge*, *leaderboard*, *limping*, *sidecar* and *storm*. The first ten of those began at a load of 100 to 300.
Keys were back within 2 s in all but *churn* and *crash*, and *crash* had one false death. We ran the three slowest again, one at a time, at a load of about 30. The first runs remain their results.

| workload | every key back in the first run, ms | in the second | verdict of the second |
|---|---|---|---|
| churn | 5,078 | 92 | It passed. |
| crash | 2,674 | 198 | It missed two limits. One was for a sample of keys, with 136 ms against 120. |
| bad-disks | 1,700 | 297 | It passed. |

The applications below worked on this release too, both directly and through the proxy.

## On eeb262db

All 28 workloads ran once with seed 1, in a release build. No answer was wrong, no process died unasked or panicked, and no healthy node lost slots. The applications worked, both directly and through `proxy --split-writes`.
11 passed, and so did a roll from `be3a1d5`. The other 17 missed a limit on time or throughput. [The data](data/workloads-on-eeb262db.txt) has every run, with its load.

The machine was busy with builds and tests, and the load was 50 or more at the start of every run. *Thousand*, *flood* and *huge* had no other workload beside them, and most of the rest ran two at a time.
The disk nearly filled, so we stopped *blackout* and *game-day* before their verdicts and started them again. Eight large workloads then used an ext4 image in a tmpfs, as the data shows. Their times cannot be set beside those on a real disk.

**Two broke the promise of 2 s.** In both, coordinators waited for cores, took over from each other 10 times or more, and found their SQLite store locked.

- ***Thousand*** had keys back after 9.2 s and 5.7 s. Other keys waited 5.1 s before any fault, and three requests for them got no answer.
- ***Flood*** had keys back after 30.4 s and 16.7 s, and 84,687 requests for other keys got no answer. Writes waited 5 s before any fault. Its 800 nodes shared the image, which may have made their syncs slower.
  A coordinator began to declare two healthy nodes dead, but they kept their slots. On such an image, and with the processors a little busier, `be3a1d5` had the same trouble with its coordinators and could not load the data.
  So we have no time of that release to compare with, and have not run *flood* on a quiet machine since fcd18ff.

*Churn* had every key back after 332 ms, and *crash* after 1,085 ms. Both answered far less than the offered load, while the generator itself lagged by seconds.
They and eight others had missed a limit on `be3a1d5` too: *cold*, *deep*, *first*, *game-day*, *huge*, *leaderboard*, *limping* and *sidecar*. These five had passed on it. The first runs remain their results.

| workload | every key back, ms (limit) | compared with a release build of `be3a1d5` |
|---|---|---|
| zombie | 672 (480) | Run one after the other, both passed: 458 ms for the release, and 434 ms for eeb262db. |
| second-crash | 888 (250) | Run one after the other, the release took 169 ms and missed its limit for other keys. eeb262db took 124 ms and passed. |
| silent | 1,031 (600) | The release took 1,928 ms, but on a busier machine, so this decides nothing. |
| straggler | 328 (220) | The release took 942 ms, on a busier machine too. |
| slow-and-busy | 933 (500) | We did not compare them. |

## Applications

Seven applications that others wrote ran unchanged, without faults: BullMQ, Colyseus, Django's cache, redis_exporter, express-session, a rate limiter and redis-rank.
All six that have a cluster client work directly. All six that can use a lone server work through `proxy --split-writes`.
Without that flag, Django's `set_many` gets `-CROSSSLOT`, as [the manual](../docs/applications.md#through-the-proxy) says. It does so with 3f21284 too.

## The load generator

It needed no correction. Later runs used a copy that also prints each long wait, and judges alike.
In *sidecar* its own proxy cannot start, because that of `local up` has the port, so it tests that one. That is so with both programs.
