# The day before the feature level rises began again with each coordinator

**State:** fixed in 0.7.0.

**Found by** a review of 88878fe3's known limits.

**How it showed.** A cluster whose active coordinator changed daily kept the last release's bugs until an operator raised the level.

**Cause.** The wait was a timer in the active coordinator.

**Fix.** The store keeps how long it has lasted, once a minute and whenever it begins anew. It is a length and no date, so an outage does not count. A new coordinator leaves the standbys four failure timeouts to object.
A new kind of record could not be written at the old level. So it is a field of the record of the time, which a coordinator of 0.6.0 rewrites each minute without it. [We had feared that loss](../raising-the-level.md), but here it is what a rollback should do.

**Cost.** One more write a minute during that day. At level 8, which has no such record, the day still begins again.

**Test.** `the_wait_for_the_level_goes_on_under_the_next_coordinator_unless_a_rollback_has_ended_it`.
