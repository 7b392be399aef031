# A glance did not see a hash end with its last field

**State:** fixed.

**Found by** a review of the design, from reading. We reproduced the master's wrong report on a client port, and did not try for a mixed reply through a proxy.

**How it showed.** While writes were refused, a glance at a hash whose last field had just expired said that the key was absent, and that it had not changed. An `EXISTS` across slots could so have mixed two instants.

**The cause.** An expiry that writes nothing was noticed by the count of expired keys. A hash that ends so is counted among the expired fields.

**The fix.** The glance looks at both counts.

**The cost.** Such a read goes as a trade.

**The test** is `a_glance_shows_that_a_hash_has_ended_with_its_last_field_although_nothing_is_written`.
