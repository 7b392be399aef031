# Where the protocol departs from RAMCloud's, and why

**Summary.** As in RAMCloud, a master keeps its data in memory as a log, and copies each segment of the log to the disks
of three other nodes, its *backups*. This entry records the places where our protocol differs. A master replaces a
stalled backup by starting a new segment, a dead master's log ends where its shortest trustworthy replica ends, the wait
for its lease overlaps the detection of its death, and no message is ever retransmitted as such. We settled these on
paper, and then attacked them with an exhaustive model and a simulator. No rival was built, so there are no measurements
here, only the reasons and the five bugs that the reasoning missed.

The segment that a master is appending to is its *head*. Each head is stored with a *digest*, which lists all other
segments of the log. A backup *seals* a dead master's log by promising to confirm nothing more for it. See also [the
model](fencing-model.md) and [the simulator](simulator.md).

## A head on disk mirrors a stretch of a buffer in memory

When a backup stalls, the head ends at what is saved, and the rest goes to a new head (rule: fixed-backups). If a
segment on disk were the same thing as a segment in memory, that would mean moving the unsaved entries and fixing the
index. Instead, one buffer in memory can be several segments on disk, and the log crate knows nothing of backups. A new
digest then costs two round trips and no memory, so the cleaner can publish its results whenever it likes.

The digest is stored beside a head and not in it. So its size does not depend on the segment's, and a recovery does not
read an old digest with every closed head.

## The shortest unbroken replica is the end of the log

The end of a dead master's log must have three copies before the coordinator records it (rule: end-recorded-first). A
replica of the head is *unbroken* if its backup has run without a restart since it opened that head. Every unbroken
replica holds every saved write, so the shortest will do. The other two replicas already contain the shortest, so after
a plain crash nothing has to be copied. Only among restarted backups, whose disks may have been rolled back, does the
longest replica win (rule: proof-of-end).

Copies of the end get files of their own, named by their length. We first meant to overwrite a short head with the
chosen end. But if the coordinator had died half way, the evidence for the proof would have been gone.

## The lease is timed from the last grant

A master may answer reads only while it holds a lease from its head's backups, so new owners must wait until that lease
has ended (rule: wait-out-the-lease). Counting the wait from the seal would add a whole lease to every recovery. We
count it from the last time that the backup which proves the end granted the lease. That hides the wait inside the time
that it takes to detect a silent master.

The danger is a lease from the *previous* head, whose backups nobody has sealed. Such a lease cannot outlast the wait,
because a master stops renewing a head before it opens the next, and opening a head counts as a grant. The price is that
a change of head has to fit inside what is left of the lease.

## There is one way to copy a segment

The segments that the cleaner or a replay writes, repairs, the end of a dead log and repairs of dead logs all use one
order to a backup: "hold this segment, and fetch it from there". The backup pulls chunks at the pace of its own disk.
The origin may be another backup, so a segment that has been compacted in memory is repaired with its checksum intact.
RAMCloud allows the replicas of one segment to differ, and we do not (rule: digest-defines-log).

## Nothing is retransmitted; whoever lacks something keeps saying so

New owners repeat what they lack, backups repeat what they hold, and masters repeat their orders. The coordinators'
store has only deaths, each log's lowest possible head, the ends of dead logs and the assignments of slots. So a new
coordinator needs no account of its predecessor's progress, and the network layer may drop any connection that it
doubts.

## The coordinator counts ticks

The coordinator measures a node's silence in ticks of its own timer, and a tick counts once however late it comes. A
coordinator that was paused therefore wakes with nobody overdue. A verdict on a silent node also needs answers from
other nodes, which show that the coordinator itself is connected. At first it needed another node's report too. Now the
coordinator's own pings can raise the suspicion, and a [watcher](watcher.md)'s proof of an exit needs no verdict at all.

## Messages were serde enums

*[tagged-formats.md](tagged-formats.md) has since reversed this decision.* Protocol Buffers would have let old and new
programs read each other's messages, but every id would be a bare integer, and every field optional. We chose typed
enums in postcard's encoding, with a version in the handshake. New kinds of message could be added at the end. Changing
one needed a new version, and a release that spoke both.

## What the reasoning missed

A review of the code against the model found these on the first day (fd9328b). None had shown in a test yet.

- A repeated request to open a head could arrive after a damaged replica of that head had been deleted. It made an empty
  replica that looked unbroken, and would have proven the end. A backup now never opens a log's heads out of order.
- A head with only one or two backups was ruled out as the log's end by their closes alone, which two rolled-back disks
  could undo.
- A close that was on its way to the disk when the log was sealed still landed. It shortened a replica that had been
  counted as a copy of the end.
- The length that a replica file records for itself could reach the disk before the records that it vouched for.
- When an operator accepted an unproven end, that also accepted missing segments which the operator had never been
  shown.
