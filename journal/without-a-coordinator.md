# A crash while no coordinator is up

**The problem.** A head that fails on a dead backup can be left only by raising the floor (rule 2), and without a coordinator
the map goes on naming the dead. So every master that wrote would draw that backup sooner or later, and stop. The
[audit](audit-first-version.md) found this.

| option | verdict |
|---|---|
| let two of a head's three backups close it | not built: one unbroken replica could then no longer prove a log's end |
| ask the next head's backups first whether they are alive | not built: a new message, and a round trip for each head |
| **keep the present three while no coordinator is heard** | 3d6c8ac |

In its script a master fills 20 heads after a bystander's death. Without the change, its writes stop.

**What it costs, and leaves.** What is written meanwhile lies on three disks, so its recovery would be slower; we did not time that.
A master misses a coordinator at once if its connection closes, and after 1.6 s if it falls silent.
A coordinator without its store is as useless, but went on talking, and the audit found that too. It now writes milestones once a heartbeat, so
it soon notices if anyone is writing, and its pings say so.

Masters whose heads were on the dead node still stop, and we think that they must. For all that such a master can tell, the
backup is alive and only cut off, together with a coordinator. That backup alone can prove the log's end, and new owners wait only
for the lease that it last granted (rule 7). So a lease from the other two would allow stale reads. A refused connection does
not settle it either: a firewall sends the same packet.
