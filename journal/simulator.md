# The simulator

**Summary.** Most bugs in a replicated store need three or four faults in one particular order. Real clusters meet such
an order too seldom, and never twice. So `testing/sim` runs the real code of nodes and coordinators against simulated
disks, networks and clocks, with every random choice drawn from one *seed*. It checks every answer, and demands that the
cluster recovers once the faults end. *Mutants*, which are deliberate bugs that can be switched on, show that its checks
can fail. The test suite runs 2,000 seeds. A sweep of 200,000 found a bug that lost acknowledged writes, which the suite
and an independent audit had both missed.

```
cargo simulate --seeds 100000                   # a sweep; fails if a seed fails or a marked path is never reached
cargo simulate --seed 7 --trace                 # one seed, event by event (--trace info: only faults and warnings)
cargo simulate --mutant IgnoreMinOpenSegment    # break a rule, and watch the checks notice
cargo test -p scatterback-sim                   # 2,000 seeds, the scripts, and a catch for every mutant
```

A seed repeats its run only at the commit that ran it, because any change to the protocol or to the simulated world
shifts the random draws. A case that must stay covered therefore gets a *script*: a simulation whose faults are written
by hand.

## What a seed does

A seed draws a cluster of 4 to 10 nodes, with segments of 4 to 16 KiB, memory for 32 to 64 of them, and either
durability. It then runs one or two *storms*, which are periods of random faults under load. After each storm the faults
end, and the cluster must recover.

- **Each seed has only some kinds of fault**, so that those kinds meet each other often.
- **Faults are aimed.** Most strike just as a message leaves, before its sender does anything else. They hit the sender,
  the receiver, or the backups of their newest segments. The rarer a kind of message has been, the likelier it is to be
  chosen. So the simulator finds the delicate moments of the protocol without a list of them, including those of new
  messages.
- **A process can pause between any two steps of its event loop**, also between reading its clock and using the reading.
- **Disks keep only what they promised.** A power cut keeps any subset of the unsynced sectors, file creations and
  deletions. After a failed sync the data stays in the cache, and never reaches the disk.

Some seeds then run a second scenario, in a cluster of its own ([`sequels.rs`](../testing/sim/src/sequels.rs)):

- **Failed servers stay dead**, in 4 seeds of 25. One or two servers, and some coordinators, never return. With no other
  fault, every key must be read within 10 failure timeouts. In a storm, the rest of the cluster must become whole
  without them.
- **Every node is 85 to 90% full**, in 1 seed of 25, among 12 or 16 nodes. A storm follows, or one node dies for good.
  Among 12 nodes with large slots, the limit on growth can stop the filling earlier (rule: room-for-failures).
- **The disks have no room for a second copy of everything**, in 1 seed of 50. Heirs die in the middle of their copies, and
  every dead log must then be freed ([dead-logs-take-turns.md](dead-logs-take-turns.md)).
- **The machines are in two to six racks**, in 2 seeds of 25. A storm also kills, unplugs and cuts off whole racks. Then
  one rack is gone for good, and every key must be read within 10 failure timeouts ([racks.md](racks.md)).

## The checks

| what must hold | how it is checked |
|---|---|
| Every key is linearizable. | `testing/history` checks every answer, key by key. Transfers must keep their sum, and retried increments must count once. |
| Pipelines keep their order. | A counter never goes back within one pipeline. |
| OK means three copies. | Each value carries a label, and the disks note the label when it is synced (or cached, under `--durability memory`). |
| No process panics, or exits unasked. | Assertions and overflow checks are on. |
| The cluster recovers. | Within 100 failure timeouts, no slot depends on another master's log, and every key is read and written. The disks themselves must hold each segment intact on exactly three other machines, and no other replica. |
| No key expires early. | A key is found absent only after a delete, or once its time is up, allowing for the widest difference between the clocks. |
| No memory leaks. | After the hashes are deleted, no master keeps a page of one, an expired key or another master's slot, and its counts match its entries. |
| A seed repeats exactly. | One seed in 50 runs twice. |

Crashes, pauses and partitions are unlimited. *Harm* to disks is limited to two machines until the cluster has healed.
(A disk is harmed if it is wiped, rolled back or corrupted, if its reads or syncs fail, or if it loses power under
`--durability memory`.) One seed in eight goes beyond that limit. Keys may then be unavailable but never wrong, and an
operator's `accept-loss` must bring the slots back.

**Three cases are excused although only two disks were harmed**, and sweeps count them. In each, a master has died as
well, and its keys are unavailable but never wrong. All three are limits that [the guarantees](../docs/guarantees.md)
state.

- Two of the three backups of the master's head (its newest segment) were harmed, and the third has restarted (rule:
  proof-of-end).
