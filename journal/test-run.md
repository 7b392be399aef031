# A quick and sure test run

**Summary.** `scripts/test` took 25 to 36 minutes on 32 cores, and three of five runs failed without a fault: two by intermittent tests, and one by a full disk.
Now it builds everything first, and then cargo-nextest runs all tests from one pool, each once, on cores and in namespaces of its own. A cold run writes 3.4 GB.
On a machine that other work kept at a load of 75, it took 22 minutes: 9 to install and build, and 13 to test. From its 240 minutes of processor time, we estimate 13 or 14 minutes on a quiet one.

All times here are from a machine of 32 cores that other builds and tests kept at a load of 45 to 140. They are upper bounds, and we have no quiet run to set beside the 25 minutes.

## Where the time went

Cargo ran some sixty programs of tests one after another, so each program's slowest test held up the machine. Within `real`, 32 clusters shared all cores, except that a lock stopped them all
for each of eight sensitive tests. The 17 benchmarks ran one at a time. Three old releases were built in turn for each clone. The sweep of seeds went on until it had reached every mark, for up to 20,000 seeds.

[data/test-run.csv](data/test-run.csv) has each test's kind, cores and time. A test *books* its cores for as long as it runs, whether it uses them or not.

| kind | tests | booked core-minutes | longest, in s |
|---|---|---|---|
| `search`: sweeps of seeds, mutants, costly requests | 5 | 211 | 821 |
| `real`: real processes | 257 | 109 | 389 |
| `script`: the simulator's scripts | 711 | 91 | 137 |
| `crate`: all others | 1543 | 25 | 50 |
| `benchmark` | 17 | 21 | 67 |
| `model` | 49 | 9 | 60 |

That run was at d8c49d38, with the old releases already built. Two sweeps ended early at a failing seed, so their times are from a run at d1138e5a, at a load of up to 140.
The searches suffered most from the load: the sweep of 2,000 seeds had less than half of the cores that it booked. All 2,529 functions that are marked as tests ran, and 53 that macros write.

| build, from nothing | core-minutes |
|---|---|
| all tests, at 9f2e47dd | 57 |
| releases 0.4.0 and 0.5.0 | 35 |

## What each change gained

| change | gain |
|---|---|
| One pool for all tests | No program waits for another. The run takes the booked time divided by the cores, or as long as the hunt for mutants, which therefore starts first. |
| Benchmarks side by side, and no test that stops all others | The benchmarks' 323 s ran in line before, and now four run at once. |
| Two old releases and not three, kept by hash in `~/.cache` | 35 core-minutes on a machine that has run the tests before, and about half as many on a new one |
| No debug information | The tests' folder has 1.3 GB. With it, four of the programs alone had taken 1.6 GB. |
| 21 programs of the models, the log and the backup made into three | 18 fewer to compile and link. We did not time this alone. |
| A sweep of exactly 2,000 seeds | Nothing on a lucky commit. An unlucky one no longer costs up to ten times as much. |
| Scripted mutants on four threads | Five core-minutes no longer run in line. |
| The lints build the libraries in C unoptimised; a fixture that is thrown away is packed loosely | Not timed alone. Optimised, those two libraries took over four minutes each, and the packing took minutes. |

## Decisions

**Own cores, or priorities.** Real clusters mostly wait, so it would be quicker to let the simulator use their cores at the lowest priority. But a node's jobs run at a low priority too, and a node decides by
the idle time of its cores whether to spin. We did not build that. [isolate.py](../testing/isolate.py) takes a file lock for each core, so the chart's test and the installed programs can draw from the same pool as nextest.

**A session for each test.** Cores of one's own keep out other tests, but not other programs. Where Linux shares the processor out by session, a test inside the run's one session would get a sliver of that session's share.
So each test has its own. At a load of up to 135, none of 264 tests of real processes failed for want of time. We did not run them without it.

**Two cores would have made the tests weaker.** `local up` gives nodes a replication thread only if each can have four cores. On two cores, no cluster would have had the thread that production has.
`LOCAL_CLUSTER_CORES` therefore tells it the whole machine's count, and each cluster is laid out as before. One difference remains: a proxy on two cores has one send thread, and on four it has two.

**Data stays on the disk.** In memory the clusters would not disturb each other at all, but their syncs and direct writes would not be tested. So clusters get at most 16 cores together, which is eight at once where there were 32.

**The rarest marks.** Of 2,000 seeds, 8 reached `VerdictWithheld`, 18 `ReplayBorrowed`, and 37 the next rarest. Every commit deals the seeds anew, so a mark that 8 reach is missed by one commit in 3,000.
Those two now have [scripts](../testing/sim/tests/simulation/rare_paths.rs), and the sweep must reach all others.

**`humantime`** is listed as unmaintained (RUSTSEC-2026-0542), and `jiff` has replaced it. It reads the same units, except months and years. It also refuses a fraction of a day, and units that are out of order or repeated.
With RustSec's database of 2027-01-01, `cargo deny check` passes. `scripts/test` leaves out the advisories, since they can fail a commit that has not changed. Hosted CI checks them, and does so every week too.

## What failed, and wrong guesses

- **One test leaned on its neighbours.** `any_bytes_are_understood_the_same_however_they_are_split_and_take_little_memory` counts allocations. In a process of its own, its first request paid for the table of commands, which another test used to build.
  It now sends a `PING` first, on another node. Its limit is the same.
- **The variable was first called `SCATTERBACK_LOCAL_CORES`.** The program warns of unknown settings with that prefix, which failed six tests of its output.
- **We expected a hot spot in the simulator.** There is none: copying memory takes 5%, the queue of events 6%, and no other function 4%.
- **Cutting all coordinators off does not make them withhold a verdict.** It did in none of 24 worlds, and killing all nodes did in all 24.

## What can still fail without a fault

A stall of the host or of the disk for over a second has a node declared dead. A failed test prints the time that the host stole from its cores, and the load.
