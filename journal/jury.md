# A jury of five, a short lease, and trials

**Summary.** Each head now names two spares beside its three backups, and any three of those five jurors confirm reads, grant the lease and rule the head out. So a master replaces two backups with no coordinator or store.
The lease lasts 40 ms where it lasted 250. A late backup is left once another disk has proven quicker, which replaced three timers and five known bugs. The price is that a recovery needs three jurors, where one backup was enough.

The model is c8cc38ff, and the code f1da6353.

## The problems

- A master could leave a dead backup only by a write to the store. Without one it served nothing, which every audit found to break our third promise ([the bug](bugs/limit-backup-fails-without-coordinator.md)).
- [The pulse](pulse.md) gives a verdict after 50 ms, and new owners then waited 200 ms more for the lease.
- Reads waited 140 ms for two silent backups, and writes 200 ms for two slow disks and 800 ms for three.
- Whether another disk would be quicker was a guess. Each refinement of it [traded one long wait for another](bugs/straggler-holds-writes.md).

## The lease

We meant to shorten the lease first, since its length travels in each open and needs no new format. That was a wrong guess. The long lease was also what carried reads past one silent backup, by the clocks of the other two.
At 40 ms that cover ends before the next renewal of an idle master. So the short lease needs the jury, and a head without spares keeps the long one: at level 5, and with four machines.

