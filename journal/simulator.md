# The simulator

Most bugs in a replicated store need three or four faults in one order. Real clusters meet such an order too
seldom, and never twice. So `testing/sim` runs the real nodes and coordinators in a world drawn from one seed.

```
cargo simulate --seeds 100000            # a sweep; fails if a seed fails or a marked path is never reached
cargo simulate --seed 7 --trace          # one seed, event by event (--trace info: only faults and warnings)
cargo simulate --mutant IgnoreFloor      # break a rule, and watch the checks notice
cargo test -p scatterback-sim            # 2,000 seeds, the scripts, and a catch for every mutant
```
A seed replays only at the commit that ran it: any change to the protocol or the world shifts the dice.

## A seed
It draws a cluster (4 to 10 nodes, segments of 4 to 16 KiB, memory for 32 to 64 of them, either durability) and
then one or two *storms* of faults under load. After each storm the faults end, and recovery is demanded.

- **Only some kinds of fault in each seed**, so that those kinds meet each other often.
- **Faults are aimed.** Most strike just as a message leaves, before its sender does anything else, and hit the
  sender, the receiver or their head backups. The rarer a kind of message has been, the likelier it is chosen.
  That finds head changes, seals and copies without a list of them, and new messages too.
- **A process can pause between any two steps of a turn**, also between reading its clock and using it.
- **Disks keep only what they promised.** A power cut keeps any subset of unsynced sectors, creations and
  deletions. After a failed sync the data is in the cache, and never reaches the disk.

Some seeds then tell a second story in a cluster of their own ([`sequels.rs`](../testing/sim/src/sequels.rs)):

- **Victims stay dead**, in 4 seeds of 25. One or two servers, and some coordinators, never return. With no other fault every
  key must be read within 10 failure timeouts. In a storm, the rest of the cluster must become whole without them.
- **Every node is 85 to 90% full**, in 1 seed of 25, among 12 or 16 nodes. A storm follows, or one node dies for good. Among
  12 nodes with large slots, rule 18 can stop the filling earlier.
- **The machines are in two to six racks**, in 2 seeds of 25. A storm also kills, unplugs and cuts off whole racks. Then one rack is gone
  for good, and every key must be read within 10 failure timeouts ([racks.md](racks.md)).

## The checks
| check | how |
|---|---|
| linearizable | every answer, by key (`testing/history`); transfers keep their sum; retried increments count once |
| pipelines keep their order | a counter never goes back within one |
| OK means three copies | each value carries a label, and the disks note it when it is synced (or cached, for memory durability) |
| no panic, no unasked exit | assertions and overflow checks are on |
| recovery | within 100 failure timeouts: no sources, every key read and written, and on the disks themselves each segment intact on exactly three other machines and no other replica |
| no early expiry | a key is found absent only after a delete, or once its time is up by the clocks' widest difference |
| memory | after the hashes are deleted, no master keeps a page, an expired key or another's slot, and its counts match its entries |
| replay | one seed in 50 runs twice |

Crashes, pauses and partitions are unlimited. Harm to disks (wiped, rolled back, rotten, failing reads or syncs,
a power cut under memory durability) is limited to two machines until the cluster has healed. One seed in eight
goes beyond that: keys may then be unavailable but never wrong, and accepting the loss must bring the slots back.

**Three cases are excused although only two disks were harmed**, and sweeps count them. In each the keys are
unavailable, never wrong, and the master has died as well:
- Rule 4: two of a head's backups were harmed, and the third has restarted.
- Rule 4 again: one of a head's backups is gone for good, and the other two have restarted.
- Rule 5: a log's end was recorded when only two machines could hold it, and both were harmed.

Scripts get no excuse ([review.md](review.md)).

Not checked here: the real driver (sockets, threads, etcd), which has
tests on real processes.

## Bugs it found
The first 200 seeds had 24 failures. None so far was a wrong answer.

| what happened | cause | commit |
|---|---|---|
| Full disks lost saved writes | any failed write, even of a watermark, condemned the whole replica | 39053f5 |
| One wiped disk left a log unprovable for good | the floor had moved to a read-only head with a single backup; the floor now records the last writable head too | 780a75f, 18aacf4, 25cf422 |
| The same, after the death | with one machine up, the end was recorded with one copy | 780a75f |
| Two coordinators stayed active after the network healed | each had declared the other's nodes dead, and nobody spoke to the dead | 18aacf4 |
| Thousands of heads a second, each a file | in a small cluster, a refused connection led straight to another head on the same backup | 22757ef |
| Replica files stayed until a restart | a failed deletion was not repeated; a deletion overtook its file's creation on another lane | 19d5d95, 39053f5 |
| Rot was found a whole scrub interval late | the pace was set while the shelf was still empty, and repairs were scrubbed at the same pace | ada1bae |
| A nearly full master's slot never came back | writes to thawed keys took the memory that the rest of the replay needed; a partition that needs over 3/4 of the free memory now waits for its whole replay | 3d0a967 |

