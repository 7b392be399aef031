# Tests that failed now and then

**Problem.** One run in CI failed with "node-6 was said to be empty, and has 10 replicas". We took that for one of
several, and ran the suite in a loop for an hour on nine virtual machines of 2, 4 and 8 cores: with up to 32 tests at
once, with busy loops beside them, and with capped disks. No limit was raised, and nothing is retried.

## Where the system was wrong

| what failed | how often | cause | fix |
|---|---|---|---|
| `drain` called a node empty that had files | once, in CI | A backup's count of replicas left out the files that waited to be deleted, and deletions rest on a busy disk. | They count (dd31c82). |
| the same | by reading | A report from before the node knew of its drain was believed. A master with an older map, or a recovery, could also fill the node again. | The report says that it knew. An empty draining backup refuses masters, and recoveries prefer others (dd31c82, 61adb13). |
| `masters_serve_without_any_coordinator`: `MOVED` for a minute | 1 of 28 | The coordinators died having told one side of a move. Giver and taker pointed at each other. | Nodes that hear no coordinator ask each other for a newer map (61adb13). |
| an etcd member exited, or hung, after two disks were lost | 2 of 180 on two crowded cores | Both empty members were added to the survivor at once. One then had a stale list of members, or each waited for the other's answer. | They join in the order of their names (564cbe5). Then 0 of 300. |
| `bench recovery` waited 300 s for copies | 1 of 1 at 3,000 disk operations a second | It took the cleaner's new side segments for missing copies, and there always were some. | It counts only segments that lack a copy (c74abb8). Then 0 of 3. |
| `bench witness` printed no report | 1 of 1, on that disk | Probably this: once its time was up, a first Ctrl-C counted as the second. | c74abb8. Not tried again on that disk. |
| "port is taken", by the dozen | every run on those machines | They give outgoing connections ports from 16,384 up. | Tests and benchmarks stay below (9c3a7aa). |

The first three have scripts in [drains.rs](../testing/sim/tests/simulation/drains.rs). Each fails without its fix.

## Where the test was wrong

| test | how often | cause | now |
|---|---|---|---|
| `an_unreachable_tail_keeps_its_keys_unavailable_until_the_backups_return` | 6 of 80 | It kills four of nine nodes and brings back three. One of those has its own head on the other three with odds of about 3 in 56, and rule 4 then rightly waits for the fourth. All six had such a head. | The log under test must still return without its master. That master is restarted only if every log that is left waits for it alone (357eae1). |
| the same: "a key without its tail was served" | once | The value was right, and came before any lease could have run out: the balancer had moved the key off the doomed node. | Tests that need a key to stay on a node run without the balancer (40067c1). |
| `a_recovering_slot_does_not_delay_its_new_owners_other_slots`: 25 to 38 ms, against 25 | 5 of 29, with four tests to a core | It measured the other tests. | It waits until it has the machine to itself (d4b75e4). Then 0 of 42 on two cores beside two busy loops. |
| `ioredis_rides_out_failures`: 2.9 s, against 2 | 1 of 5, with four tests to a core and busy loops | The cluster had recovered in 0.4 s, and the service lacked a core. | The same. With six such tests at once on eight cores, its worst of 36 runs was 0.8 s. |

## Wrong guesses
- For `drain` we first blamed a stale report. That hole was real, but ten files at once are what slow deletions leave.
- A draining backup at first refused every new head. But a master that is refused needs a coordinator to move on, so
  the script for the half-told move then failed. It now refuses only once it is empty.
- For etcd we first blamed a follower that lagged, and made a new member wait until all the others list it. It still
  failed 1 of 90. The wait stays, since the second to join asks the first, which has only just started.
- go-redis's waits come in steps of 280 ms, and we feared a long tail. In 98 runs none was over 1.22 s.

## Afterwards
At 40067c1 and 7921ca2, with no failure among the real tests:

| what | where | clean runs |
|---|---|---|
| all the real tests | 2, 4, 8 and 16 cores; nine runs beside busy loops, two at 15,000 disk operations a second | 20 |
| all but the benchmarks and examples | 4 and 8 cores, four tests to a core | 51 |
| the benchmarks | 2 cores; ten runs beside busy loops | 21 |

The whole suite takes 9 minutes on two cores, and under 5 on eight. Giving six tests the machine alone costs about a
minute. The fuzz tests draw new inputs in each run, so we ran them at length: the files' for 3 minutes, and the client
port's for up to 300,000 inputs or 10 minutes each. They found nothing.

## Fixed later
On a saturated disk the balancer did not come to rest. With ten nodes sharing 3,000 operations a second,
`bench operations` failed 4 times of 4, and with eight runs at once on one disk, 11 of 16. (A write that waited for the cleaner
was counted at each retry, but fixing that did not cure it. Giving the test the machine to itself was turned down in
review: it would only have hidden this.) [saturated-disks.md](saturated-disks.md) has the causes.

## Not fixed
- The examples' limit of 2 s is the promise itself, by the clock. A machine that is busy with other things can still
  break it: one run took 2.54 s at a load of 70 on 32 cores.
