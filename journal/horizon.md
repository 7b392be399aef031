# Expiry while writes are refused

**The problem.** A read that finds its key expired writes a tombstone, because the key's next owner may have a slower clock and
would bring it back. So with too few machines, or full disks, such a read got `-TRYAGAIN` for as long as that lasted. We had
promised that reads go on, and two of the [audit](audit.md)'s scenarios failed on it. At first we only wrote it down as a limit.

| option | verdict |
|---|---|
| answer "not found", and write nothing | the key can return; this is the mutant `ExpiryWithoutWrite` |
| keys do not expire while writes are refused | linearizable, but an expired session would be let in |
| a time for each log, which heirs apply as they replay | needs care in replay and in lending |
| **one time for the cluster, in the map** | chosen, and the only one built |

The *horizon* is a wall time before which no node's clock may be. Any later owner of a slot has a later map, so a key that
expired before it needs no tombstone. A read that finds one just expired is held while its master asks the coordinator to
advance the horizon, at most every 50 ms. A cluster that takes writes never moves it.

**The risk** is a horizon in the future, since it cannot go back: nothing would expire until the clocks had caught up. So it moves
only as far as the earlier of two clocks, the master's and the coordinator's. If the coordinator's is the slow one, the read waits
that much longer.

**What is left.** Without a coordinator as well, such reads still get `-TRYAGAIN`.
