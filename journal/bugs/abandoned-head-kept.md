# A backup whose disk had hung kept the file of an empty head

**State:** fixed.

**How it showed.** Seed 3000081051211 at 24f71d60 ended with "n2 keeps segment 9-2 for nothing". That node's disk had hung for 17 s, from just before it was to create the file.

**Cause.** A backup gives up a head whose master has long been silent about it, which takes about a minute by default. If the file's creation was still waiting for the disk, it was never confirmed, so no inventory listed the file and the master never freed it.
It stayed until the node restarted or the log was retired. It held no entries. But it counted as a replica, so by reading it would also have kept a drain from ending.

**Fix.** The backup deletes such a file when it gives up the head, as it does with a copy that it has not finished.

**Test.** `a_head_that_was_abandoned_before_its_file_was_made_is_deleted`, which fails without the fix.

**Cost.** None. Inventories list what they did before.

**Attacked.** Nothing broke. With only this change on 24f71d60, the seed passes, and so do the 600 after it. The run takes another course once the head is given up, and the node later restarts, so its passing proves little by itself.
But its trace shows the file made at 17.431 s and deleted at 17.432 s, before that restart.

A temporary test ran one backup through 200 cases, with one head in a hung batch and another waiting behind it. It combined both durabilities, one lane or all hung, hangs of 20 s and 70 s, a batch that succeeds or fails in four ways,
and a repeated open, an early or late seal or a retirement. The deletion never overtook the batch, no abandoned head was acknowledged or opened again, and a confirmed head of the same log stayed unbroken.
The backup was also restarted 2,278 times, with and without a reboot, on the files as they were after each operation of the batch, after the deletion, and with the renaming undone but the journal kept. An abandoned head that came back was listed, and never as unbroken or whole.
By reading, no proof or lease can rest on the deleted file: its master never heard that it was held, and its last lease of 5 renewal intervals ended over 1,100 intervals earlier.

After a shorter hang the head is confirmed and listed as usual. Two harmless leftovers remain, neither of which is new. A head that a seal ends before it is confirmed stays unlisted until the log is retired, when the log's other files go too.
And a head that is given up before its first batch leaves its spare file, of 256 bytes, until after the next restart. That does not count as a replica.
