# An unread addition is dropped although it would undo nothing

**State:** open.

**Found by** an independent test of the clients (`unread_addition_dropped`, `unread_count_dropped`).

**How it shows.** A client sends a write and closes without reading, while its proxy is paused. Another client then writes the same key. The manual says that both stand if the older only adds, but the older is dropped.

**Causes.** A master remembers only that a key was altered, not how. So it cannot tell a trim or a pop that the addition would undo from one that it would not, and 12 of 16 such pairs were dropped.
And [a repeated close](close-sent-twice.md) comes 8 to 12 ms after the data, just as does the close of a client that has waited and given up. An `INCR` was then dropped for another, in 20 of 20 rounds.

A test of that fix found the worse form (`unread_transaction_dropped`), which 0.4.0 has too. A node drops all further input of such a client once its first reply has brought a reset. So 180 of 200 unread transactions never ran, with no other writer.
To run that input would also run the input of every client that has truly given up, and so widen [the gaps](yield-had-gaps.md) in which it can replace a confirmed value. We did not try it.

**Why it is not fixed.** No acknowledged write is lost, and in doubt the confirmed one must win. The first needs a rule for each pair of commands, for which we had no time. In the second, the kernel's dates are the same for both clients.

**Tests.** `known_bug_an_unread_push_is_dropped_for_a_trim_that_has_removed_nothing` and `known_bug_a_repeat_of_a_prompt_close_counts_as_a_wait`.
