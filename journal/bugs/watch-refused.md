# A transaction ran unguarded after a `WATCH` that got `-CROSSSLOT` or was too large

**State:** fixed.

**How it showed.** `WATCH` was refused, another client changed the key, and the transaction that followed overwrote it (`commands/watch_refused`).

**The cause.** `-CROSSSLOT` is a command's own error, and only refusals were noted. Of an oversized request, the parser kept nothing, not even its name. The proxy had the second fault too.

**The fix.** `WATCH` notes its own error. The parser notes whether an oversized request is a `WATCH`, so that the node and the proxy can fail the next `EXEC` then, and only then.

**The tests.** `nor_does_it_after_a_watch_of_two_slots_or_of_too_much` in `scatterback-commands`, and `a_watch_that_is_too_large_fails_the_transaction` in `scatterback-proxy`.

**The cost.** None. A `WATCH` that names no key at all still has no effect, as in Valkey.

**Attacked.** On real processes, three clients made 9,700 watched increments through two proxies, and sent a refused `WATCH` before one try in ten. No transaction ran after one, and no increment was lost, through cut connections and crashes. [A change of login after `WATCH`](watch-keeps-login.md) was a bug of its own. As after any refused `WATCH`, the connection's next transaction fails even if it has nothing to do with that `WATCH`, unless `UNWATCH` comes first.
