# On full memory, a write across slots that met a failure waited 30 s and got `-INDOUBT`

**State:** fixed, except within a client's own `ONCE`.

**Found by** an independent test of the core, `indoubt_on_full_memory`.

**How it showed.** A cluster was at its limit on growth when a node paused. Each `MSET` across slots that was in flight held its connection for the proxy's whole timeout, and ended in doubt. None had been applied.

**The cause.** A refusal says nothing of an earlier attempt that got no answer, so the write was repeated until its deadline. Writes within a slot escape that, since those from before a crash may overdraw the memory. A trade's intents may not, and its participants need not have inherited anything.

**The fix.** Once such a write has been refused at one node for 0.25 s, its `-OOM` is settled like a command's own error. The client gets the saved reply if an attempt has run, and otherwise `-OOM`. The proxy and the Rust client share that rule.
An overdraft for intents was not built. It would take more of the room that is kept for failures, and end the same way once it was used up.

**The test** is `a_write_across_slots_that_is_in_doubt_on_full_memory_is_settled`. The Rust client's side has no test.

**The cost.** Such a write no longer waits for room to be freed.

**What is left.** A request within the client's own `ONCE` is not settled, since that would use up its name (`known_bug_a_write_across_slots_within_its_own_once_stays_in_doubt_on_full_memory`). By reading, the write also stays in doubt once [the allowance for receipts](receipts-fill-reserve.md) is used up.
