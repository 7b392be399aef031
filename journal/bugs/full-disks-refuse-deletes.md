# With full disks even deletes were refused

**State:** partly fixed.

**How it showed.** In the simulator, with 30 segments of room on every disk, `DEL` got `-TRYAGAIN a write needs three other machines whose disks are not nearly full`.

**Cause.** A delete is a tombstone that three backups must save, and masters took no writes on disks that are nearly full ([why](../full-disks.md)).

**Fix.** Writes stop below 32 segments of room, as before. Those that only remove data, expiries included, go on down to 24, which each backup reports with its acknowledgements. The 8 segments below that stay for the cleaner's copies, and the last 16 for leases.
While the disks are full, the cleaner merges whatever garbage there is, without waiting for 20%. It writes only one segment at a time, because a merge takes room before it frees any.

**Tests.** `with_full_disks_deletes_are_still_taken`, `deleting_keys_frees_full_disks`, `deletes_leave_the_last_of_the_disks_alone` and `full_disks_are_cleaned_of_less_garbage_and_a_segment_at_a_time`.

On six real nodes with disks of 200 MB, a flood stopped at 29 to 43 segments of room. Deleting an eighth of the keys then succeeded, and writes resumed within 8 s.

**Cost.** An acknowledgement has one more optional field. A backup of release `8b5a952` does not send it, so deletes that need that backup are refused as before. On full disks the cleaner may rewrite much data to free little.

**The limit.** A delete takes room, so it is still refused while one backup of its master's head has under 24 segments, for example because another program has filled that disk. The master does not look for other backups then (`known_bug_one_fuller_disk_among_full_disks_refuses_a_masters_deletes`).

**Attacked,** in the simulator, which confirmed that limit.
