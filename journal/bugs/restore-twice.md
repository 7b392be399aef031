# `restore` succeeded, although large collections were cut short or had another key's values

**State:** fixed.

**How it showed.** When two runs overlapped, some hashes lacked fields for good (`ops/restore_twice`). In a single run, of two hashes whose names had the same CRC-64, one got the other's values (`ops/restore_same_staging_name`).

**The cause.** A collection was built under a name made of its key's CRC, which was the same in every run. Another writer could begin anew there between the check of the length and the rename.

**The fix.** Each attempt builds under a random name of its own, so only a deletion can change it, which the check or the rename notices. A marker, named by the key's SHA-256, holds that name.
A later attempt deletes what the marker names. Random names alone would leave an interrupted run's collections in memory for a day.

**The tests.** `two_collections_whose_names_have_the_same_checksum_keep_their_own_values` and `restores_that_overlap_leave_no_collection_cut_short`, on real processes.

**The cost.** None in requests, since the marker's takes the place of the one that began the collection.

**Attacked.** On real processes, two runs overlapped, one of them was killed, and a third followed, while nodes failed. In 32 such rounds, every key then equalled Valkey's copy of the file. A deletion of the staging key before each step, and a snapshot that holds staging keys, were only read, and give no wrong key.

**A second bug.** After ten runs that a full cluster had stopped, and one that succeeded, seven staging keys were left to take memory for a day. A run replaced the marker before it deleted what the marker had named, and could end in between.
It now deletes first, which costs two more requests only where a marker is found. The test is `a_restore_that_is_interrupted_forgets_no_staging_key_of_an_earlier_one`.

**That was attacked.** The test failed without the fix. With it, it passed 8 runs on two busy cores, and over 25 more in which its processes were paused at random for up to 0.6 s. Nodes of both earlier releases take `SET` with `NX` and `GET`.
By reading, no order of two runs cuts a key short.

**A third bug.** If a run was killed at a key that an overlapping run had just finished, later runs passed over that key, and left its marker and staging key for a day. They now delete both (`a_restore_deletes_the_staging_key_of_an_earlier_one_although_the_key_exists`, which fails without that).
That costs one more read for each large collection that exists already. A run with `--replace` that is building that key just then fails with an error, as overlapping runs already could.

**That was attacked** (eb0ea49f) by reading, and held. A run can delete the staging key of a live one, but only while the key itself exists, and never the key. The live run then finds the wrong length, or nothing to rename, and reports the key as failed.
That can also happen to a run without `--replace`, if the key has appeared since it began. No order of the steps renames a staging key that lacks an element.
