# Coming to rest on a saturated disk

**Problem.** With ten nodes on one slow disk, `bench operations` gave up in its step `heat`, with slots still moving
after 120 s ([flaky-tests.md](flaky-tests.md)). We reproduced it on an ext4 loop device in memory, which a cgroup held
to 3,000 writes a second, with `--steps grow,heat --nodes 5 --size 4MB --segment-size 64KiB --rate 400`, and recorded
`status` every second. That showed five faults of the system, and one of the check.

| what `status` showed | cause | fix |
|---|---|---|
| 1,500 requests a second at a node that was sent 840, and 950 during a move | The sweeper's visits to receipts were counted as requests. | They are not (f0eaaf7). |
| The hot node stayed hot for 30 s, and grew from 0.9 to 1.9 MB | Memory came before heat, and a node takes one move at a time. Its hot slots grew faster than cold ones left, and those had to come back later. | Hot slots go first (d4c504a). |
| A move of a few kB took up to 10 s | Its segments queued behind all of the cleaner's, at the master and again at each backup. | The two have their own queues, and take turns (9aab08c). |
| 4,200 files for 470 segments | A backup deleted one file and then rested for 250 ms, however small the file. | It deletes a MiB, or 16 files (f2e9523). |
| (found by reading) | A half of the journal was one segment. At 64 KiB it wanted settling ten times a second, and settling goes before copies. | The journal always has 2 MiB (4124c4e). |

The first has a test of the client port, and the next three have scripts in
[saturated.rs](../testing/sim/tests/simulation/saturated.rs). The journal's size has no test.

**The check** asked that no node have a side segment in the making for two seconds on end. But `heat` fills four segments
a second at each node, and rule 17 allows two of garbage. So the cleaners must work all the time, and the check passed
only if their copies slipped between its samples. At 6,000 writes a second the balancer did rest, and the step failed all
the same. It now waits, within the same 120 s, for each segment that was in the making when the cluster came to rest, and
for there to be none once the load has ended (eb8b853).

## Runs
Four at a time on eight cores of a busy machine, each with its own disk.

| | passed | seconds for `heat` |
|---|---|---|
| before (7900e1d) | 0 of 8 | |
| before, with a check that ignores side segments altogether | 0 of 8 | |
| after (eb8b853, before a rebase) | 8 of 8 | 22, 24, 27, 28, 31, 31, 35, 36 |
| after (eb8b853), all five steps of the test | 4 of 4 | 26, 29, 32, 33 |
| later (a240a67), all five steps | 8 of 8 | 22, 24, 27, 30, 30, 30, 31, 41 |
| the same at 1,500 writes a second, two steps | **0 of 2** | |

In three of the sixteen failures before, a request got no answer. In the twenty passes, the longest wait in `heat` was 2.4 s.
Both chaos tests passed on the disk of 3,000 too, once each.

At 1,500, `grow` now passes (it failed in the one run before), but the disk seems unable to carry the load of `heat` at all. The logs reach
the size at which writes wait for the cleaner, masters leave five heads a second, and in the end a request gets no answer.

The cleaners are still behind on such a disk: the logs held up to three times their live entries.

## Not chosen
One or two runs each, so these are hints.
- **Only one merge pending, not four.** `heat` took 19 and 20 s against 25 and 28. But a master under a flood needs the
  others to keep its backups busy, and the balancer rests without it.
- **Moves strictly before the cleaner** was not tried. A long rebalancing would then stop the cleaners, and with them writes.
- **No rest before a copy's closing block**, and **copies before settling**: 45 and 38 s, against 28 without them.

**Wrong guess.** We took the swinging rates for the clients' backlog, and the cleaner for the main cause. But with
the queues left as they were and the rest fixed, `heat` passed in 21 and 54 s. Nor was any one fix enough: with the sweeper's and
just one of the deletions', the journal's or a single pending merge, one run of three passed, after 108 s.
