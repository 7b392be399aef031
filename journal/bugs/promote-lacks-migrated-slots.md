# `--promote` lacked the slots that had just migrated

**State:** fixed in 0.7.0.

**Found by** an independent test of 88878fe3, `moving/promote_lacks_migrated_slots`.

**How it showed.** The source was lost 2 s after ten slots had migrated. The cluster had none of their 1,000 keys, and nothing was said.

**The cause.** `MIGRATE` shows in the old master's stream as a plain `DEL`. That was applied, and the new master's `RESTORE` was not.

**The fix.** The rule `no-guess-deletes-the-copy`. A deletion waits until the master has said, after sending it, which slots are leaving. Those are *left behind*: they stay whole, as they were when the migration began, and `--promote` names them. A snapshot from during a migration does not replace them either.
To apply the new master's stream as well would keep them current, but two streams have no common order, and the new master may be another process's or nobody's. Only to mark the slots would have named the loss and kept it.

**The cost.** A deletion from a cluster waits up to 25 ms and a round trip, and each busy master gets up to 40 `CLUSTER NODES` a second. If a master is lost, what came after the last such look is applied only up to its first deletion. A slot that is promoted in this state lacks its writes since the migration began.

**Tested by** `a_slot_keeps_the_keys_that_have_migrated_until_it_is_copied_anew`.
