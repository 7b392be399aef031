# Where the protocol departs from RAMCloud's, and why

These were settled on paper before any code, then attacked with the [model](fencing-model.md) and the
[simulator](simulator.md). None has a rival that was built, so there are no numbers here, only reasons and
what the reasons missed.

## A head mirrors a stretch of a buffer

When a backup stalls, the head ends at what is saved and the rest goes to a new head. If a segment on disk
were the same thing as a segment in memory, that would mean moving the unsaved entries and fixing the index.
Instead a buffer in memory can be several segments on disk, and the log crate knows nothing of backups. A new
digest then costs two round trips and no memory, which is what lets the cleaner publish whenever it likes.

The digest is stored beside a head and not in it. So its size does not depend on the segment's, and a recovery
does not read it again with every closed head.

## The shortest unbroken replica is the end

The end must have three copies before it is recorded. Every unbroken replica holds every saved write, so the
shortest will do, and the other two already contain it: after a plain crash nothing is copied. Only restarted
backups, which may have old disks, need "longest wins".

Copies get files of their own, named by their length. We first meant to overwrite a short head with the chosen
end. But if the coordinator died half way, the evidence for the proof would be gone.

## The lease is timed from the last grant

Counting from the seal would add a whole lease to every recovery. Counting from the proving backup's last grant
hides it inside the detection of a silent master. The danger is a lease from the *previous* head, whose backups
nobody has sealed. It cannot outlast the count, because a master stops renewing a head before it opens the next,
and an open counts as a grant. The price is that a change of head has to fit inside what is left of the lease.

## One way to copy a segment

Side segments, repairs, the end of a dead log and repairs of dead logs all use one order: "hold this segment,
and fetch it from there". The backup pulls pieces at the pace of its own disk. Because the origin may be another
backup, a segment that has been compacted in memory is repaired with its checksum intact. RAMCloud allows
replicas of one segment to differ, which rule 3 does not.

## Say what is lacking, and retransmit nothing

Owners repeat what they lack, backups repeat what they hold, masters repeat their orders. The store has only
deaths, floors, ends and tenures, so a new coordinator needs no account of its predecessor's progress, and the
driver may drop any connection it doubts.

## The coordinator counts ticks

Silence is measured in ticks that count once however late they come. A paused coordinator therefore wakes with
nobody overdue. A death also needs another node's report and answers from witnesses.

## Messages are serde enums

Protocol Buffers would let old and new programs read each other's messages, but every id would be a bare integer
and every field optional. We chose typed enums in postcard's encoding, with a version in the handshake. New kinds
of message can be added at the end; changing one needs a new version, and a release that speaks both.

## What the reasoning missed

A review against the model found these on the first day (fd9328b). None had shown in a test yet.

- A repeated open, arriving after a damaged head was deleted, made an empty replica that looked unbroken and
  would have proven the end. A backup now never opens a log's heads out of order.
- A head with one or two backups was passed by their closes alone, which two old disks could undo.
- A close that was on its way to the disk at the seal still landed, and shortened a copy of the end that had
  been counted.
- The watermark could reach the disk before the records that it vouched for.
- Accepting an unproven end also accepted missing segments that the operator had never been shown.
