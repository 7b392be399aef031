# With 1,000 nodes on one machine, the fixes made a crash freeze keys for over 2 s

**State:** partly fixed.

**How it showed.** The workload `thousand` runs 1,003 processes on 32 cores, under `--durability memory`. These runs had the machine to themselves, and the same seed. No answer was wrong, and no node was falsely declared dead.

| program | all keys back, ms (limit 600) | reads over 20 ms before any fault | processor seconds for a million requests |
|---|---|---|---|
| 3f21284 | 824 | 219 | 241 |
| fcd18ff, twice | 2,256 and 2,516 | 172,339 and 139,367 | 317 and 317 |
| with the fix below, twice | 3,247 and 2,766 | 17,249 and 19,981 | 300 and 298 |

**Cause.** The fixes need more processor time, and 3f21284 already kept three quarters of this machine busy. In the last run, coordinators waited up to 0.7 s for a core, and took over from each other during a recovery.
A profile showed two large shares. Since 5ee5033, each turn of a node searched all members for its own name, which took about a tenth of the machine. And [small writes now go through the disk's thread](hung-disk.md), which took 5%.

**Fix.** A node looks up its own entry only while it is offering slots. That made ordinary requests quicker, but **not the recoveries**.

**Test.** `an_ordinary_turn_does_not_search_all_members`, which fails without the fix.

**Cost.** None.

**What remains.** The freeze is over 2 s. We take that for the lack of processors, and have not shown that it is the only cause. We kept the disk's thread, without which a hung disk stops a node.
No test shows this, since it needs a large machine and depends on that machine's speed. The simulator does not model the competition for cores.
