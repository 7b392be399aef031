# One flipped bit in one member of etcd made saved keys answer nil

**State:** fixed.

**How it showed.** In `control/store_record_vanishes`, a bit flipped in the name of a record in one member's database. A
coordinator that loaded from that member missed the record, and took logs for empty.

**Cause.** Each record's value had a checksum, but nothing checked that all records were there.

**Fix.** The records must be numbered without a gap up to the counter, and the first must be a snapshot or the cluster's
first write. Otherwise the client turns to another member, and no longer prefers the damaged one even if it leads.
SQLite gets the same check for gaps, and the coordinator itself refuses a state that lacks its beginning.

**Tests.** `a_member_that_lacks_a_record_is_not_believed` damages the first, a middle and the last record, and the
counter. `a_store_that_lacks_its_first_record_is_not_loaded` covers the coordinator.

**Cost.** None. The damaged member is not repaired until an operator restarts it, or a snapshot replaces the record.

**Attacked,** by reading, with a gap at the start, in the middle and at the end, and a damaged counter. On real processes, a bit was flipped within a record of the embedded store, which [lost keys](embedded-store-bit.md).
