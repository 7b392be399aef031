# A full disk should cost writes, and never reads

**Summary.** A master may answer reads only under a lease from the three nodes that hold its newest segment on their
disks. After three power cuts in a row, a small disk under nine nodes filled up. No master could open a segment, so none
had a lease, and reads stopped too. Now each node measures its free space and stops in stages: masters avoid it below 32
segments of room, background copies stop at 16, and the rest is kept for the segments that leases need. In a test that
floods a file system of 400 MB and then kills everything three times, 31 MB stay free and reads go on.

## The problem

A dead master's log is kept until its successors have copied its data, so each restart of a whole cluster adds a
generation of logs for a while. [The run that failed](separate-machines.md#what-went-wrong) had three.

| option | verdict |
|---|---|
| Free a dead master's copies that its log does not list. | Not built. It frees little, only puts the problem off, and bends the rule *free-only-when-told*. |
| Keep a ballast file, and delete it on the first `ENOSPC`. | Not built. By then writes are appended and cannot be saved, and their keys cannot be read. |
| Refuse writable segments, so that masters fall back on the read-only ones that only renew a lease. | Not built. A master cannot add finished copies to its log through a read-only segment, so dead logs could never be dropped. |
| **Measure the free space, and stop in stages.** | Chosen. |

## The stages

With under 32 segments of room, a node is *low on disk*. The cluster map says so, and masters choose other backups. If
there are not three others, they refuse writes. Copies go on down to 16 segments of room, because finishing them is what
frees dead logs and the cleaner's old segments. The rest is for masters' newest segments
([`space.rs`](../crates/backup/src/housekeeping/space.rs)). A node stops being low once it has 40 segments of room, or has had 32 for 3.2 s.

**The first attempt passed in the simulator, and failed on real processes.** We flooded six nodes on one file system of
400 MB with values of 10 KB:

| design | after the flood | after killing everything three times |
|---|---|---|
| a low disk is reported in the heartbeat | full, and no reads | |
| it is also reported in every acknowledgement, and to the coordinator at once | 63 MB free, reads served | under 1 MB free, reads served |
| copies that have begun are given up too | 62 MB free, reads served | 31 MB free, reads served |

A flood writes the whole reserve within one heartbeat. So a master now holds its writes from the first acknowledgement
that says that a disk is low. At first it then waited for the map to say so too, and [the audit](audit.md) found writes
hanging while no coordinator was up. Now the master takes the backup's own word, and chooses other backups. When we
enlarged the file system, writes resumed by themselves.

## A crash on full disks

Deletes were later given [some room of their own](bugs/full-disks-refuse-deletes.md), down to 24 segments, while all copies could go down to 16. So after one crash, repairs and the
replay's copies took the deletes' room, could not finish, and freed nothing. Six nodes with disks of 200 MB then refused 14,816 deletes for good, and 14,560 after a crash of all.

Those are two problems. After one crash, the living logs hold most of the data, and deleting it frees room. After a crash of all, only dead logs hold data, and nothing frees one but its copies.

| option | one crash | a crash of all | verdict |
|---|---|---|---|
| **Stop repairs and a replay's copies above the deletes' room.** | cured | stuck | Chosen. |
| Take back the copies that are staged, and squeeze the deleted keys out of them. | cured | cured only if what is left fits 16 segments a disk | Not built. It is a new path through the log, and no help at full size. |
| Keep the room of two logs, and let only the oldest dead log's new owners use it. | cured | cured if slots return to their own nodes | Not built. It would cost a large cluster only 0.5% of its disks, but if nodes return one by one, every master is a new owner of that log. |
| **Refuse clients' writes once the disk could not hold its live logs twice.** | cured, unless something else filled the disk | cured | Chosen. The manual already asked for three times the replicas' size. |

The cost is that a disk takes clients' writes only until its replicas fill half of it. Dead logs count against the reserve, since they are freed as their copies grow.
Nodes that share a file system each see all of its free space, so they keep too little. A second restart during the copies of the first still needs the manual's third share.

**What failed.** A limit of 26 segments for copies still refused deletes in the simulator, because several copies that had each seen 26 took the disk below 24. Each copy now counts those ahead of it.
Adding the reserve to the full 32 segments left tiny disks nearly full after all their keys were deleted, so it shares the 6 segments that copies may use anyway.

The tests are `after_a_crash_on_full_disks_deletes_are_taken_and_free_them` and `disks_that_clients_have_filled_have_room_for_a_restart_of_everything`.

### Clients took the reserve during the restart

A review found that the reserve was gone just when it was needed. After a crash of all, every log is dead, so "live less dead" was zero, and the disks counted as roomy.
The test had passed because its clients wrote nothing after the restart, and the simulator's copies end within a second. With the copies held up and clients writing, they stuck for good
(`nor_do_clients_take_that_room_during_the_restart`).

| reserve | verdict |
|---|---|
| Live and dead logs together. | Not built. It is always enough, but disks that are over a quarter full would refuse writes during a restart. |
| **The dead logs' size, if that is more than the live less the dead.** | Chosen. A backup cannot tell how much has been copied, so it keeps all of it. Disks that are under a third full, as the manual asks, take writes throughout. Fuller ones refuse them until the copies end. |

What clients write during a restart can still leave a disk over half full, until they delete something.
With the reserve and the copies' limit both taken out, the two earlier tests fail.
