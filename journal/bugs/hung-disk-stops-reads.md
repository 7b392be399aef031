# Among five nodes, one hung disk and one crash stopped the reads of most keys

**State:** fixed.

**How it showed.** In `disk/hung_disk_stops_reads` and the audit's `few-machines`, three quarters of the keys got only `-MOVED`.

**Cause.** Each new head had to include the hung backup. It never opened, and the master kept it, because a slow backup is better than none.

**Fix.** A master leaves a head on a disk that [has failed](dead-disk-counts.md), even for one with too few backups to take writes.

**Test.** `reads_go_on_when_one_of_five_disks_hangs_and_another_node_dies`.

**Cost.** If the crash comes before the hung disk is noticed, those reads wait until then, for at most about 9 s.

**Attacked.** By reading, and with the simulator's runs that [the main fix](dead-disk-counts.md) lists. Nothing was found.
