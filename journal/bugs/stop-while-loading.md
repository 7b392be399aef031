# Stopping nodes while they loaded turned a crash into a wait for an operator

**State:** fixed. The script is `record/stop_while_loading`.

**Who found it.** An independent check of a recorded load under faults, at 6d0e8037.

**How it showed.** After a crash of all processes, three nodes got SIGTERM just after their start. With everything up again, no slot was served until `confirm-disks`.

**The cause.** A backup records a clean stop only once it has read its folder, but the program deleted its notes after any orderly exit. Then nothing proved the disk. The same held for a stop whose syncs timed out or whose disk had failed.

**The fix.** The notes are deleted only if the backup says that it has recorded the stop.
Never deleting them is simpler, and as safe. But a file that root had left would then keep a node that later runs as another user from having notes.

**The test.** `nodes_that_are_stopped_while_they_load_keep_the_proof_of_their_disks`.

**The cost.** None.
