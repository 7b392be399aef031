# After a crash, a living master's writes waited over a second for one slow or hung disk

**State:** fixed by [trials](../jury.md#trials), which replaced every rule below. The expected failures that this page names are now ordinary tests.

**How it showed.** At decfd94, the audit's `straggler` broke P5 with seed 8401 and two threads. One disk was slow, another node crashed, and a write at a living master waited 1.36 s, where 1 s is allowed. The logs were lost.
We ran the scenario again on an overloaded machine, with a build that logged what each master was waiting for. That showed two causes. Either could explain the first run, and we cannot say which did.

**First cause.** Since [the fix for slow syncs](slow-syncs-long-freeze.md), a master waits for a late backup 16 times as long as the quickest took. One slow trip counted for up to 1 s, and three in a row for more.
So a passing delay of 72 ms, at the master or at the two sound backups, made it wait a full second for the third. A crash makes many masters open heads at a busy moment, and nothing else is sent to a head that is not open, so no later trip could correct this.
In the logs, trips of 66 and 92 ms kept heads from opening for 0.96 and 1.06 s. The audit saw waits of 1.15, 1.24 and 1.69 s in those two runs, all undecided because of the machine's lag.

**Second cause.** A master left a late backup only for a machine that had not been slow in the last 6.4 s. One late write or one slow copy marks a machine so. After a crash among seven nodes there are only two spares, and if both were marked, the master stayed with a hung disk until a mark ran out.
This rule was in 3f21284 too. With only the first fix, a master found no spare for 1.0 s and broke P5 with 1.06 s (seed 8401, one thread). Its log does not show why it avoided its spares. In the simulator the wait was 4.4 s.

**Fix.** A master remembers, across heads, whether some backup has confirmed something within 25 ms in the last 1.6 s. If so, the disks are not all slow, and two things follow.

- Slow trips made it wait for at most 400 ms. This part has been undone.
- A lone backup that is 400 ms late is left even for a machine that was slow before.

**Tests.** `a_master_leaves_a_straggler_for_a_spare_that_was_slow_before` took 4.4 s without the second part. The test of the first part takes 1.08 s without it, and is now an expected failure.

**The scenario again.** With both parts, it passed with seeds 8401 to 8406 in both thread modes, on a machine at load 140 to 250. Other keys waited at most 0.21 s after those 36 crashes. With the first part alone, three of four runs passed.
That alone proves little, since 24f71d60 and 3f21284 also passed four runs each, with waits of up to 0.60 and 0.50 s. The waits of over a second all came from builds with the added logging and less optimization.

**Cost.** With the first part, masters changed their heads more readily for 1.6 s when all disks became slow. That could break the limit of 2 s, as the attack below shows.
Disks that had been slow for 5 s gave the same figures as before, at 70, 100 and 300 ms, measured with the first part alone. No message or format has changed.

**Tried and failed.** We lowered the 1 s for a single slow trip to 500 ms for every master. With all disks at 70 ms, the freeze then passed 2 s in 9 of 600 seeds instead of none, and at 100 ms in 11 of 132 instead of one.

**What is left.**

- A master cannot tell a passing delay from disks that have all turned slow. It still waits 1 s (`known_bug_a_passing_delay_makes_a_busy_master_wait_over_1_s_for_a_straggler`, `known_bug_a_passing_delay_makes_an_idle_master_wait_over_1_s_for_a_straggler`). Backups could report how long their syncs have lately taken. We have not tried that.
- A backup that has failed a master, or been left by it, is no spare for 1.6 s unless it closes one of its heads meanwhile or confirms more of the last, because it may be out of reach. If that holds for every spare, writes wait for a straggler (`known_bug_a_master_waits_over_1_s_for_a_straggler_if_its_only_spare_has_just_been_silent`).
- A master that leaves a straggler after 400 ms gives the spare twice as long. If that hangs too, a write waits 1.2 s, even if the straggler was back sooner (`known_bug_a_master_waits_over_1_s_if_it_leaves_a_straggler_for_a_spare_that_has_hung`). [The audit](../audit.md#the-run-at-c973a552) saw 1.15 s with two disks of one rack that both stayed hung.
- A disk that hangs after it has confirmed every write, but before it holds a counter of the store, is given as long as three late disks, at least 0.8 s, unless another write comes (`known_bug_a_write_waits_long_for_one_disk_that_hangs_before_it_holds_a_counter`).

**Attacked,** at 2eb2e6db. Without each part, its test failed. The audit's `hung-disk`, `hung-rack`, `few-machines` and `failing-disks` broke no promise with seed 9341.

Masters do not again change their backups without end. We counted new heads during 20 s of writes in the simulator, with and without the fix, in six or more seeds each.
The mean counts differed by at most one with all disks at 12, 24, 70 or 300 ms, with saturated disks, with stalls of all disks together or of some at random, and with two stragglers among four, five or eight nodes.
When all disks changed between quick and slow every 1 to 2 s, they rose by up to a half, for example from 10 to 15.

The first part caused a new bug. The table counts the simulated runs in which a write waited for 2 s or more, and gives the longest wait. Taking out only the first part gave the same figures as taking out both, wherever we compared them.

| All disks | Without the fix | With it |
|---|---|---|
| 50 ms from the moment of a crash | 0 of 1,000, 1.6 s | 0 of 1,000, 1.5 s |
| the same with other traffic | 0 of 100, 1.0 s | 2 of 100, 2.5 s |
| 70 ms from the moment of a crash | 1 of 1,000, 2.6 s | 20 of 1,000, 3.6 s |
| the same with other traffic | 0 of 100, 1.96 s | 8 of 100, 3.6 s |
| 90 ms from the moment of a crash | 13 of 1,000, 4.7 s | 192 of 1,000, 4.8 s |
| 100 ms for 2 s of every 4 s, five nodes, no crash | 0 of 20, 1.3 s | 4 of 20, 2.7 s |

`a_crash_freezes_writes_for_under_2_s_when_every_disk_has_just_turned_slow` fails with the first part, at 90 ms. We have not tried it on real processes.
After one slow trip, a straggler beside a passing delay looks the same to a master as a busy disk among slow ones. It should leave the one and wait for the other. No small change removed the bug:

- A limit of 600 ms instead of 400 ms left 4 runs of 1,000 at 70 ms, and 58 at 90 ms. A limit of 800 ms from the sending left 8 and 45.
- Keeping the limit for heads that are not yet open left 10 and 111, or 3 and 43 with 600 ms.
- At 70 ms, 6 runs of 300 failed. So did 4 to 6 if the limit held only for a lone late backup, only for one change of head, or only until the second or third slow trip.

So the first part was undone. The wait that it prevented is shorter than those that it caused, and needs a straggler and a passing delay together.

## A spare that had only just been left

A backup that a master had left for being late was no spare for 1.6 s, even if it had caught up at once. With no other spare, writes waited that long for a hung disk.
A backup that closes a head has shown that it is in reach and that its disk works. The master now notes that, and forgives such backups when a lone straggler is 400 ms late and there is no other spare. Nothing changes before that point.

`a_master_leaves_a_straggler_for_a_spare_that_it_has_just_left` was the expected failure, and passes in 100 seeds. No message has changed.

We looked for the harm that the first part had done. With all disks slow from the moment of a crash, writes waited 2 s or more in the same runs with and without this fix: 1 of 1,000 at 70 ms, 13 of 1,000 at 90 ms, and none of 100 with other traffic at 50 or 70 ms.
With five nodes whose disks took 100 ms for 2 s of every 4 s, it was the same 2 of 100.

**That fix was attacked** in the simulator. Its test fails without it. A spare that was cut off or lost power after it had closed a head cost nothing.
But if its disk hung, the master left a straggler that would have recovered after 0.7 s, and a write waited for 7 s. A spare that had been slow 2 s earlier had the same effect, of up to 5.8 s.
The master's last quick trip counted for 1.6 s, which is just as long as it avoids the straggler, and a head that waits makes no further trips. So the straggler's mark of 6.4 s as a slow machine applied.
A quick trip now counts for as long as the wait in which it was made. `a_master_returns_to_a_straggler_that_recovers_late` fails without that. The write still took 2.1 s, which is 1.4 s more than if the master had stayed.

**That change was attacked** with all disks slow: at 70 to 400 ms from the moment of a crash, at 300 ms throughout, and at 100 or 400 ms in turn with quick spells. In 88 runs, the median and longest waits of each kind were the same with and without it.

## Returning to the straggler

The straggler could not show that it had recovered, because no head is closed before the next is open. A backup now also counts as caught up once it confirms more of the head that was left last.
`a_master_returns_to_a_straggler_if_the_disk_of_its_only_spare_has_hung` fails without that, at 2.0 s. Its limit was 2.5 s, and is now 1.5 s. No message has changed, and the runs with all disks slow gave the same figures.
The table gives the median wait in eight seeds, with six nodes, one crash and a spare that was late 200 ms before.

| The straggler hangs for | The spare's disk | Without 7cace997 | With it | Now |
|---|---|---|---|---|
| 8 s | works | 1.4 s | 0.4 s | 0.4 s |
| 1.5 s | hangs | 3.5 s | 2.0 s | 1.5 s |
| 0.7 s | hangs | 0.7 s | 2.0 s | 1.2 s |

We kept 7cace997, because the old bug was worse than what is left of the new one. Its waits were longer, and the first needed one hung disk instead of two.

**Tried and failed.** We gave the spare 400 ms instead of twice the straggler's time. The last row became 0.85 s. But with two of five disks hanging for 500 ms of every 600 ms, a write then waited over 1 s in 13 runs of 48, where none does without it.

**The return was attacked** in the simulator, with a straggler that confirms more after 0.7 s and hangs again 1 to 200 ms later, in 12 seeds for each of 12 timings. Its test fails without it, and no write was lost.
The master goes back to that straggler in vain. If the spare hangs for 1.5 s, the write waits up to 2.6 s instead of 1.5 s. If it hangs for 2.5 s, the write waits 2.6 s instead of 4.3 s. The other timings did not differ, so we kept the change.
