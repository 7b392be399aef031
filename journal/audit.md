# An audit from outside

**Summary.** An auditor who read only the manuals listed their promises, and wrote a load generator, a fault injector and a checker of their own. In six
full runs no saved write was lost and no read was stale. The audit found a reserve of memory that could be overrun, long stalls on hard disks, and one
way in which an expired value could be seen. Those are fixed. **The last run, at 52733cd, kept all 33 promises.**

## How

The program is in Go, and is not in this repository. About 90 clients, direct, inside `ONCE` and through the proxy, use every type, pipelines, transactions,
scripts, `WATCH`, blocking pops and expiry, on clusters of up to 12 real nodes. Each of 30 scenarios makes its own faults: kills, pauses, cuts, old, empty and
damaged disks, lost racks, and lost members of etcd. Power is cut by shutting down a file system without a flush. Every request and reply is recorded, every
key is read at the end, and each key's history is searched for a linear order in a model of Redis.

**The checker can fail.** In every run it caught a real loss that was caused with `accept-loss`, and about 30 doctored records. In the last it missed one of those, a pop
whose reply was changed to nil. An earlier pop of unknown outcome would make that legal, but we have not confirmed that there was one.

## The runs

| commit | requests | faults | rows of the 33 promises that failed |
|---|---|---|---|
| 49dd5f0 | 8,365,910 | 440 | full memory, hard disks, the list of a head's backups, and a check that was itself wrong |
| f9f6c03 | 7,702,821 | 387 | full memory, hard disks, the order of messages, expiry |
| 7c457c7 | 9,437,021 | 461 | the 2 s limit, others' waits, the order of messages |
| 4746727 | 12,880,767 | 700 | expiry, once |
| 8b5a952 | 13,726,081 | 706 | the 2 s limit, twice in one scenario |
| 52733cd | 12,298,771 | 683 | none |

The first three ran on a machine with a load of 100 to 550 on 32 cores. In the last, the longest freeze after a crash was 0.7 s. Where faults come on top of each
other at random, which is not timed against a promise, requests waited up to 2.8 s.

## What it found

| finding | what became of it |
|---|---|
| With full memory, growth overran the reserve for two deaths. Slots went unserved, and living masters held writes for up to 21 s. | Fixed: [full-memory.md](full-memory.md). |
| On disks with seeks, writes stalled for 1 to 3 s during a replay. | Halved: [under-stress.md](under-stress.md#disks-with-seeks). |
| With starved processors, masters left head after head and saved little for 7 s. | Two causes removed: [under-stress.md](under-stress.md#starved-processors). |
| A transaction saw a value that had expired before the transaction took effect. | Fixed: [saved-reads.md](saved-reads.md#a-hole-that-the-audit-found). |
| Slots that moved to a node just as it was cut off from the coordinators froze for 2.1 s, until it asked its neighbours for the map. | Fixed: the two sides of a move now tell each other (52733cd), unless the one that hears of the move learns of it from a whole map. |
| A node that returned with an empty disk did not end the delay of repairs. | Fixed. |
| A node that woke after its declared death delivered an old message after later ones. | Fixed (eb9b58d). |
| Through the proxy, a message overtook the one before it, probably while its channel's slot moved. | **Not fixed.** [docs/proxy.md](../docs/proxy.md) now allows it. |
| A member of etcd with a damaged database stops once before it rejoins. | **Not fixed.** Its second start succeeds. |

Two of the auditor's checks flagged behaviour that the manuals allow, and were replaced. A reviewer found both replacements too loose, and tightened them ([review.md](review.md)).

## What it missed, and did not try

Four of these runs passed over a bug that could lose saved writes after a restart of everything. [The simulator found it](head-journal.md#a-restart-could-undo-a-close).

The audit did not try clocks that drift or jump, disks that are full or hang, damaged memory, TLS and users, upgrades, RESP3, more than 12 nodes, real networks,
the web page or `generate`. The project's own tests cover most of those.
