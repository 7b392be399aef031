# A short read waits for all of a long request across slots

**State:** open.

**Found by** an independent test of the core, `read_waits_for_long_trade`.

**How it showed.** A `GET` waited 0.9 to 1.9 s for a script across slots that had its key, even if the script only read it. Within one slot it takes 2 ms. One page of the manual said that readers wait, and another that they see the old values.

**The cause.** A trade that may write locks its keys against readers too, from when they are lent ([why](../trades.md#the-options)).

**Why a read cannot simply pass.** A master cannot tell whether the script is still running. It may have ended, another participant may have voted and freed its key, and a `SET` of that key may have been confirmed. A read that then got the old value would come before the trade, and yet after that `SET`.
The read's master would have to ask the home whether any vote has been called for yet. That needs a new message and a change to the trades' model, and we have not tried it.

**The test** is `known_bug_a_short_read_waits_for_a_long_script_across_slots`.
