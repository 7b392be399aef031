# Three old disks

**The problem.** When all three backups of a dead master's head have restarted, their disks are the only witnesses of
where the log ends. If two have gone back in time and the third is harmed too, they agree on a shorter log, and its keys
were served without their last writes. The model finds this (`three_bad_disks_are_past_saving`), and the audit did it to
real processes. We had written it down as a limit. But it is a wrong answer, and restoring every machine from last night's
snapshots is a thing that operators do.

No rule about the three disks alone can help: a power cut of everything looks the same, and must recover. So somebody
else has to know how far the log had got.

| option | what it would catch | why not |
|---|---|---|
| never believe restarted backups | everything | a power cut would need `accept-loss` |
| a counter on each disk, recorded when its node joins | disks from an earlier life | a node runs for months, so most snapshots are of its present life |
| change heads and raise the floor every few seconds | disks older than that | new files on three disks, and a pause of writes, at every master |
| a *milestone* in the heartbeat | disks older than 0.8 s | the audit's snapshots are 0.5 s old, and a message of its own is as simple |
| **a milestone every 0.2 s while writes are saved** | disks older than 0.2 s | chosen |

Only the last was built. A milestone is a head and its saved length. The coordinator keeps the newest in memory, and
writes it to the store every 0.8 s (at first every 3.2 s) and together with the master's death, so a death costs no further write. An end that
rests on restarted backups must reach it. If not, the keys stay unavailable and `accept-loss` is the way on.

It costs a busy master five small messages a second, beside the sixty of its lease. It cannot make a sound log
unavailable, since whatever was saved is in every true end.

The audit found a gap: a coordinator that had just taken over heard nothing from an idle master for 3.2 s. It is now
told at once.

**What is left** is the time since the last report. Closing that would put the coordinator in the path of every write.

**A surprise.** The mutant `FreeAboveFloor` escaped at once: the milestone now caught what its script does. The script
already kept the master's floors from the coordinator, and now keeps its milestones too.

## Files that are cut short
The audit then truncated the files of two of the three disks, and zeroed their ends on the third. In one run of three, 30 keys were
served without their last 0.15 s. A head's *watermark* says how much it holds, but was written only every 2.4 s. We wrote that
down as part of the limit. But a cut is not a snapshot: it leaves the start of the file as it was, so the start can tell.

| option | verdict |
|---|---|
| give each file a fixed length | catches cuts, but not zeros |
| put the length in the journal's first sector, with each sync | a second place for the disk to write, on every write's path |
| pass milestones to other nodes in the answers that a master sends as a backup | free, but whether any witness survives is chance |
| **write the watermark after each sync, before the answer, and do not sync it** | chosen, and the only one built |

The watermark may name bytes that are synced only in the journal, since those are put back before any head is judged. It must not
be written if the sync failed, or a full disk would make a sound head look damaged: hence `DiskOp::StopOnFailure`. It costs
one more write of 64 bytes to the page cache, on the disk's thread, for each head in a batch. In alternating runs a lone `SET` took
487, 481 and 534 µs with it, and 524, 568 and 585 before, so that is lost in the noise.

A loss of power can still take the last watermarks, and under `--durability memory` they are as late as they were.

## What is left, and the operator's choice
We tried again to close the last 0.2 s, and did not. With the master's machine gone and all three disks set back, every surviving
bit in the cluster is as it would be after a power cut at that earlier moment. Only a further witness of each write could tell the two apart.

| option | verdict |
|---|---|
| a fourth witness, which gets each saved length before the reply | It is a fourth backup, and its disk can go back with the others. In memory, it is gone after a power cut. |
| the watcher reports its master's last saved length | It helps only if the master's machine stays up while three others are rolled back. Not built. |
| compare the three replicas, against misplaced entries | Built for equally long replicas, whose checksums the coordinator has. Others need a checksum of a prefix from a backup, which is not built. |
| **`--confirm-disks on`: restarted backups prove nothing until an operator says so** | built |

The setting is off by default, because with it every power cut lasts until a person acts. The model shows that with it on, no
combination of old and lost disks loses a write. A confirmation names the logs that the operator was shown, so a late or repeated
request cannot vouch for a later outage. It is not stored: a new coordinator that finds no recorded end waits for it again.
