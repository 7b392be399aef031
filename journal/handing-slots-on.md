# Handing slots on when a takeover is stuck

**Summary.** When a master dies or gives slots away, another master takes them over and pulls their data. A reading of
the code found four ways in which such slots stayed unavailable for good, although every node still answered the
coordinator. Two were a master that reached no backup and a backup that was asked in vain, and had simple fixes. In the
other two the new owner could not finish: it had run out of memory, or could not reach the old owner. The coordinator
now *hands such slots on* to a third master, as an ordinary move whose data comes from all earlier owners. That needed
no new mechanism. In a stress run that forced 6,016 handovers of recoveries and 1,488 of moves, the system failed no
simulator seed.

## The problem

Someone who had written none of the core crates read them from end to end, tests included. They found nothing that loses
data or gives a wrong answer, but they found the four freezes below. The first two were known already. Random simulator
seeds cannot see such freezes, because they end all faults before they demand recovery. The scripts in
[`stranded.rs`](../testing/sim/tests/simulation/stranded.rs) leave the fault in place, and each of them failed before
its fix. A *recovery master* is a master that takes over a dead one's slots.

| the fault | why it never ended | the fix |
|---|---|---|
| A master reaches the coordinator, but no backup. | It answered every ping, so it was never declared dead. | It is declared dead after about 3 s, if most other masters do reach their backups (5804bd9). |
| A recovery master's own data grows while it replays. | Only an operator could make room. | Its new slots are handed on to masters that have room (561da42). |
| One backup cannot reach a recovery master. | Of the backups that hold a segment, the one with the lowest address was always asked again. | A backup whose chunk was lost lets the others go first (e0e4e83). |
| The two sides of a move cannot reach each other. | The old owner had stopped serving the slots, and nobody was dead. | The slots are handed on to a third master after 4 s (e6f0952). |

## The options for a recovery master that is out of memory

| option | verdict |
|---|---|
| It stops its own process, as an operator would. | Not built. That freezes the node's healthy keys too, and puts more data on a cluster that is short of memory. |
| The coordinator assigns the slots again, from the dead log alone. | Not built. That loses what clients have written to those slots since the takeover. |
| **The slots are moved, and the stuck owner's log becomes one more source of their data.** | Chosen. [Moves](moving-slots.md) already had migration and fencing, and survived the death of either side. |

One thing did not carry over from ordinary moves. At the time, a new owner served a key from a dead log as soon as it
had replayed the key's newest entry on disk. That was safe because a living source was always the oldest one. After a
handover the living source is the newest, and it does not send its entries in order. So such slots were not served
early, and a mutant showed the stale read that would otherwise follow. [Answering on demand](on-demand.md) has since
replaced that way of serving keys early.

At first, slots were handed on only once, which kept them from going round a full cluster for ever. Since f22bcdb they
can be handed on several times, and no source of a slot can become its new owner. [whole-slots.md](whole-slots.md) and
[full-memory.md](full-memory.md) have later changes. If no master can take the slots, they stay unavailable until
somebody makes room or mends the link, and [the guarantees](../docs/limits.md#no-room-to-take-over) state that
limit.

## How it was checked

Random seeds almost never reached a handover: 1 in 6,000 did. So for one run we patched the master to give up in a third
of its progress reports. Of 8,000 seeds, 6,016 then handed on a recovery, and 1,488 a move. One seed failed, through a
bug in the simulator: it sent one kind of message so often that the odds for aiming faults overflowed. With that fixed,
it passes too.

None of the four cases had been tried on real processes when they were fixed. [The audit](audit.md) later tried recovery
masters that run out of memory, and broken links.

## Smaller bugs from the same reading

- The limit on a disk's rate kept its debt in seconds. After `CONFIG SET disk-rate 100`, which was meant as megabytes,
  one chunk stopped the disk for 41 s, whatever the rate was set to next (83b9fff).
- A move's new owner that was out of memory went on asking for keys, and queued the answers without bound. The fix has
  no test.
- Only a coincidence of the arithmetic kept a hot node from moving slots to itself. The balancer now leaves it out
  explicitly.
- The store's format and the peers' messages had changed, and their version numbers had not.
  [tagged-formats.md](tagged-formats.md) has the lasting cure.
