# Full disks

**The problem.** After three power cuts in a row, nine nodes had three generations of logs on a small disk
([separate-machines.md](separate-machines.md)). No master could open a head, so none had a lease, and reads stopped too.
A full disk should cost writes, and never reads.

| option | verdict |
|---|---|
| free a dead log's copies that are in no digest | not built: it frees little, only puts the problem off, and bends rule 14 |
| a ballast file, deleted on the first `ENOSPC` | not built: by then writes are appended and cannot be saved, and their keys cannot be read |
| refuse writable heads, so that masters fall back on read-only ones | not built: a read-only head publishes no revision, so sources could never be dropped |
| **measure the free space, and stop in stages** | chosen |

Under 32 segments of room a backup is *cramped*. The map says so, and masters use others. If there are not three, they
refuse writes. Copies go on down to 16 segments, because finishing them is what frees sources and the cleaner's victims.
The rest is for heads ([space.rs](../crates/backup/src/housekeeping/space.rs)).

**The simulator passed and real processes did not.** Six nodes on one file system of 400 MB, flooded with 10 KB values:

| | after the flood | after killing everything three times |
|---|---|---|
| cramped, as learned from the heartbeat | full, and no reads | |
| also said in every acknowledgement, and to the coordinator at once | 63 MB free, reads served | under 1 MB free, reads served |
| copies that have begun are given up too | 62 MB free, reads served | 31 MB free, reads served |

A flood writes the whole reserve within one heartbeat. So a master now holds its writes from the first acknowledgement
that says *cramped*. At first it then waited for the map, and the audit found writes hanging while no coordinator was up. Now
it takes the backup's own word and changes heads. When the file system was enlarged, writes resumed by themselves.

**What is left.** Deletes are refused along with other writes, so only more disk or more nodes end the state.
