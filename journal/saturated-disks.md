# Why the balancer did not come to rest on a saturated disk

**Summary.** The *balancer* is the part of the coordinator that moves slots between masters to even out their load. One
of our benchmarks makes some slots hot, and passes if the balancer has spread them and stopped within 120 s. With ten
nodes on one slow disk, it failed every time. The cause was five separate bugs in the system, such as moves queueing
behind the log cleaner's copies, and one bug in the benchmark's check. No one fix was enough. With all of them, the
balancer stops after 22 to 41 s on a disk of 3,000 writes a second, where the benchmark had passed in 0 runs of 8. At
1,500 writes a second it still fails.

## The problem

The step `heat` of `bench operations` makes some slots hot, and waits until the balancer has spread them. With ten nodes
sharing 3,000 disk operations a second, the benchmark failed 4 times of 4. With eight runs at once on one disk, it
failed 11 times of 16. A write that waited for the cleaner was counted as a request at each retry, but fixing that did
not cure it. Giving the test the machine to itself was turned down in review, because it would only have hidden the
problem.

We reproduced it on an ext4 loop device in memory, which a cgroup held to 3,000 writes a second. We ran `--steps
grow,heat --nodes 5 --size 4MB --segment-size 64KiB --rate 400`, and recorded `status` every second.

| what `status` showed | cause | fix |
|---|---|---|
| A node that was sent 840 requests a second reported 1,500, and 950 during a move. | The background sweep's visits to saved `ONCE` replies were counted as requests. | They are no longer counted (f0eaaf7). |
| The hot node stayed hot for 30 s, and grew from 0.9 to 1.9 MB. | The balancer evened out memory before requests, and a node makes one move at a time. Its hot slots grew faster than cold ones left, and those had to come back later. | Hot slots go first (d4c504a). |
| A move of a few kB took up to 10 s. | Its segments queued behind all of the cleaner's, at the master and again at each backup. | Moves and the cleaner have their own queues, and take turns (9aab08c). |
| There were 4,200 files for 470 segments. | A backup deleted one file and then rested for 250 ms, however small the file was. | It deletes a MiB, or 16 files, before it rests (f2e9523). |
| (We found this by reading.) | Each half of a backup's [journal](head-journal.md) was as large as one segment. At 64 KiB it needed a checkpoint ten times a second, and checkpoints go before copies. | The journal always has 2 MiB (4124c4e). |

The first fix has a test of the client port, and the next three have scripts in
[`saturated.rs`](../testing/sim/tests/simulation/saturated.rs). The journal's size has no test.

**The check was wrong too.** It demanded two seconds on end in which no node was copying a segment in the background.
But `heat` fills four segments a second at each node, and only two segments of garbage are allowed (rule:
garbage-is-bounded). So the cleaners must work all the time, and the check passed only if their copies slipped between
its samples. At 6,000 writes a second the balancer did come to rest, and the step failed all the same. The check now
waits, within the same 120 s, for each segment that was being copied when the balancer came to rest. It also demands
that all copying stops once the load has ended (eb8b853).

## Runs

Four runs went at a time on eight cores of a busy machine, each with its own disk.

| | passed | seconds for `heat` |
|---|---|---|
| before (7900e1d) | 0 of 8 | |
| before, with a check that ignores background copies altogether | 0 of 8 | |
| after (eb8b853, before a rebase) | 8 of 8 | 22, 24, 27, 28, 31, 31, 35, 36 |
| after (eb8b853), all five steps of the test | 4 of 4 | 26, 29, 32, 33 |
| later (a240a67), all five steps | 8 of 8 | 22, 24, 27, 30, 30, 30, 31, 41 |
| the same at 1,500 writes a second, two steps | **0 of 2** | |

In three of the sixteen failures before, a request got no answer. In the twenty passes, the longest wait in `heat` was
2.4 s. Both [chaos tests](chaos.md) passed on the disk of 3,000 writes a second too, once each.

At 1,500 writes a second the step `grow` now passes, where it failed in the one run before. But that disk seems unable
to carry the load of `heat` at all. The logs reach the size at which writes wait for the cleaner, masters replace their
backups five times a second, and in the end a request gets no answer.

The cleaners are still behind on a saturated disk: the logs held up to three times their live entries.

## Not chosen

These had one or two runs each, so the figures are only hints.

- **Letting the cleaner have only one merge pending, and not four.** `heat` took 19 and 20 s, against 25 and 28. But a
  master under a flood needs the other merges to keep its backups busy, and the balancer comes to rest without this.
- **Putting moves strictly before the cleaner** was not tried. A long rebalancing would then stop the cleaners, and with
  them the writes.
- **Not resting before the last block of a copy** gave 45 s, and **putting copies before checkpoints** gave 38 s,
  against 28 s without them.

## Wrong guesses

We took the swinging request rates for the clients' backlog, and the cleaner for the main cause. But with the queues
left as they were and the rest fixed, `heat` passed in 21 and 54 s. Nor was any one fix enough. We combined the fix of
the request count with just one other (the deletions, the journal, or a single pending merge), and only one run of those
three passed, after 108 s.
