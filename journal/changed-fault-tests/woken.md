# A woken master's unsaved writes

`unsaved_writes_lie_before_the_end` loses the backups' answers, so that writes reach the disks and stay unsaved. In one
seed those writes needed a new head, which cannot open without answers. They reached no disk, and the heir rightly
answered without them, where the script expected them.

The scene now begins with a fresh head, as does that of `writes_lie_beyond_the_end`. Their checks and seeds are unchanged.

`a_short_pause_costs_the_disks_less_than_one_copy_of_the_data` failed at the same commit, and was right. The verdict now
came before the end of the lease, and heirs replayed while they waited for it. We changed the heirs, and not the test.
