# With 1,000 nodes on one machine, the fixes made a crash freeze keys for over 2 s

**State:** partly fixed.

**How it showed.** The workload `thousand` runs 1,003 processes on 32 cores, under `--durability memory`. These runs had the machine to themselves, and the same seed. No answer was wrong, and no node was falsely declared dead.

| program | all keys back, ms (limit 600) | reads over 20 ms before any fault | processor seconds for a million requests |
|---|---|---|---|
| 3f21284 | 824 | 219 | 241 |
| fcd18ff, twice | 2,256 and 2,516 | 172,339 and 139,367 | 317 and 317 |
| with the first fix below, twice | 3,247 and 2,766 | 17,249 and 19,981 | 300 and 298 |

**Cause.** Ordinary writes need more processor time, so less is left for a recovery. 3f21284 already kept three quarters of this machine busy.
Most of the increase comes from [the fix for hung disks](hung-disk.md). Each write now wakes the disk's thread on three backups, and each of those then needs a second turn to confirm it.
We ran copies of the workload with 100 nodes, two programs at a time on the same cores of a busy machine. Each line has three such pairs.

| program | against | processor time for a request |
|---|---|---|
| be3a1d5 | 3f21284 | 25%, 31% and 34% more |
| with the second fix below | be3a1d5 | 5%, 5% and 6% less |
| with that fix, and with small writes made on the driver's thread again, as an experiment | 3f21284 | 7%, 4% and 7% more |

We found nothing on the path of a recovery that could take seconds by itself.

- With 150 nodes on six cores and a quarter of the requests, keys were back after 111 to 184 ms in four runs, and after 102 to 451 ms with 3f21284. With all the requests it was 157 to 330 ms, against 101 to 158 ms.
- With 300 nodes on eight cores that other programs used too, 3f21284 itself took 0.2 to 2.0 s in seven runs, and be3a1d5 took 0.5 to 2.0 s.
- The increase in processor time is no larger with 1,000 nodes than with 100, so no large share of it grows with the cluster.

**Fixes.** Since 5ee5033, each turn of a node searched all members for its own name. It now does so only while it is offering slots. That made ordinary requests quicker, but not the recoveries.
And a turn in which only the backup has something to do no longer runs the master and the client port. A node with a replication thread has always worked like that.

**Tests.** `an_ordinary_turn_does_not_search_all_members` and `a_turn_of_the_backup_alone_does_not_run_the_master_and_the_client_port`. Each fails without its fix.

**Cost.** A master does some timed work, such as its reports and its repeats, in whichever turn comes next, and takes a turn at least once in `retry`, which is 100 ms by default. Its backup's turns no longer bring that forward, so such work may now be as late as on a quiet node.

**What else was tried.** Starved coordinators take over from each other, so we let the nodes of a crowded machine yield more, at a niceness of 15 and not 5. No coordinator was then held up or replaced in seven runs with 300 nodes.
But in the four most starved of those, keys were back only after 1.7 to 3.3 s, against 0.8 to 2.2 s. So we dropped that.
A write with `RWF_NOWAIT` would be safe on the driver's thread, but ext4 refuses it for the page cache.

**The full workload again.** These runs were made a day later, one after the other, on an otherwise idle machine of 32 cores. No answer was wrong. Release be3a1d5 did not freeze for long either, so the difference from the first table is not owed to the second fix.
We suppose that the processors were faster or less shared, and did not run 3f21284 that day.

| program | all keys back after the kill and after the cut, ms | processor seconds for a million requests | the workload's limits |
|---|---|---|---|
| f1c3988f | 642 and 481 | 261 | missed: 642 ms against 600, and other keys waited 341 ms against 200 |
| be3a1d5, in the dev profile | 500 and 442 | 257 | missed: other keys waited 227 ms |
| f1c3988f | 299 and 442 | 233 | kept |

Beside builds and tests, eeb262db froze keys for 9.2 s in this workload, and for 30 s in `flood` ([the runs](../workloads-after-the-fixes.md#on-eeb262db)).

**What remains.** The second fix wins back only about a fifth of the increase. We kept the disk's thread, without which a hung disk stops a node.
`known_bug_a_crowded_machine_switches_threads_on_every_backup_for_each_write` counts its wake-ups, and no longer fails with the experiment above. No test shows the freeze itself, which depends on the machine.
Three smaller shares are about 1 to 2% each: the two calls of `stat` for each disk job, the probes of disks, and the reading of the thread's processor time in each turn.
A master that is cut off also [probes 32 new nodes](few-backups-keeps-slots.md) every 200 ms, which could add to an overload. Two runs in which we counted the connections during the recovery did not show that.

**The second fix was attacked.** Its test fails without it. In 150 seeds of the simulator, we ran the master and the client port in the 1.6 million turns that leave them out, and noted what they did.
About one turn in a hundred sent a message, and 80 ran a request. None of that would have waited for longer than `retry`, which is the cost above. We read all that a driver can do to the client port, and found no lost wake-up. `note_neglect` sets no flag, but always follows `receive`, which does.

**Later,** we found three ways in which the overload fed itself, and removed them. The machine is still saturated ([the runs](../many-deaths.md#a-thousand-nodes-on-one-machine)).

## Before 0.5.0

These are single runs of `thousand-promise`, at 30,000 requests a second unless noted, on a virtual machine of 32 cores that did nothing else. No answer was wrong. **Every run failed**, since other keys waited over 1 s in each.

| program | takeovers | all keys back after the kill and the cut, s | share of the time that the host withheld |
|---|---|---|---|
| 0.4.0, in the dev profile | not counted | up to 21.2 | 18% |
| 2ae0add6 | not counted | 2.3 and 1.8 | 1% |
| 2ae0add6, briefly under a profiler | over 25 | 3.1 and 12.1 | 14% |
| 2ae0add6 | 23 | 5.3 and 4.5 | 9% |
| with [patient standbys](starved-coordinators.md) | 2 | 1.9 and 1.5 | 2% |
| the same | 3 | 2.0 and 4.1 | 4% |
| the same | 3 | 2.3 and 2.6 | 2% |
| the same, at 75,000 | 4 | 5.8 and 3.3 | 2% |
| the same, at 15,000 | 2 | 3.3 and 3.3 | 5% |
| the same, at 15,000 | 2 | 1.9 and 1.2 | 2% |

The host's share varied too much to tell what the fix gains in time. The servers used about 22 cores at 15,000 requests a second and 23 at 30,000, so on this machine the nodes' own upkeep is what saturates it.
A profile had no function of ours above 0.5%, and most of the time in the kernel, sending and waking. We suppose that the renewals of leases are the cause, and have not tried to slow them.

Three more runs used 9bffc81b, with seeds 1 to 3. No answer was wrong, and **all three failed**. The host withheld 11% of the processor time in the first.

| seed | all keys back, s | longest wait of other keys, s |
|---|---|---|
| 1 | 16.1 | 5.1 |
| 2 | 3.6 | 4.2 |
| 3 | 4.2 | 2.2 |
