# Changes of head filled the disks as the square of their number

**State:** partly fixed.

**How it showed.** In `master/short_heads_pile_up`, 2,500 changes of head with 0.33 MiB of data took 125 MiB of disk for good.

**Cause.** Each ended head is a segment whose files keep a digest of all the others. The cleaner counts only the garbage among entries, and these had none.

**Fix.** A buffer that has been cut into 32 segments is merged, which writes it anew as one.

**Test.** `short_heads_are_merged_although_they_hold_no_garbage`.

**Cost.** At most one buffer is copied for every 32 changes of head.

**What is left.** The number of segments is now bounded by the size of the data, but a buffer can stay at 31. A large master that changed heads that often in every buffer, and made no garbage, would still have long digests.
In `known_bug_short_heads_pile_up_if_no_buffer_has_enough_to_be_merged`, 20 buffers make 500 segments.

**The script** passes at f57d741, where 0.25 MiB of keys took 2.8 MiB of disk. On a busy machine it may make too few writes to judge.

**Attacked.** On a busy machine the script made only 1,059 writes in its 55 s, and gave no verdict. With `SECONDS=150` it made all 2,500 on both builds: 1.3 MiB of disk in 17 segments
with the fix, and 124.9 MiB in 2,506 on 3f21284. By reading, the rewrite takes the path of a buffer whose replicas are lost, and so waits for unsaved records. Nothing was found.
