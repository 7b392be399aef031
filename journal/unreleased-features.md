# The features that were never released

**Summary.** After 6d0e8037 we built a feed of changes, mirrors, archives, notifications, ACL users and quotas. That work ended at e147d89a, failed one intermittent test, and never reached `main`. We then turned to fixing bugs, and left its features out.
It called itself 0.4.0, but [that release](releases.md) is 6d0e8037.

Its own commits are lost. Its last tree is 76535c61, which c7af8dc2 keeps in the history without its code. That tree has its own journal, such as `journal/feed.md` and `journal/three-zones.md`.

## Its open bugs

| bug | on `main` |
|---|---|
| A node let a revoked ACL user read a key 0.76 s after the revocation (the audit's P144). | No: there are no such users. |
| A mirror could get a library of functions after a takeover, and shift deadlines past the year 128,000. | No |
| A test freed a dead Valkey's ports while clients still dialled them. | That test is not there. K95 is of the same kind. |
| A `SET` whose client closed without reading could be dropped. | That came from its own fix for K1. |
| Dead logs once filled the disks after about 50 faults in 6 minutes. | Probably (K59). Not reproduced. |
| The cluster did not heal within 90 s on a loaded machine (P51). | Yes (K103) |
| By reading, a lost abort beside a missing segment keeps a healthy key locked until the segment returns. | Probably (K61). Not reproduced. |

## Its fixes of bugs that `main` had too

We took these from its changelog and journal.

| fix | here |
|---|---|
| One old disk could hide a later head. | [Ported](bugs/old-disk-testifies.md) |
| Three lost disks could hide a third head. | [Fixed in another way](bugs/empty-head-hides-writes.md) |
| A missing segment refused all requests across slots. | [Ported](bugs/trades-beside-a-missing-segment.md) |
| A proxy cut `MGET` by slot for a second after the level was raised. | [Ported](bugs/parts-after-the-level.md) |
| Linked replicas were not deleted, a nearly full disk held up writes and kept dead logs, and held patches were outside `memory`. | [Ported](bugs/room-on-disks-and-in-memory.md) |
| Two tests ran at level 6, three scenarios of the audit excused too much, and `accept-loss` sometimes lost nothing. | [Ported](changed-fault-tests/restored.md) |
| Pops passed over a list, and `XREAD` skipped an entry. | [Fixed](bugs/pop-gives-false-nil.md) |
| Stalled ticks let a late write through. | [Fixed in another way](bugs/unseen-wait.md) |
| The parts of a snapshot had a cut each. | [Fixed](bugs/torn-parts.md) |
| A replay flooded its master's link, an end was copied one chunk at a time, a proxy was slow to work off a backlog, and a snapshot read too few slots at once. | Not ported, since they only change speeds. |
| The slow log and `errorstats` showed less than Valkey's, and `SCRIPT FLUSH` kept the interpreter's memory. | Not ported. They came with its commands for operators. |
