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

## Freeing replicas

A master freed a replica only once the min open segment had passed it. Without a coordinator, the disks grew by three times what was written.
A recovery never needs the *data* of such a segment, once a head without it counts and is synced. It needs the *file* of a closed head, which shows that the log went on if two other disks have gone back.

| option | verdict |
|---|---|
| Cut the file down to its header | It needs a new state of a file, which every reader of an inventory must not take for a holder. The stubs still pile up. Not built. |
| Have each backup record a min open segment of its own | It needs a new file, and a new term in the proof. Not built. |
| **Keep each backup's last closed head that has records** | Chosen. The proof already takes that as a sign that the log went on from *every* earlier head. |

The master goes by a backup's inventory, as it does for a `Free` that was lost, and asks for one when it has retired something. It does this only while no coordinator can record, and from feature level 11 on.

The model of [juries](../testing/model/src/jury.rs) has the rule, with two old disks, or with damage to every file that would show more. It has two planted flaws. One frees the last closed head too.
It also held in one search of four heads on four nodes, of 11 million states, which the tests leave out.
The other is the proof as it was: a backup without a file of a head counted as never having got it. If the kept file is damaged, that is now false. So a later file that cannot be read stands for any earlier head.

## A draining node as a backup

With five machines, a crash during a drain stopped all writes, since a draining node took no copies. Letting masters choose it as a last resort is not enough: they would at once count its replicas as lost, and the cleaner's copies would have no third place.
So the coordinator marks it as *needed* in the map while fewer than four other machines are up, and all parts then treat it like a node that is stopping. One that is drained already stays out, since its operator may have been told that it can go.
