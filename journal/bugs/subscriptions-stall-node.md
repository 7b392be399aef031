# A few hundred subscribers with the same patterns could have a node declared dead

**State:** fixed.

**How it showed.** On real processes, 230 connections each subscribed to the same 4,000 patterns. One message then held the node for 120 ms. Once other nodes' messages had filled its inbox, single turns took over 600 ms, and it was declared dead
again and again. The limit on a request's processor time does not apply, since this work belongs to no request.

**Cause.** A message was addressed to all 920,000 subscriptions in one turn, since only the matching was counted. And [the fix for a full inbox](costly-pattern.md) listed every subscription to a pattern, for each batch that it dropped.

**Fix.** Each subscription that a message is addressed to counts toward the turn. A dropped message notes only its channel, and the subscribers are looked for and closed once in a turn, before any further message is delivered.
The longest turns of the same run are now 13 and 29 ms.

**Tests.** `a_message_is_addressed_to_no_more_subscriptions_than_one_turn_can_serve` and `a_message_that_finds_no_room_costs_no_work_for_each_subscription` count allocations, and fail without the fix.

**Cost.** None.

**Attacked.** Without the charge for each subscriber, the first test fails. By reading only, we found no way for a subscriber to get a message after one that it has missed. Closing the subscribers still visits each of their subscriptions in one turn.
