# Expiry while writes are refused

**The problem.** A read that finds its key expired writes a tombstone, because the key's next owner may have a slower clock and
would bring it back. So with too few machines, or full disks, such a read got `-TRYAGAIN` for as long as that lasted. We had
promised that reads go on, and two of the [audit](audit-first-version.md)'s scenarios failed on it. At first we only wrote it down as a limit.

| option | verdict |
|---|---|
| answer "not found", and write nothing | the key can return; this is the mutant `ExpiryWithoutWrite` |
| keys do not expire while writes are refused | linearizable, but an expired session would be let in |
| a time for each log, which heirs apply as they replay | needs care in replay and in lending |
| **one time for the cluster, in the map** | chosen, and the only one built |

The *horizon* is a wall time before which no node's clock may be. Any later owner of a slot has a later map, so a key that
expired before it needs no tombstone. A read that finds one that expired later gets `-TRYAGAIN`, and its master asks, in its answers to
the coordinator's pings, for the horizon to advance. That takes a few tenths of a second. We first held the read meanwhile, but that
holds up every request behind it, and for seconds if a clock is wrong. A cluster that takes writes never moves it.

**The first version lost data** (dcce667). A horizon in the future expires keys on every node, and cannot be taken back. We knew that,
and moved it only as far as the earlier of two clocks, the master's and the coordinator's. But in the layout that our own guide
sets up, those two can be one machine. The audit made that machine's clock a day fast for a second: 139 keys of 139 on *other*
machines were gone. The horizon now follows **the slowest clock of all nodes that are up**. A majority would do as well against one
bad clock, but then a mistake costs data, and this way it costs a retry.

**What is left.** A slow clock anywhere puts such reads off by as much, and without a coordinator they are refused as before. If every
node's clock jumps ahead while writes are refused, keys expire early, as they would anyway. But then no more expire until the true time has caught up.
