# No key could be read when nearly all disks were completely full, or failing

**State:** fixed.

**Who found it.** An independent test of the operator's tools, with `no_reads_on_full_disks.py`.

**How it showed.** Six nodes ran with all keys in memory, and something else filled their disks to the last byte, or they returned errors. All 600 reads failed, and so did `snapshot`. Each master went through about 590 heads in 30 s.

**Cause.** A lease needs an open head, and three things kept masters from having one.
A backup refused a head whose file it could not write, even one that takes no writes. A master whose backups had all refused went on trying three of them. And it chose none at all once their disks counted as failed.

**Fix.** An addition to [`lease-without-writes`](../../docs/rules.md#lease-without-writes). Such a head counts only once the store has its backups, its lease and the last head that took writes, so a recovery never needed its file.
A backup now keeps it open when the file fails. It reports the head as unsynced, so that no master takes it for evidence on a disk. A seal or a restart ends it as before.
A master settles for such a head when too few disks have room and all backups have failed it twice. If all other disks have failed, it takes two of those nodes. No message or format changes.

**Cost.** While the disks are full, a master tries a head for writes again whenever its backups' penalties end, and reads wait for those few changes of head. Writes likewise resume only with the next such try.
A disk that hangs reports no failure, so a master that has to open a new head while all disks hang still waits for them.

**Tests.** `reads_go_on_when_all_disks_or_all_but_one_are_full_or_return_errors` in the simulator. `a_master_whose_lease_has_no_file_is_fenced_and_recovered` checks that nothing is lost by it.
