# A backup whose disk had hung kept the file of an empty head

**State:** fixed.

**How it showed.** Seed 3000081051211 at 24f71d60 ended with "n2 keeps segment 9-2 for nothing". That node's disk had hung for 17 s, from just before it was to create the file.

**Cause.** A backup gives up a head whose master has long been silent about it, which takes about a minute by default. If the file's creation was still waiting for the disk, it was never confirmed, so no inventory listed the file and the master never freed it.
It stayed until the node restarted or the log was retired. It held no entries. But it counted as a replica, so by reading it would also have kept a drain from ending.

**Fix.** The backup deletes such a file when it gives up the head, as it does with a copy that it has not finished.

**Test.** `a_head_that_was_abandoned_before_its_file_was_made_is_deleted`, which fails without the fix.

**Cost.** None. Inventories list what they did before.
