# After `segment-size` was lowered, large keys could not be deleted or given an expiry

**State:** fixed. It is K84, and has the script `storage/lowered_segment_size`.

**How it showed.** It was seen once, and has no script. A key longer than a segment could not be deleted, and a value over a quarter of a segment could not be given an expiry.

**Cause.** A replay takes entries of any size, but every write was held to the present limits, even a tombstone. The sweeper's tombstones were refused too.

**Fix.** One write of a record may exceed the limits, if its key already has a value that is at least as long. It gets a buffer to itself, with the rest of its record in front of it.

**Test.** `keys_from_a_log_with_larger_segments_can_be_given_an_expiry_and_deleted`.

**Cost.** None for other writes, and no format changed.

**The second fix.** `RENAME` of such a value was still refused, and so was a request that wrote several such keys. A value may now also be as long as one that its record deletes, and any number of writes may exceed the limit on a value.
`a_value_from_larger_segments_can_be_renamed` and `values_from_larger_segments_are_moved_whole_but_not_multiplied` fail without that. It costs other writes nothing.

**The third fix.** One record still cannot hold two such values (K84). An independent test of storage also found that the proxy refused `GETEX`, `LPOP` and requests across slots for a single one.
All of those become jobs or trades, which spread their writes over many records, but which held every value to the present limit. They now compare the large values that they write with those that they have read and replaced, and the log takes their word.
The tests are `one_request_writes_two_values_from_larger_segments` and `trades_and_receipts_take_values_from_larger_segments`. A reply within `ONCE` is still bound by the new setting, to four segments.

**The first fix was attacked.** Six real nodes were restarted with segments of 64 KiB in place of 4 MiB. Values of 1 MB, keys of 60 KB and paged collections with elements of 200 KB were changed, expired and deleted, some under `ONCE`.
All was the same after a crash and after another restart, and the space came back. A copy of the log's model test whose crashes change the segment size passed 600 seeds, with 15,000 records beyond the limits.
Nothing was found. The proxy was not tried.

**The second fix was attacked** in the same way, at feature levels 3 and 4. Both tests fail without it. In each run, 700 requests tried to rename one to three values of 17 KB to 1 MB, in plain commands, transactions and scripts, directly and through the proxy.
Only those beyond the documented limit were refused. Every value was right after a crash and a drain. It was also right after a rollback to `8b5a952` or `be3a1d5`, and after a crash and a drain there. On a full node, such a `RENAME` got `-OOM` at once, and changed nothing. Nothing was found.

**The fourth fix.** An independent test of the third found that `RENAME` across slots of a collection with such an element was still refused. It copies the pages, and leaves the old ones to the sweeper, so none counted as replaced.
They now do. The test is `a_collection_from_larger_segments_is_renamed_across_slots_but_not_copied`.
