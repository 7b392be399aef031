# A crash while no coordinator is up

**Summary.** Masters should go on serving while the coordinators are down. But a master draws three new backups for each
segment of its log, and it needs a coordinator to get past a backup that has died in mid-segment. Without a coordinator,
the cluster map goes on listing a dead node, so every master that wrote would draw it sooner or later, and stop. Now a
master that hears no coordinator keeps the three backups that it has (3d6c8ac). One crash then stops only the masters
that were using the dead node at that moment.

## The problem

The segment that a master is appending to is its *head*. A master can leave a head only when all three backups have
closed it, or when the coordinator has recorded that the head is obsolete (rule: close-before-count). A dead backup
closes nothing. [The audit](audit.md) found that one crash therefore spread to every writing master.

| option | verdict |
|---|---|
| Let two of a head's three backups close it. | Not built. The third replica could then no longer prove by itself where a log ends. |
| Ask the next head's backups first whether they are alive. | Not built. It needs a new message, and a round trip for each head. |
| **Keep the present three backups while no coordinator is heard.** | Chosen (3d6c8ac). |

In the simulator's script for this, a master fills 20 heads after another node's death. Without the change, its writes
stop.

## What it costs

All that a master writes meanwhile lies on three disks, so its recovery would be slower. We did not time that.

A master notices that the coordinator is gone at once if their connection closes, and after 1.6 s if the coordinator
falls silent. A coordinator that has lost its store is just as useless, but it went on talking, and the audit found that
too. A coordinator now writes the masters' [durable marks](old-disks.md) to the store once in each heartbeat. So if any
master is taking writes, the coordinator soon notices a lost store, and its pings say so.

## What is left

Masters whose heads were on the dead node still stop, and we think that they must. For all that such a master can tell,
the backup is alive, and is only cut off from it together with a coordinator. That backup alone can prove the log's end,
and new owners wait only for the lease that it last granted (rule: wait-out-the-lease). So a lease from the other two
backups would allow stale reads. A refused connection does not settle the question either, because a firewall sends the
same packet.
