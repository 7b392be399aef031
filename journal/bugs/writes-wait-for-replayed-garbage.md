# A nearly full heir's writes waited for its copies

**State:** fixed.

**Found by** an independent test of 88878fe3 on 24 machines, where writes stood still for 15 to over 30 s. `apart/writes_wait_for_replayed_garbage` shows waits of 6 to 8 s on one machine.

**The cause.** A replayed buffer could not be cleaned until it had three copies, and all were offered at once. Each overwrite left garbage in one of them, and a full heir has only 5% of its memory for garbage.

**The fix.** The cleaner compacts replayed buffers before they are offered, and only a few are offered at a time ([the design](../dead-logs-take-turns.md)). Quicker copies alone had left waits of 7 s.

**The cost.** If too few machines are left, a write that has replaced an entry of such a buffer cannot be dropped, so some reads wait for a fourth machine. That was already so for writes during the replay.

**The tests** are `a_full_heir_takes_overwrites_although_no_copy_is_ever_made` and `a_full_heir_takes_writes_although_its_copies_are_held_up`. Both fail with the mutant `ReplayedGarbageWaits`.