| option | a stamped read | an idle master | a new owner waits |
|---|---|---|---|
| 250 ms, renewed every 50 | free | 60 messages a second | 250 ms |
| 40 ms, renewed every 10 | free | 300 | 40 ms |
| no lease | a round trip, which [made it half as slow again, or more](hidden-pauses.md#the-figures) | 60 | nothing |
| **40 ms, renewed by reads** | free while a connection is busy | 60 | 40 ms |

The verdict takes 50 ms, so doing without a lease would gain nothing. Each question about a seal now renews the lease, and a stamped read asks one in the background if the grant is 10 ms old.
So a busy master sends at most 300 datagrams a second for it, and none if its writes renew the lease anyway.

**This misses one aim.** A stamped connection that reads less often than every 10 to 20 ms pays a round trip for some or all of its reads, as a stock client does, where it paid none up to 250 ms. A lightly loaded master behind a proxy therefore sends more than before, by at most three datagrams a read.
The cause is the margin for slewed clocks: a stamp is good for 10 ms, and all time since the sample counts 6/5.

The 250 ms remain as the time after which a master sends clients elsewhere. That is no matter of safety, since every read needs a grant or a confirmation.

## The jury

Three that let the master go on and three that prove an end have a node in common. We changed the textbook form of this in three ways.

**A backup gives a head up only by closing it.** So all that we knew about its notes, marks and old disks still holds, and a plain restart of everything needs no spare.

**A spare counts only if it holds a later head.** We first planned bare notices on the spares' disks, for a power cut leaves nothing else. They would have needed a record of their own, kept until the min open segment passes.
A replica of the next head says the same, and is already freed by that rule. So the spares are the next head's backups, also in an ordinary change, which can then do without two closes. They are drawn at random, so the log is as scattered as before.

**A spare votes until it is told that the next head is open.** If opening it were enough, a master that died halfway with two others would leave no provable head. What it was told is its *seat*. The running process needs none to vote, so a lost message costs nothing.
An ended one votes by a note, or by the identity file, into which a seat goes only when it can no longer change. Without that, a restart of everything with one backup away would have needed an operator.

**A swap takes two syncs and not one.** The open comes first, and then the records together with the closes. Records that travel with the open could be on one disk alone after a power cut, which is just what two old disks would show.
The log would then need `accept-loss` after a power cut at the wrong millisecond. We did not build it. It would save one sync in a wait that also has 5 ms of patience and a trial.

### What it costs

- A dead master's log waits if three of its five jurors are away. Ten triples do that where one did. No protocol can avoid this: those three may have been the next head. No rack gets a third juror, so with two racks there is one spare or none.
- If those three rebooted without a clean stop, the end needs `confirm-disks`, even if two backups ran throughout. We considered believing them then. But three disks that went back would lose writes unnoticed.
- With `confirm-disks = "off"`, all five must answer after a power cut.
- A master that is cut off with any three jurors goes on serving, and cannot be replaced.
- A change of head has four to eight more messages. A dead spare costs a change of head, which waits for 1.6 s. Made at once, it raised the median freeze among disks of 70 ms from 0.42 to 0.63 s in the simulator.

### The model

[`jury.rs`](../testing/model/src/jury.rs) has writes, leases of both lengths with explicit ticks, and reboots with two old disks. It finds no fault in 13.6 million states, and a counterexample for each of 24 pairs of a flaw and a setting. One more search of 23.5 million passed once.
Two of the flaws concern a spare whose later head was left while it was empty. After reboots, the jurors of such a head must answer too, and its close rules out the earlier ones.
The model takes from [that of leases](../testing/model/src/leases.rs) that a master can know the time. It leaves out seats across restarts, freeing, `--durability memory` and heads without writes, for which there is only the simulator.

### What a second reader found

- **Three empty disks could hide a swap.** With confirmed disks, two replaced backups then proved their old head to be the end. All but two jurors must now have disks that go back to the head, which the identity file shows. Our first fix overlooked that a lost journal can take a new head with it.
- A spare that had only been told counted for the lease for good, although after a reboot it could help to prove an end.
- Release 0.2.0 passes no trial, so during an upgrade a master would have stayed with a hung disk.

## Trials

A master that has waited 5 ms longer than usual asks its spares, and then other nodes, for one small sync on the lane of the heads. It leaves the late backups once it has waited twice as long as that took, plus 16 times the part over 10 ms.
The trial is repeated whenever the wait has doubled, so a passing delay corrects itself. A disk that hangs never passes, and where all are slow, nobody changes heads.

That deleted the waits for two and for three late backups, the memory of slow and of quick trips, the rule for overdue backups, and the forgiving of those that had caught up.

With the jury and the old guesses, a crash among disks of 300 ms made the masters of one seed abandon 21 heads for lateness, and a write was unanswered after 30 s. With trials, no seed of 200 took over 15 s.
The table gives the freeze after a crash in those 200 simulated clusters of eight nodes, with trials.

| every sync takes | heads | median, s | longest, s | seeds over 2 s |
|---|---|---|---|---|
| 70 ms | without spares | 0.43 | 1.75 | 0 |
| | with | 0.42 | 1.96 | 0 |
| 90 ms, from the crash on | without | 0.99 | 2.2 | 1 |
| | with | 0.82 | 3.1 | 2 |
| 300 ms | without | 3.0 | 12.0 | 186 |
| | with | 3.3 | 14.7 | 178 |

So [slow syncs](bugs/slow-syncs-long-freeze.md) remain a known issue. What is left of them is the recovery's own chain of syncs, and checkpoints that the simulated disk cannot interrupt.

## What failed

- **A change of `--durability` to `disk` passed for a lost journal,** so the node could no longer vouch for its disk. A wide seed found a log whose end could then not be proven. The identity file now says whether its last process kept a journal.
- **Spares added to an overload.** Where each message costs 1 ms, reads waited 215 to 275 ms, and the test allows 200. We had asked all five on every repeat, and whenever the lease looked old, which it always does there.
  Spares are now asked only once some backup has answered, a late juror gets one question at a time, and no close is sent twice. In an ordinary change the old spares are told only if a close is late.
  In 200 seeds, the longest read then has a median of 122 ms with spares and 121 ms without. **The tail is still worse:** 7 seeds pass 200 ms with spares, and 3 without. So that test's twelve seeds pass partly by luck.
  Those figures include repeating the orders of slow copies less often. We took that out again, because it starved the cleaner, and did not measure anew.
- **A passed trial forgave a node.** One that refuses appends passes trials, so a master went round its backups for ever, and never fell back to a head without writes.
- **A raise that only frees replicas** went to the store just ahead of the recovery's commit. After trouble it now waits 100 ms.

## An empty head on one rebooted spare

With `durability = "memory"`, a head may look empty only because the power took its records. 2ece3bbe therefore proved no earlier end while all of a later head's open replicas had rebooted.
A seed then left two logs unavailable for good after one power cut and a crash of all processes: the later head had reached only the machine that lost its power.

Now the earlier end stands if one of the later head's backups has nothing of it, and has kept its power since it opened the earlier head.
We first asked for two such backups, so that an old disk could not deceive it. Another seed, with two power cuts, then failed alike. One is enough, since this proof is used only once an operator or a setting has vouched for the disks.

## A sure spare with a torn file

Two of a head's backups lost their disks, and both spares restarted. One spare had only its disk. The other had its note, but a crash had torn the file of the next head. Each of the two proofs thus counted two jurors, and the log stayed unavailable.
The proof by disks now also counts a spare that the other proof would. A seed found this. The model and a test got the mixed count only [later](bugs/empty-head-hides-writes.md#the-model).
