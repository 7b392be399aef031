# Finding out disks that have gone back in time

**Summary.** A dead master's log ends in its newest segment, the *head*, which three backups hold. If all three have
restarted, their disks are the only evidence of where the log ends, and disks that were restored from snapshots agree on
a shorter log. Keys were then served without their last writes. Now a master reports how far it has saved to the
coordinator every 0.2 s, and a log that falls short of that *durable mark* is not served. Files that are cut short are
found out too. A rollback of less than 0.2 s cannot be told from a power cut, so an optional setting makes an operator
vouch for restarted disks.

Since this was written, waiting for the operator has become the default, and the cluster proves what it can without one
([bugs/head-disks-go-back.md](bugs/head-disks-go-back.md)).

## The problem

The wrong answer needs two disks that have gone back in time, and a third that is harmed too. The model finds this case
(`three_bad_disks_are_past_saving`), and [the audit](audit.md) produced it on real processes. We had written it down as
a limit. But it is a wrong answer, and restoring every machine from last night's snapshots is a thing that operators do.

No rule about the three disks alone can help, because a power cut of the whole cluster looks the same, and the cluster
must recover from that. So somebody else has to know how far the log had got.

| option | what it would catch | verdict |
|---|---|---|
| Never believe restarted backups. | everything | A power cut would need an operator's `accept-loss`. |
| Keep a counter on each disk, and record it when the node joins. | disks from before the node last joined | A node runs for months, so most snapshots are newer than that. |
| Change heads every few seconds, and record that the older ones are obsolete. | disks older than those seconds | Every master would pay with new files on three disks, and a pause of its writes. |
| Put a durable mark in the heartbeat. | disks older than 0.8 s | The audit's snapshots are 0.5 s old, and a message of its own is just as simple. |
| **Send a durable mark every 0.2 s while writes are being saved.** | disks older than 0.2 s | Chosen, and the only one built. |

## The durable mark

A durable mark names a head and its saved length. The coordinator keeps the newest mark in memory. It writes the mark to
its store every 0.8 s (at first every 3.2 s), and also together with the master's death, so a death costs no further
write. An end of the log that rests on restarted backups must reach the mark (rule: proof-of-end). If it does not, the
keys stay unavailable until an operator runs `accept-loss`.

The marks cost a busy master five small messages a second, beside the sixty of its lease. They cannot make a sound log
unavailable, since whatever was saved is in every true end.

The audit found a gap: a coordinator that had just taken over heard nothing from an idle master for 3.2 s. Masters now
tell a new coordinator at once. What is left is the time since the last report. Closing that would put the coordinator
in the path of every write.

**A surprise.** The mutant that is now called `FreeAboveMinOpenSegment` escaped at once, because the durable mark now
caught the loss that its script provokes. That script already kept one kind of report from reaching the coordinator, and
now keeps the durable marks from it too.

## Files that are cut short

The audit then truncated the files on two of the three disks, and zeroed their ends on the third. In one run of three,
30 keys were served without their last 0.15 s of writes. A head's file starts with a *watermark*, which says how much
the file holds, but that was written only every 2.4 s. We first wrote this down as part of the limit. But a truncation
is not a snapshot: it leaves the start of the file as it was, so the start can give it away.

| option | verdict |
|---|---|
| Give each file a fixed length. | That catches truncation, but not zeros. |
| Put the length in the first sector of the backup's [journal](head-journal.md), with each sync. | The disk would have a second place to write, on the path of every write. |
| Pass durable marks to other nodes, in the answers that a node sends as a backup. | That is free, but whether any such witness survives is chance. |
| **Write the watermark after each sync and before the answer, and do not sync it.** | Chosen, and the only one built. |

The watermark may name bytes that are synced only in the journal, since a restarting backup puts those back before it
judges any head. The watermark must not be written if the sync failed, or a full disk would make a sound head look
damaged. That is what `DiskOp::StopOnFailure` is for.

The watermark costs one more write of 64 bytes to the page cache, on the disk's thread, for each head in a batch. In
alternating runs a lone `SET` took 487, 481 and 534 µs with it, and 524, 568 and 585 µs before, so the cost is lost in
the noise. A loss of power can still take the last watermarks, and under `--durability memory` they are as late as they
were.

## The last 0.2 s, and the operator's choice

We tried again to close the last 0.2 s, and did not succeed. With the master's machine gone and all three disks set
back, every surviving bit in the cluster is as it would be after a power cut at that earlier moment. Only a further
witness of each write could tell the two cases apart.

| option | verdict |
|---|---|
| A fourth node gets each saved length before the client gets its reply. | That node is a fourth backup, and its disk can go back with the others. If it keeps the length in memory, that is gone after a power cut. |
| The [watcher](watcher.md) reports its master's last saved length. | Not built. It helps only if the master's machine stays up while three others are rolled back. |
| Compare the three replicas, to find entries that a disk wrote in the wrong place. | Built for equally long replicas, whose checksums the coordinator has. Others would need a backup to checksum a prefix, which is not built. |
| **With `--confirm-disks on`, restarted backups prove nothing until an operator says so.** | Built. |

The setting is off by default, because with it every power cut lasts until a person acts. The model shows that with it
on, no combination of old and lost disks loses a write. A confirmation names the logs that the operator was shown, so a
late or repeated request cannot vouch for a later outage. The confirmation is not stored, so a new coordinator that
finds no recorded end waits for it again.