- One of those backups is gone for good, and the other two have restarted (the same rule).
- The log's end was recorded when only two machines could hold it, and both were harmed (rule: end-recorded-first).

The last excuse was at first too wide (24cd64b, widened in 0049b97), as a reviewer found. It accepted any two harmed
disks after any moment with fewer than three machines, even a moment long after the end was recorded. In a cluster of
four, losing two servers is such a moment, so a bug that lost a log to two servers alone would have passed. Now the
moment must come before the replay began, and every machine that could then store the end must have been harmed, which
takes a failure of every machine. Scripts get no excuse at all, and a new script loses two servers under load. No bug
had been hiding there: 12,000 seeds passed. In them 811 logs met the first or the last case, so these are not rare once
everything restarts and two disks are harmed.

The simulator does not run the real driver (sockets, threads and etcd), which has [tests on real processes](chaos.md).

## Bugs that it found

The first 200 seeds had 24 failures. None of these early bugs gave a wrong answer. In the table, the *min open segment*
is the lowest segment that may be taken for a log's end, as the coordinator has recorded it. A *read-only head* is one
that a master opens only to keep its lease, when it reaches too few backups to take writes.

| what happened | cause | commit |
|---|---|---|
| Full disks lost saved writes. | Any failed write, even of a replica's recorded length, condemned the whole replica. | 39053f5 |
| One wiped disk left a log's end unprovable for good. | The min open segment had moved to a read-only head with a single backup. The record now names the last writable head too. | 780a75f, 18aacf4, 25cf422 |
| The same happened after the master's death. | With one machine up, the end was recorded with one copy. | 780a75f |
| Two coordinators stayed active after the network healed. | Each had declared the other's nodes dead, and nobody spoke to dead nodes. | 18aacf4 |
| Masters opened thousands of heads a second, each a file. | In a small cluster, a refused connection led straight to another head on the same backup. | 22757ef |
| Replica files stayed until a restart. | A failed deletion was not repeated, and a deletion could overtake its file's creation in another disk queue. | 19d5d95, 39053f5 |
| Corruption was found a whole scrub interval late. | The scrubber's pace was set while the backup's catalog was still empty, and repairs were scrubbed at the same pace. | ada1bae |
| A nearly full master's slot never came back. | Writes to keys that were served early took the memory that the rest of the replay needed. A share that needed over 3/4 of the free memory was made to wait for its whole replay. | 3d0a967 |

That last fix was a guard and not a reservation. Growth of more than a quarter of the free memory during one replay, or
in the master's other slots, could still leave a slot without memory. [on-demand.md](on-demand.md#wrong-guesses)
describes the reservation that came later.

