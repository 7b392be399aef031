# Hung disks in one of a few racks stopped the masters of all other racks

**State:** fixed.

**How it showed.** In `disk/hung_rack_stops_cluster` and the audit's `hung-rack`, the disks of one of three racks hung, and every sound master lost its lease for good.

**Cause.** Each new head wants a backup in every rack, unless that rack counts as out of reach. Any answer from the rack cancelled that, and a backup answers without its disk. So masters went from one hung backup to the next.

**Fix.** A rack is forgiven only when one of its backups has stored something. That bridges the seconds until the disks [are known to have failed](dead-disk-counts.md), after which they are not chosen at all.

**Test.** `hung_disks_in_one_of_three_racks_hold_up_no_write_for_long`.

**Cost.** None beyond that of the other fix.

**Attacked.** Only by reading. Nothing was found.
