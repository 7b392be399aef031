# With full disks even deletes were refused

**State:** partly fixed.

**How it showed.** In the simulator, with 30 segments of room on every disk, `DEL` got `-TRYAGAIN a write needs three other machines whose disks are not nearly full`.

**Cause.** A delete is a tombstone that three backups must save, and masters took no writes on disks that are nearly full ([why](../full-disks.md)).

**Fix.** Writes stop below 32 segments of room, as before. Those that only remove data, expiries included, go on down to 24, which each backup reports with its acknowledgements. The 8 segments below that stay for the cleaner's copies, and the last 16 for leases.
While the disks are full, the cleaner merges whatever garbage there is, without waiting for 20%. It writes only one segment at a time, because a merge takes room before it frees any.

**Tests.** `with_full_disks_deletes_are_still_taken`, `deleting_keys_frees_full_disks`, `deletes_leave_the_last_of_the_disks_alone` and `full_disks_are_cleaned_of_less_garbage_and_a_segment_at_a_time`.

On six real nodes with disks of 200 MB, a flood stopped at 29 to 43 segments of room. Deleting an eighth of the keys then succeeded, and writes resumed within 8 s.

**Cost.** An acknowledgement has one more optional field. A backup of release `8b5a952` does not send it, so deletes that need that backup are refused as before. On full disks the cleaner may rewrite much data to free little.

**Attacked,** in the simulator. One disk with under 24 segments of room made a master refuse deletes for as long as it held the head, although other backups had the room.

**The second fix.** A master now leaves a backup that has been that full for 0.4 s, and keeps the other two. Deletes wait for that change of head, which is an ordinary one. For 3.2 s such a disk is chosen for a head only if no other spreads the head as well over racks. It is never ruled out, so no lease depends on this.
Only a new head shows how full a disk is, and each takes room. So the search rests while three disks are known to be too full. It is not made without a coordinator either, since a head on a dead node would then cost the reads too.
The tests are `one_fuller_disk_among_full_disks_does_not_refuse_a_masters_deletes`, which was the expected failure, and `a_master_seldom_changes_its_head_in_a_vain_search_for_room`.

**Its cost.** A search that finds nothing took up to 12 changes of head in 20 s. Deletes are still refused for the first 0.4 s at each such disk, and while the search rests. No message has changed.

**What else was tried.** `deleting_keys_frees_full_disks` demands that every disk ends with 40 segments of room, which depends on where the last segments happen to lie. Of 120 seeds, one missed that before the second fix, and three do with it.
Nine did when masters left a disk at once and kept copies off it too, and three of 60 when they only left it at once.

**Why those seeds failed.** A disk that had once been under 32 segments of room counted as nearly full until it had 40. Each log keeps some garbage, and replicas lie at random, so one disk often ended with 36 to 39. That was so in 3 of 300 seeds without the second fix, and in 12 with it.
Had enough disks ended so, writes would have stayed refused although everything was deleted. Now 32 segments are enough once they have lasted for 3.2 s, and 312 seeds of the unchanged scenario pass.
`writes_resume_on_disks_that_get_back_the_room_that_they_had` fails without that. The cost is that a disk near the limit can change the map twice in 3.2 s, where it took 8 segments of change before.

That change was attacked with disks that hover at the limit, in 24 simulated runs of 40 s with six nodes. Their room went between 31 and 33 segments every 1 or 4 s, or one key was overwritten with 33, 36 or 39 to start with.
No read was refused, no node was declared dead, and no disk fell below 30 segments. A disk changed its state up to about 9 times in a run, instead of once. With 36 segments, 59% of the writes were refused instead of 93%. Nothing was found.

**The second fix was attacked** in the simulator. Its first test fails without it. In 60 runs the active coordinator, all coordinators or the store failed around the change of head. Reads worked afterwards in all of them, and so did deletes where a coordinator could take over.
Deletes were also taken with six nodes in two or three racks, and with eight in four.

**What is left.** Racks count for more than room for deletes. With five nodes in three or four racks, a master kept the fuller disk in 11 of 24 runs (`known_bug_a_fuller_disk_that_a_head_needs_for_its_rack_refuses_deletes`).
We did not try the other order. The master would return to that disk for its rack whenever it had forgotten how full it is, and each change of head takes room.

**The third fix.** Once [dead logs took turns](../dead-logs-take-turns.md), `after_a_crash_on_full_disks_deletes_are_taken_and_free_them` failed with seed 8. The copies stopped at 26 segments, as they should.
But heads that opened later took one disk to 23.8, and three more to under 25. Deletes now go on down to 22, which leaves the cleaner 6 segments of its own where it had 8.

**The fourth fix.** In that run one master also kept the fullest disk for 20 s, although others had room. We first blamed its rest, since only an acknowledgement starts the search. But one beat in five is answered.
The search found nothing because the master [shunned every backup that had refused a copy](repairs-on-filled-disks.md), which it no longer does. The test is `a_master_whose_copies_are_refused_leaves_the_fullest_disk`.
