# A node went on using its data folder after another disk had been mounted over it

**State:** fixed.

**How it showed.** By reading, and then in the test below. In [16 runs on real processes](../suspicions.md) no answer was wrong, but with all five folders mounted over, most keys were unavailable after a crash.

**Cause.** Files are opened by their paths, but the folder's lock and syncs use the handle from start-up. So new files went to the other disk, where no sync made their names last. The old replicas still counted, although a restart would not have found them.

**Fix.** Before and after each job, the node checks that the path still leads to the folder that it has locked. If not, every operation of the job fails, and the log says why. The disk is then [taken for failed](dead-disk-counts.md), until the folder is back or the node restarts.

**Test.** `nothing_is_done_or_confirmed_while_another_folder_has_taken_the_path`. It puts another folder in the place, since a mount would need privileges.

**Cost.** Two calls of `stat` for each job, which we have not measured. A job that is under way at the moment of the mount can still leave a file on the other disk.

**Attacked,** on six real nodes under load. A file system was mounted over the folders of two, and in a second run of all six, for 12 s. Nothing was written to it, and with all six no write was acknowledged. Writes went on 3.2 s after it was unmounted.
Two nodes were then killed, and all 15,042 and 8,792 acknowledged writes were read back.
