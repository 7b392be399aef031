# What we took from the second unreleased tree

**Summary.** The tree 07f0cf52 followed 88878fe3, failed [one test by chance](bugs/pause-returns-early.md), and was never released. Its own commits are lost, and bbd2ed73 has its files.
We took only its fixes of bugs that 88878fe3 has. It used feature level 12 for other things, and no build reads what it stored.

| its change | here |
|---|---|
| The feed, mirrors, archives, notifications, tracking, ACL users, quotas, diagnostics, more arguments, and a collector for Lua | Left out, as features. |
| [The keeper's ports](bugs/keeper-holds-ports.md), [late answers](bugs/late-answers-bar-datagrams.md), [a waiter's `-WRONGTYPE`](bugs/waiter-gets-wrongtype.md#within-one-slot), [large trades](bugs/large-trade-never-ends.md), [the shunned node with room](bugs/only-room-is-shunned.md), [`disk-rate`](bugs/rate-read-from-excerpt.md) | Taken. The keeper's, the shunned node's and the rate's had no test of their own, and now do. |
| Lost lease givers (ca122795) | Left out. It allows a stale read beside a node of 0.5.0, and had no scene and no model. |
| The dates of fields (`journal/dates-of-fields.md` there) | Not taken yet. It lists fields by the table of commands, which we have since replaced, and changes the stored format. |
| A thousand nodes on one machine (`journal/crowded-machine.md` there) | Not taken yet. It lets a stuck serving thread live for 2.6 s, and must be measured on a quiet machine. |
| The simulator's checks after an accepted loss | Not taken yet. |

Its last report named these open bugs. The known issues have those that remain.

- Clocks that differ let an unread write undo an overwrite, in 3 of 5,889 storms.
- An unread write was left out with no rival: under overload, on nearly full memory, or beside huge requests.
- Keys with dated deadlines expired early in one audit of three.
- Keys expired up to 0.5 s late after a starved restart of all nodes.
- Dated deadlines can pass early for two minutes after a step back.
- Its seeds 3497 and 1608 were not traced, and cannot be replayed, since their commits are lost.
