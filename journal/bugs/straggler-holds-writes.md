# After a crash, a living master's writes waited over a second for one slow or hung disk

**State:** partly fixed.

**How it showed.** At decfd94, the audit's `straggler` broke P5 with seed 8401 and two threads. One disk was slow, another node crashed, and a write at a living master waited 1.36 s, where 1 s is allowed. The logs were lost.
We ran the scenario again on an overloaded machine, with a build that logged what each master was waiting for. That showed two causes. Either could explain the first run, and we cannot say which did.

**First cause.** Since [the fix for slow syncs](slow-syncs-long-freeze.md), a master waits for a late backup 16 times as long as the quickest took. One slow trip counted for up to 1 s, and three in a row for more.
So a passing delay of 72 ms, at the master or at the two sound backups, made it wait a full second for the third. A crash makes many masters open heads at a busy moment, and nothing else is sent to a head that is not open, so no later trip could correct this.
In the logs, trips of 66 and 92 ms kept heads from opening for 0.96 and 1.06 s. The audit saw waits of 1.15, 1.24 and 1.69 s in those two runs, all undecided because of the machine's lag.

**Second cause.** A master left a late backup only for a machine that had not been slow in the last 6.4 s. One late write or one slow copy marks a machine so. After a crash among seven nodes there are only two spares, and if both were marked, the master stayed with a hung disk until a mark ran out.
This rule was in 3f21284 too. With only the first fix, a master found no spare for 1.0 s and broke P5 with 1.06 s (seed 8401, one thread). Its log does not show why it avoided its spares. In the simulator the wait was 4.4 s.

**Fix.** A master remembers, across heads, whether some backup has confirmed something within 25 ms in the last 1.6 s. If so, the disks are not all slow, and two things follow.

- Slow trips make it wait for at most 400 ms.
- A lone backup that is 400 ms late is left even for a machine that was slow before.

**Tests.** `a_passing_delay_after_a_crash_does_not_make_a_living_master_wait_1_s_for_a_straggler` took 1.08 s without the first part. `a_master_leaves_a_straggler_for_a_spare_that_was_slow_before` took 4.4 s without the second.
`slow_trips_count_for_little_just_after_a_quick_one` checks the limits.

**The scenario again.** With both parts, it passed with seeds 8401 to 8406 in both thread modes, on a machine at load 140 to 250. Other keys waited at most 0.21 s after those 36 crashes. With the first part alone, three of four runs passed.
That alone proves little, since 24f71d60 and 3f21284 also passed four runs each, with waits of up to 0.60 and 0.50 s. The waits of over a second all came from builds with the added logging and less optimization.

**Cost.** When all disks become slow at the very moment of a crash, masters change their heads more readily for 1.6 s. With syncs of 70 ms from that moment, the simulator's freeze passed 2 s in 3 of 300 seeds, and at worst took 4.0 s. Without the fix it did so in none, and at worst took 1.5 s.
Disks that had been slow for 5 s gave the same figures as before, at 70, 100 and 300 ms. All this was measured with the first part alone. No message or format has changed.

**Tried and failed.** We lowered the 1 s for a single slow trip to 500 ms for every master. With all disks at 70 ms, the freeze then passed 2 s in 9 of 600 seeds instead of none, and at 100 ms in 11 of 132 instead of one.

**What is left.**

- A master that has had no quick write for 1.6 s cannot tell a passing delay from disks that are all slow. It still waits 1 s (`known_bug_a_passing_delay_makes_an_idle_master_wait_over_1_s_for_a_straggler`). Backups could report how long their syncs have lately taken. We have not tried that.
- A backup that has failed a master, or been left by it, is no spare for 1.6 s, because it may be out of reach. If that holds for every spare, writes wait for a straggler meanwhile (`known_bug_a_master_waits_over_1_s_for_a_straggler_if_it_has_just_left_its_only_spare`).
- We only read this, and no test shows it: a disk that hangs after it has confirmed every write, but before it holds a counter of the store, is given as long as three late disks, at least 0.8 s, unless another write comes.
