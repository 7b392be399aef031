# One machine and one record for `follow`

## The problem

[`follow`](following.md) had no model and no random test, and an independent test of 88878fe3 found ten bugs in 45 minutes. Its stages were spread over four loops, and most bugs had one form: something was checked, time passed, and the check was still believed.
Two things made that hard to mend. A finished switch must leave no key in the cluster, so nothing can say "done" to a process that wakes a day later. And a Redis server has no compare and swap for its settings, while our user there may write no key.

## The machine

[`switchover`](../crates/switchover/src) has the steps, the record, the proof and the guard, without I/O. The driver does one step and reports an outcome. Nothing is taken back in place: after any failure a process takes its slots anew, as its successor would, so a crash, a takeover and a failed switch share one path.
The stream and its positions stay outside, since each of their writes is already a compare and swap.

## Shutting out earlier processes

The options were judged on paper.

| option | why, or why not |
|---|---|
| A key that says "switched", for good | It would be in every user's `SCAN` and snapshot, and a `FLUSHALL` would remove the protection. |
| A rising epoch | It has to survive the clean-up too. |
| A claim that expects the stamp that it has read | A slot has no stamp before the first copy, and none after the switch. |
| **A ticket that the switch removes** | Absence then refuses. A process gets its ticket before it checks anything, so each check holds for as long as the ticket does. |

A ticket takes nothing from a running process, so a mistyped second command does not end the first. The record is one hash, whose changes are computed in Rust and swapped by one script. That replaced two scripts with rules of their own, which the model could not have run.

## Fencing a source that checks nothing

A process can stall between any check and its `CONFIG SET`, and so raise a fence that nobody lifts, or lift that of a later switch.

| option | why, or why not |
|---|---|
| Read the record again afterwards, and repair | Writes are confirmed meanwhile, and after the clean-up the record cannot say which way to repair. |
| A number of the attempt in the fence's value | A late write overwrites it all the same. |
| `WATCH` | It needs the right to write a key, and the fence refuses that write. |
| **Close the earlier connection** | Its id is on record before it is used, so a successor knows all that could still speak. `HELLO` gives the id to any user. |

`CLIENT KILL` is a right that the manual of 0.6.0 did not ask for. Without it the source is still reopened, and only the next switch is refused.

## What cannot be known

A server that restarts has no fence, since `CONFIG REWRITE` would make a failed switch outlast a restart too. If that happens after the last look, it is the same as a restart just after the switch.
A *new* `follow --replace` then finds no sign of the switch. It used to do what it was told, and the model left that out. Now [no copy begins in slots that have keys](bugs/replace-after-a-switch.md).
A replica that `follow` has never seen is not fenced. One that it [cannot reach](bugs/unfenced-replicas.md) makes the switch fail.

## The model

[It](../testing/model/src/switches.rs) runs two real machines against one record and two servers. Each of its twelve planted flaws has a counterexample.

## The storm

[It](../crates/scatterback/tests/real/following/storm.rs) makes nine switches in a row from a lone server, and nine from a cluster, under load. A relay holds one request of each, from the comparison to the proof, while a fault strikes.
To hold a request puts the fault at the same step on any machine, which a random delay does not. It never asks that a switch survive its fault, only what must hold either way.
In 2 of its first 14 runs, a stalled process woke after the switch and wrote its answer to an old request into the cluster. That key was ours and would have expired, but no script had checked the write. The model has no answers, so it could not have shown that.

A test on a crowded machine found that a process which had undone a switch answered the same request again, and so replaced the reason for the failure with "interrupted". It now remembers that request.

## Wrong guesses

- We first meant `--promote` to refuse a slot that had migrated. That names the loss and keeps it. Asking the master before each deletion keeps the keys instead.
- `CLIENT PAUSE 0` looked like a check without effect. Redis cancels its atomic migrations at any pause.
- Claiming all slots takes about a second longer than before, on two cores. Neither eight scripts at once nor running them at the slots' master made that much faster. On a crowded machine, the manual's `--compare` then gave up before `follow` had begun to answer, so a process now answers while it claims or undoes.
- Fields that had expired at the source were first to be deleted from the copy, which is how hashes had lost their lifetimes.