For the read-only head, it would have been simpler to store its digest (the list of the log's segments) with the min
open segment. But a digest grows with the log, and a bad network can give every master such a head at once, which no
etcd record would hold.

## What it could not see

Three deliberate bugs once passed 2,000 seeds each. The reasons were that every failed node was restarted before
recovery was demanded, that an expiring value was allowed to vanish at any time, and that nothing looked at memory. We
added the second scenarios and the checks of expiry and memory, without changing the first scenario. The bugs are now
mutants:

| mutant | bug | of the first 60 seeds, it fails |
|---|---|---|
| `AwaitTheDead` | no failover until the dead node returns | 6 |
| `ExpireEarly` | the sweep deletes keys a day early | 23 |
| `KeepDeadPages` | the pages of deleted hashes are never freed | 35 |

Before room for failures was [counted in whole slots](whole-slots.md), 42 of 167 full clusters of 12 nodes left slots
unavailable for good. Afterwards about one in a hundred still did, for two reasons that now have scripts
(`handovers.rs`). Slots used up their six [handovers](handing-slots-on.md) among nearly full nodes, before the dead
nodes returned empty. And slots were never handed on if one of the logs that they depended on had only ever had a
read-only head. Such a log is proven empty without the digest that the coordinator was waiting for.

Random seeds also cannot see a freeze that lasts as long as its fault does, because they end all faults before they
demand recovery. A reading of the code found [four such freezes](handing-slots-on.md), and their scripts leave the fault
in place.

## Where the simulator itself was wrong

- It tore a failed write in the middle of a sector, which a disk does not do.
- It counted a request that was sent in the same nanosecond as an earlier answer as concurrent with that answer. That
  hid the stale reads of two mutants.
- It forgot a retried increment when the loss of its key was accepted, and then could not explain the total.
- It called the cluster healthy while two nodes were still stopping, and never started them again.
- After a late restart, it took a coordinator's correct exit on an outdated store for an unasked exit.
- It counted a bit that had flipped twice as damage.
- A script's client picked a node at random after a timeout, at times the dead one, and so overstated the freeze.
- A script killed four masters for good in two seconds, and expected their logs to be complete.
- Where saved replies were short-lived, it took any `-ERR` to a `ONCE` request for a refusal. It now fails on an error
  that it does not expect, and it still passes.
- The mutant `TrustHeadAfterReboot` had begun to escape. Its script waited 2 s for earlier segments to be synced, but
  that takes up to 2.4 s. The log was then incomplete with or without the mutant, and its keys were not judged. Our
  first guess, bad luck with the random draws, was wrong: six times as many power cuts caught nothing. The script now
  waits four heartbeats, and in every other run the disks keep nothing unsynced.
- `AppendAfterSeal` and `ForgetWithoutDedupWatermark` escaped the sweep once a commit had dealt the seeds anew. Each now has
  a script, in which a client loses a confirmed write or has one run twice.
- It demanded that each node of a full cluster of 12 can be filled to 75% (seed 50108353 on 469a75e). But the emptiest
  node [keeps room for another master's three largest slots](whole-slots.md), and with the balancer's margin its share
  came to 74.0%. The cluster as a whole was 87% full, and at its limit. Now two nodes at most of so small a cluster may be below the floor, and
  only if those slots would fill them to 85%. A new check demands 82% of the whole cluster, where 75% had been implied.
  Of 777 such clusters in which the limit stopped the filling, the emptiest was 84% full.

## The history checker

A plain search for a linear order doubles in cost with each write of unknown outcome, and a storm leaves hundreds of
those. But every written value is unique. So such a write was either seen by a read, and happened before that read
ended, or it is like every other unseen write, so that only their number matters. With that shortcut, the checker
decides two histories of 200,000 operations and 2,000 unknown outcomes each, first sound and then corrupted, in under a
second in all. A test compares 60,000 of its verdicts with those of trying every order. We did not measure porcupine-rs
against it.

## Speed

The first sweep took 490 ms of CPU for each seed, over half of it in the thousands of heads that the table above
mentions. After that fix a seed took 60 ms, for about 50,000 events and 12 simulated seconds. The profile is now flat,
and its largest part is the event queue, with 12%.

## Sweeps

[data/simulator.txt](data/simulator.txt) lists the early sweeps, of 100,000 seeds each. The first had 128 million
answers, 1.4 million masters declared dead, and 5.7 million exactly-once increments, with 3.4 million retries after a
lost reply. In it 33,969 logs stayed incomplete, 6,403 of them in the two cases that were then excused.

## Long sweeps

These later sweeps ran on about 100 cores, in ten minutes each.

| commit | seeds | wrong answers | other failures |
|---|---|---|---|
| 4746727 | 200,000 | **3**, all from [a close that a restart undid](head-journal.md#a-restart-could-undo-a-close) | 17: a lost rack that was taken for an outage (b92ca56), full memory, and ends that could not be proven |
| 1b5d1a9 | 96,000 | none | 8, of the same kinds |
| 8b5a952 | 204,000 | none | 1 |
| 469a75e | 36,000 | none | 2: [a late manifest](full-memory.md#slots-that-fitted-and-were-never-replayed), and [a wrong demand](#where-the-simulator-itself-was-wrong) |
| f58519a and a2b0947, nearly | 32,000 | none | 3: two from [tombstones that a replay brings back](full-memory.md#a-loan-for-tombstones), and one from [a damaged journal](head-journal.md#old-damage-hid-new-records) |
| be3bba2 | 200,000 | none | 1: seed 84518777 expected a close to outlast a failed sync of its file. [That check was replaced](changed-fault-tests.md), and the seed passes. |

The failure on 8b5a952 is seed 3002680. One slot nearly filled a node, and its replay ran out of memory because deleted values
arrived before their tombstones. That [has been fixed since](full-memory.md#slots-that-fitted-and-were-never-replayed).

Some of the unproven ends were the first excused case above, reached through a bit that was flipped before the head was
opened. The simulator does not excuse that. In seed 65004992 the bit was in a backup's journal, and the system
was at fault. That has been fixed, but there is another way. Of 20,000 seeds after that fix, one failed (72006401, on a build without 65a2782). Bits of one backup's
files were flipped 96 ms before a head was opened there, and after a power cut its replica of that head was damaged. A second replica
was damaged later, and the third backup had restarted. We suspect a bit in the spare file that became the head, and have not confirmed that.

## Fuzzing

At 5e7efd5, each of the eight targets of `scripts/soak fuzz` ran for an hour on a core of its own, and none found anything.
The parsers made hundreds of millions of runs, the commands 1.5 million, and whole simulated clusters 45,616.
