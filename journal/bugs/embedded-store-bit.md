# One flipped bit in the embedded store made saved keys answer nil

**State:** fixed.

**How it showed.** On real processes of `be3a1d5`. A cluster of five nodes was stopped, and one bit of an assignment's slot epoch was flipped in `store.db`. It started without a complaint, and 21 of 100 keys were nil.

**The cause.** The records had a checksum only in etcd. SQLite does not notice damage within a row, so the replay skipped every entry as one of another epoch.

**The fix.** Each record has a checksum, in a second table. A store with a record that does not match is not loaded, and the coordinators log which record that is.

**The tests.** `a_record_with_a_flipped_bit_is_not_loaded` fails without the fix. `the_records_of_a_release_without_checksums_are_loaded` covers an upgrade and a rollback.

**The cost.** Each write changes one more page of the file, in the same sync. Earlier releases ignore the table. Their records have no checksum, until a snapshot replaces them within 64 writes.
The embedded store has no second copy, so such a cluster stays without a coordinator.

**Attacked.** The first test fails without the fix. On real processes, coordinators of `be3a1d5` and of `8b5a952` each took over, wrote a snapshot, and gave way to a new one, which loaded the store. No release rewrites a row, so an old checksum never meets another record.

**A second bug.** We flipped each bit of the headers and rows of both tables' pages in a store of three records. Two of those 1,360 flips lowered the number of rows, and the store was loaded without its last records, as if it had gone back.
A store is now refused if it has a checksum for a later record (`a_flipped_bit_that_hides_the_last_records_is_noticed`). Damage to a checksum, or to its number, can also make a store with sound records be refused.

**That fix was attacked,** and no sound store was refused. We cut the write-ahead log of 40 appends at 380 places, with snapshots and with records written as earlier releases write them, and loaded a store 67,000 times beside a writer of 500 records.
A record and its checksum are in one transaction, and no release deletes the last record, so neither a crash nor a rollback leaves a checksum ahead.
