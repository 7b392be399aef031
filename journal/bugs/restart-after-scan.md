# One direct `SCAN` made a restart write all of a node's data twice

**State:** fixed. The script is `operator/restart_after_scan`.

**Who found it.** An independent test of the operator's tools. For a node of 20 MiB, the other disks wrote 109 to 114 MiB. They now write 2.

**Cause.** The return of slots waits for 30 s after a scan, but the node gave up its dormant slots after 15 s.

**Fix.** The time for which pings tell of a scan does not count toward those 15 s. The coordinator waits for at most 35 s, so a job that always scans does no harm either. Heirs of a wrongly declared node now also put off their copies during a scan, once it has woken.

**What failed.** 0087e490 did not wait for scans at all. But each heir then tells the scan to begin again, so it needs a try for each, and `nor_if_the_coordinator_has_died_before_it_told_the_returned_master_of_that_visit` failed. 451a9b61 replaced it.

**Cost.** The slots still return late, after 22 s in the script. A scan that outlasts the 35 s gets those errors.

**What is left.** A node that returns without its memory still has its data copied twice after a scan (`known_bug_a_node_that_returns_soon_after_a_scan_has_its_data_copied_twice`).

**Test.** `a_restart_makes_no_copies_although_a_client_scans_once_or_all_the_time`.
