# A disk that could write but not read was taken to work again, and counted as a copy

**State:** fixed.

**How it showed.** In the simulator, a disk whose every read failed was [given up](dead-disk-counts.md), and counted again within 30 s.

**Cause.** A probe read only a sound replica. Such a disk soon has none, since the scrubber condemns them and masters free them. Its probes then read nothing, and passed.
On a real disk, a probe's read could also be served from the page cache.

**Fix.** A probe that has no replica to read reads its own file back. Before any read of a probe, the kernel is asked to drop the file's first page. That is only advice, and a file system in memory ignores it.

**Tests.** `a_disk_that_can_write_but_not_read_stays_failed`, `a_disk_that_cannot_read_does_not_work_again_for_having_no_replica_to_read`, and `a_probe_reads_from_the_disk_and_not_from_the_page_cache`,
which checks nothing where the temporary folder is not on a disk.

**Cost.** Each probe makes one small read of the disk.

**Attacked.** On a real file system whose device failed every read and took every write. The disk was given up after 2 s, stayed so for the 53 s that followed, and counted again 6 s after it was mended. Every key could be read after two other nodes had been killed.