That last fix is a guard, not a reservation: growth of more than a quarter of the free memory during one replay,
or in the master's other slots, can still leave a slot saying that it has no memory.

For the read-only head, storing its digest with the floor would have been simpler. But a digest grows with the
log, and a bad network can give every master such a head at once, which no etcd record would hold.

## What it could not see
Three deliberate bugs once passed 2,000 seeds each. Every victim was restarted before recovery was demanded, an expiring
value was allowed to vanish at any time, and nothing looked at memory. The second stories and the two new checks were added
without changing the first story, and the bugs are now mutants:

| mutant | bug | of the first 60 seeds, it fails |
|---|---|---|
| `AwaitTheDead` | no failover until the dead node returns | 6 |
| `ExpireEarly` | the sweep deletes keys a day early | 23 |
| `KeepDeadPages` | the pages of deleted hashes are never freed | 35 |

Before room for failures was counted in whole slots, 42 of 167 full clusters of 12 nodes left slots unavailable for good.
After that about one in a hundred still did, for two reasons that now have scripts (`handovers.rs`). Slots used up their six
handovers among nearly full nodes, before the dead ones returned empty. And slots were never handed on if one of their sources
had only ever had a read-only head, because such a log is proven empty without the digest that the coordinator waited for.

## Where the simulator itself was wrong
- It tore a failed write in mid-sector, which a disk does not do.
- A request sent in the same nanosecond as an earlier answer counted as concurrent with it. That hid the stale
  reads of two mutants.
- It forgot a retried increment when its key's loss was accepted, and then could not explain the total.
- It called the cluster healthy while two nodes were still stopping, and never started them again.
- It took a coordinator's correct exit on an old store for an unasked one, after a late restart.
- It counted a bit that had flipped twice as damage.
- A script's client picked a node at random after a timeout, at times the dead one, and so overstated the freeze.
- A script killed four masters for good in two seconds, and expected their logs to be complete.

## The history checker
A plain search doubles with each write of unknown outcome, and a storm leaves hundreds. With unique values, such a
write either was seen, and so happened before that read ended, or is like every other unseen one, so that only
their number matters. With that, two histories of 200,000 operations and 2,000 unknowns each are decided, sound
and then corrupted, in under a second in all. A test compares 60,000 verdicts with trying every order. We did not
measure porcupine-rs against it.

## Speed
The first sweep took 490 ms of CPU a seed, over half of it in the storm of heads above. After that fix: 60 ms,
for about 50,000 events and 12 simulated seconds. The profile is now flat; the event queue is its largest part, 12%.

## Sweeps
On 12 threads of a busy machine.

| commit | seeds | failed | time |
|---|---|---|---|
| e13487c | 0 to 99,999 | none | 11 min 23 s |
| b802fc5 | from 100,000, stopped after 40,000 | 2: the nearly full master, and the coordinator's exit | |
| f6289bb | 100,000 to 199,999 | 1: the bit that flipped twice | 9 min 38 s |
| 927ae2c | 100,000 to 199,999 | none | 10 min 2 s |
| 7086c37 | 0 to 99,999 | none | under 5 min, on 32 threads |

The first had 128 million answers, 1.4 million masters declared dead, and 5.7 million exactly-once increments with
3.4 million retries after a lost reply. 33,969 logs stayed incomplete, 6,403 of them in the two excused cases.

## Long sweeps
The suite runs 2,000 seeds. These sweeps ran on about 100 cores, in ten minutes each.

| commit | seeds | wrong answers | other failures |
|---|---|---|---|
| 4746727 | 200,000 | **3**, all from [a close that a restart undid](head-journal.md#a-restart-could-undo-a-close) | 17: a lost rack that was taken for an outage (b92ca56), full memory, and ends that could not be proven |
| 1b5d1a9 | 96,000 | none | 8, of the same kinds |
| 8b5a952 | 204,000 | none | 1 |

The last is seed 3002680, and is **not fixed**: one slot nearly fills a node, and its replay needs a little more room than any node has. The slot stays
unrestored. Some unproven ends were limit 4 of the guarantees, reached through a bit that was flipped before the head was opened. The simulator does not excuse that, so it will
report such a seed now and then.
