# A read checked every unsaved version of its key, without charge

**State:** fixed.

**How it showed.** `EXISTS` with one key 6,500 times took 0.75 s while that key had 3 MB of unsaved versions
(`commands/poison_saved_read`).

**Cause.** A read of what is saved steps back through up to 256 versions. It verified the checksum of each, and was
charged only for the last.

**Fix.** Only the entry that is returned is verified, and each step is charged. A read that cannot afford its steps
waits for the writes instead.

**Test.** `a_read_of_what_is_saved_does_not_pay_for_the_unsaved_versions` and
`a_read_that_steps_back_through_too_many_versions_waits_instead` in
[`prices.rs`](../../crates/port/tests/port/prices.rs).

**Cost.** None.

**Attacked.** On real processes, with a backup stopped and about 120 writes of each key sent meanwhile. `EXISTS`, `MGET`, `SUNION`, `HMGET` and a script then named such a key 10,000 times or more. The longest took 21 ms of processor time.
