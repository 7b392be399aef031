# Reading the core

The crates `protocol`, `probes`, `log`, `commands`, `master`, `backup`, `node` and `coordinator` were read from end to
end, tests included, by someone who had written none of them.

## What it found

Nothing that loses data or gives a wrong answer. But there were four ways in which keys stayed frozen for good although
every node answered the coordinator. Random seeds cannot see those, because they end all faults before they demand
recovery. The scripts in [stranded.rs](../testing/sim/tests/simulation/stranded.rs) leave the fault in place, and each of
the four failed there before its fix.

| the fault | why it never ended | now |
|---|---|---|
| a master reaches the coordinator, but no backup | it answered every ping | declared dead after about 3 s, if most others do reach theirs (5804bd9) |
| an heir's own data grows while it replays | only an operator could make room | its slots are handed on to masters that have room (561da42) |
| one backup cannot reach an heir | of a segment's holders, the one with the lowest address was always asked again | a holder whose piece was lost lets the others go first (e0e4e83) |
| the two sides of a move cannot reach each other | the lender had stopped serving, and nobody was dead | handed on to a third after 4 s (e6f0952) |

The first two were known, and the other two are new. Smaller things:

- The disk limit kept its debt in seconds. After `CONFIG SET disk-rate 100`, meant as megabytes, one piece stopped the disk
  for 41 s whatever the rate was set to next (83b9fff).
- A borrower that was out of memory went on asking for keys, and queued the answers without bound. This has no test.
- A hot node was kept from moving slots to itself only by the luck of the arithmetic. Now it is left out by name.
- The store's format and the peers' messages had changed, and their version numbers had not.

## Handing slots on

| option | verdict |
|---|---|
| the heir ends its own life, as an operator would | not built: it freezes that node's healthy keys too, and puts more on a cluster that is short of memory |
| assign the slots again, from the dead log alone | not built: it loses what the heir has written to thawed keys |
| **a move, with the heir as one more source** | chosen: lending, fencing and either side's death were there already |

One thing did not carry over. A lender was always the oldest source, so an entry from a dead log could be served as soon as
it was the newest on disk. Here the lender is the newest, and does not lend in order. So such slots do not thaw early, and
the mutant `ThawBeforeLent` shows the stale read that would follow. Slots are handed on once, which keeps them from going
round a full cluster for ever. What is left is limit 9 in [guarantees.md](../docs/guarantees.md).

Random seeds almost never get there: 1 in 6,000. So the master was patched, for one run, to give up a third of the times
that it reports. Of 8,000 seeds, 6,016 then handed on a recovery and 1,488 a move. One failed, in the simulator: it sent one
kind of message so often that the nemesis's odds overflowed. With that mended, it passes too.

None of the four has been tried on real processes.

## What was changed for the reader

- New files, each for an idea that was hidden in another: the log's `victims`, the master's `inventory`, `patience` and
  `slot_set`, the backup's `finding`, and the coordinator's `shares`, `growth` and `recovery/heirs`.
- Words that meant two things. A slot that was `Borrowed` had nothing to do with a loan, a backup that `counts` nothing with a
  head that does, and a source's `tenure` was a batch. `floor_reaches` also asked for the floor, and is `require_floor`.
- Comments on the fields and functions that could be understood only from their uses, and a table of files in each crate
  that lacked one.
- [ARCHITECTURE.md](../ARCHITECTURE.md) said that the journal covers all writes, that all that is lost is asked for again, that a
  source is always dead, and that keys always thaw early. Each has an exception, which it now names.

A search for repeated code found only tables and lists of fields. After each batch of these changes, 600 seeds gave the same counts
of events, answers and rare paths as before it.

## Changes that came during the reading

Milestones (8e47a84), cramped disks (dc229ee), reads from what is saved (3c9f319) and maps from neighbours (61adb13) were
read too, and nothing wrong was found in them. The tests that the first and the third adapted are as strict as before. One
small gap: a master holds its writes from when a head backup says that it is cramped until the *map* says so. With all
coordinators down, it holds them until one is back.
