# A wide MSET got masters declared dead while many other keys were watched

**State:** fixed.

**Found by** an independent test of requests across slots, `watched_keys_kill`. It is a case of K32 and K34.

**How it showed.** With 260,000 unrelated keys in `WATCH` or `BLPOP`, one `MSET` of 20,000 keys caused 5 to 7 deaths among five nodes, by steps of up to 2.4 s.

**The cause.** When a commit was decided, the node went through all watched and awaited keys to find those that it had written. That suits a job, which is one commit of perhaps a million keys. A trade has a small commit in each slot, and a turn decided up to 256.

**The fix.** The node goes through the commit's intents or through those keys, whichever are fewer, and charges that to the turn.

**That was not enough** if both are many. With 390,000 keys of one slot both watched and written, one step still took 407 ms. Beyond 16,384 of both, the node now takes 4,096 in each turn, and keeps the intents until it is done.

**The cost.** That slot's requests wait meanwhile, since an `EXEC` must not pass a watch that is yet to be broken. `very_many_watches_of_written_keys_are_broken_over_several_turns_and_none_is_missed` checks that.

**The test** is `a_wide_trade_takes_no_longer_for_the_other_keys_that_are_watched_or_awaited`. It compares processor times. With only 10,000 such keys, the old code took six to seven times as long.
