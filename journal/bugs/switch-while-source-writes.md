# `--switch` succeeded while the source went on confirming writes

**State:** fixed in 0.7.0.

**Found by** an independent test of 88878fe3, `moving/switch_fences_a_replica` and `moving/switch_misses_atomic_migration`.

**How it showed.** A lone source failed over during the comparison. The switch exited with 0, and the cluster lacked 12 to 25 confirmed writes and all later ones. During an atomic migration, the new master took writes after the switch.

**The cause.** The role was checked minutes before the fence, and only migrations key by key were known. A master without slots was not fenced.

**The fix.** The rule `a-switch-is-proven`. A look at the last instant is not enough by itself, since the commit comes later than any look. So replicas and idle masters are fenced too: `min-replicas-to-write` does nothing at a replica until it is promoted.
The first version still passed with Redis, and the migration never ended. Our check of rights sent `CLIENT PAUSE 0`, and Redis cancels its migrations at any pause. It now sends a value that is no number, and takes the complaint for the answer.

**The cost.** A switch needs a login at the replicas to stop them, and warns where it has none.

**Tested by** `a_failover_during_a_switch_makes_it_fail_and_leaves_no_fence`, `a_failover_after_a_switch_leaves_the_source_stopped` and `a_switch_is_refused_while_slots_migrate_atomically`, with the model's `ForgetsHeirs`, `TrustsRoles` and `TrustsOffset`.
