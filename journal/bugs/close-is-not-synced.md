# Under `durability = "memory"`, a power cut and one old disk can hide a later head

**State:** open.

**Found by** an independent test of [a fix](ends-needlessly-unproven.md#a-third-case) (`empty_close_unsynced`).

**How it shows.** With the coordinator away, a master leaves an empty head, and confirms writes in the next on three backups. It dies, two of those lose power before any sync, and the third gets an old disk. After `confirm-disks`, the keys are served with their old values.
All three copies are gone by then, and an operator has vouched for an old disk. But the keys should wait for `accept-loss`.

**Cause.** A backup confirms a close before its closing block is synced, and for an empty head it syncs nothing. The model lets closes survive a power cut, so its property `KEPT_UNSYNCED` is proven of more than the code does.

**What we did.** We replaced the fix that had widened this to a scene with one more head. The simpler scene loses the writes on 2ae0add6 too.

**What we did not try.** To sync the closing block before the confirmation. That adds a sync to every change of heads, which a failover waits for, and we had no time left for its seeds and its independent test.

**Test.** `known_bug_the_close_of_an_empty_head_is_confirmed_without_a_sync` shows the cause.

A machine that returns after it was replaced under its name is such an old disk too (`replaced_node_returns` with `EARLY=1` or `HELD=1`).
