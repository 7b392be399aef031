# A write that found nothing to change overtook a closed client's

**State:** fixed.

**How it showed.** On real processes, with no fault. A client sent `SET k old` to a node and closed. Its `DEL k` on another connection answered 0, and then `k` was `old`. Random trials showed it on `be3a1d5` too.

**The cause.** A request [waited for a closed client's writes](precedence.md) only when it had something to append. For the same reason, only the keys that it had changed were protected from input that takes over a second.

**The fix.** Every command that may write now waits, and the keys that it names are protected. A script waits too, and its commands name the keys. A flush waits before its first step, and protects all keys.

**The tests.** `so_does_a_write_that_would_change_nothing_if_it_ran_first` and `a_write_that_has_changed_nothing_is_not_undone_by_input_that_takes_over_a_second` fail without the fix.

**The cost.** Those commands, and scripts that only read but are sent with `EVAL`, can wait for a second as other writes do. If they then go ahead, a slow loader's writes to their keys are refused.

**Attacked** on real processes, and no fault was found. A `FLUSHALL`, directly and through the proxy, a `DEL` and a script that reads through the proxy, and a watched transaction each waited for a closed client, for about a second at most. No flush or deletion that ran was undone.
Of 24 flushes through the proxy, beside closed clients and the drain of a node, each answered `OK` within 0.75 s and left no key. About 180,000 random write commands, most of them malformed, ran beside a claim without a panic, alone, in scripts and in transactions.
