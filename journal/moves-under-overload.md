# Putting off rebalancing while masters are overloaded

**Summary.** When slots move from one master to another, their keys cannot be read until the old master has saved its
last writes to them on its backups. On overloaded disks that takes seconds, so rebalancing made reads wait in a cluster
that otherwise went on reading. Now a master whose writes are slow to be saved takes no part in moves that can be put off.
In a simulated overload, the longest read fell from over 5 s to under 1 ms. **A move can still wait** if the overload
begins in the instant after its old master has agreed to it. A master that is drained or stopped now [holds its writes first](bugs/drain-under-overload.md).

## The problem

On seven real nodes with disks of 10 MB/s, the longest read under overload took 3 and 14 ms with rebalancing off, and
1,104 and 1,654 ms with it on ([under-stress.md](under-stress.md#overload)). The long reads were of slots that were
moving. The old master, the *donor*, stops serving such slots at once. It gives the new owner nothing until its writes to
them are saved, because the new owner would otherwise show values that a crash could still undo.

## The options

Before each move, the coordinator asks the donor for an *offer*, which says what its slots weigh and which nodes it
reaches. The test `an_overloaded_cluster_puts_off_rebalancing_and_reads_on` restarts one of eight simulated masters, and
then overloads disks of 200 kB/s for about 35 s. The balancer first gets to return that master's slots either 50 ms
after the overload begins (even seeds) or 2 s after (odd seeds). Meanwhile a client reads keys of those slots.

| option | longest read, by seed | verdict |
|---|---|---|
| move regardless, as before | 12,294 and 5,558 ms | In the second seed the slots were also not back 20 s after the overload, which ended the run. |
| A: a master reports that it is *overloaded* for 1.6 s after a write has stayed unsaved for 250 ms, and then neither gives nor takes slots | 15,050, 0 and 3,872 ms | It misses the first 250 ms of an overload. The third seed ended the run in the same way. |
| B: the donor makes its offer only when the writes that it had when asked are saved, and offers nothing if that takes over 150 ms | 1,357 ms in one seed, and under 1 ms in eleven | It misses a donor that has a quiet moment, and it knows nothing of the new owner. |
| **A and B together** | under 1 ms in all twelve seeds | **chosen** |
| the donor holds new writes to the offered slots until the move begins | built later, only for a node that must give its slots away | The coordinator chooses the slots only after the offer, so all of the donor's writes would be held, or each move would need another round. |
| the donor hands over each key as soon as that key's own writes are saved | not built | It would also help drains. But the new owner could then answer while the donor still confirms writes, so the rule that one owner answers would need a new proof. |

The rows for A and B alone were measured by switching the other off in the chosen code. We have not repeated the run on
real nodes.

A is in [`overload.rs`](../crates/master/src/overload.rs), and B is in [`offer.rs`](../crates/node/src/offer.rs). The
report is an optional field of a node's health, so a node of release `8b5a952` counts as never overloaded.

## What it costs

- A master whose writes take over 250 ms all the time is not relieved of slots until they are quicker. We first rejected
  A for that reason. But every master's writes go to all disks, so moving its slots does not make slow disks faster, and
  the move's own copies add to their work.
- A node that is being drained or stopped must give its slots away regardless, and overloaded nodes may take them.
- Between the offer and the start of the move lies one write to the coordinators' store. Writes that arrive in that time, or
  disks that slow down in it, can still make that one move wait.

## A donor that lost its lease to a slow store

With a store that takes 600 ms, one seed of the drain's test made a read wait 10.6 s. It had two causes.

- **The donor lost track of its earlier heads.** It had left four in a row, none of which counted yet, and then left a
  fifth for a late backup. It kept only four, so it had no lease until the store had recorded the new head. It now keeps
  eight. It still stops at four while it hears no coordinator. A ninth in a row would stop its reads as the fifth did.
- **Without a lease it offered its slots at once,** with seconds of writes unsaved, and held no new ones. It now waits
  for its writes whenever its backups answer. With this change alone the read took 2.4 s, all of it without a lease.
