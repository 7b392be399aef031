# A disk that failed only some of its operations counted as a copy in between

**State:** fixed.

**How it showed.** By reading [the verdict on dead disks](dead-disk-counts.md), and then in the test below.

**Cause.** Only four failed probes in a row were a failure, and any four good ones undid it.

**Fix.** A probe that fails after a good one is a *relapse*, unless its only fault is a replica that has been blamed before. A disk with a relapse is probed every 0.8 s, and four relapses are a failure.
It counts again after four good probes for each relapse, and 64 in a row wipe out its record.

**Test.** `a_disk_that_fails_some_of_its_syncs_does_not_count_in_between`, with disks that fail every second to fourth sync.

**Cost.** After one failed probe, a disk is probed for 51 s. One that has been flaky needs up to that long to count again. A disk that fails fewer than about one probe in fifty mostly still counts. [A later fix](rarely-failing-disk.md) was undone.

**Attacked.** A probe chooses its replica before its sync, and reads it afterwards. A replica that was freed in between counted as a relapse, and four of those condemned a sound disk.
A missing replica is no longer a relapse, although four in a row still are a failure. The test is `replicas_that_are_freed_during_probes_do_not_condemn_the_disk`.

**The same race kept a mended disk out.** On a failed disk, a missing replica still undid all the good probes before it. But masters free that disk's replicas just as it mends, in answer to its inventories, which come at the same interval as the probes.
`when_all_disks_stall_no_master_is_given_up_and_the_cluster_resumes` failed in 1 of 2,000 seeds. There, four orders to free came within 30 ms of the times at which probes were due, and the disk was still out after 7 s, where the others took 2.4 to 3.2 s.
Now a missing replica counts neither way until there are four in a row, and the next probe follows soon. The test is `nor_do_they_keep_a_disk_that_has_mended_from_counting_again`.
