# Tests that demanded a silent gap

[The fix](../bugs/silent-gaps-at-the-proxy.md) closes a subscriber whose node dies, and answers a lost `PUBLISH` with `-INDOUBT`. These tests asserted the old behaviour, which was the bug. Their faults and timing are unchanged.

| test | before | now |
|---|---|---|
| `a_lost_attempt_is_fenced_before_its_command_is_answered`, `a_node_is_told_of_the_map_that_shows_a_death_before_it_gets_the_next_message`, `a_message_that_a_dead_node_may_have_sent_is_answered_once_every_node_knows_of_the_death`, `a_message_that_may_have_gone_out_is_never_published_again` | A lost `PUBLISH` gets 0. | It gets `-INDOUBT`. |
| `a_message_is_passed_on_once_although_two_nodes_deliver_it` | The subscriber stays, and hears no repeat. | It must be closed, and hears no repeat on its next connection. |
| `a_subscriber_stays_if_no_message_can_come_twice` | The subscriber stays through a death. | `a_subscriber_is_closed_if_its_node_dies` demands the close, for all three kinds of subscription. |
| `subscriptions_are_renewed_after_their_node_dies` | Three subscribers hear messages before and after a kill. | `subscribers_are_closed_when_their_node_dies_and_can_subscribe_again` demands the close in between, and makes every other check both times. |

## The independent check

It found the changes sound, with two caveats that still stand. Three tests accept any `-INDOUBT`, even that of a timeout. And `a_subscriber_is_closed_if_its_subscription_cannot_be_renewed` no longer tests anything of its own, since every lapse now closes a subscriber.
