# Three kinds of request that work within a slot were refused across slots

**State:** open for `SPUBLISH` in a script. The other two are fixed.

**Found by** an independent test of requests across slots, `refused_across_slots`.

**`UNWATCH` inside `MULTI`** was refused because a trade parses its commands itself. It now uses the same stand-in as a transaction within a slot.

**A key that begins with the bytes `ff fe fd`** was refused because a trade's view names its pages so. Those three bytes are now chosen for each attempt, and one that meets such a key begins again with others. That costs such a request a second attempt.
Our first version checked the declared keys against the wrong view, so that a `DEL` took such a key for a page and answered 0. The new test passed, because its keys had been written by trades too. The script showed it, and the test now also has a key from a plain `SET`.

**A script's `SPUBLISH` outside the slot of its first key** is still refused, without effect. Only the owner of the channel's slot knows the subscribers. The home would have to borrow their count, and pass the message on in a way that tells them if it is lost. No fix has been tried.
Making the channel's slot the home would be simpler, and wrong. A retry would look for its receipt at the first key's slot, and could run twice.

**The tests** are `a_transaction_across_slots_may_have_unwatch`, `a_trade_takes_keys_that_begin_like_its_hidden_ones` and `known_bug_a_script_across_slots_cannot_publish_in_the_shard_of_its_second_key`.
