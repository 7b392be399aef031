# After an accepted loss, half of a trade's keys were served with their old values

**State:** fixed.

**Found by** a review of the design, from reading. We reproduced it on a client port with a real log, and not on real processes.

**How it showed.** A trade had staged 100 keys of one slot in two records. Its verdict was lost and the loss accepted, and the slot's heir had replayed only the record with the promise. The keys of that record were withheld, but the others were served with their old values, although another slot may have committed.

**The cause.** On the answer `Unknown`, the heir withheld the intents that it had, and deleted the promise. Intents that were replayed later then passed for aborted ones. Other tidying waits until all of the slot is in memory (`one-record-decides`), and this copy lacked the check.

**The fix.** A promise is given up only in a whole slot. That also goes a few records at a time now, where it took all in one turn. The check after a loss is the only other code that tidies, and it runs after the replay.

**The cost.** Readers of such keys wait for the end of the replay before they get `-TORN`.

**The test** is `a_promise_whose_verdict_is_lost_is_given_up_only_once_all_its_intents_are_back`.
