# Tests of published messages

Messages are now kept until they have arrived ([why](../kept-messages.md)), and a proxy subscribes at two nodes ([why](../two-feeds.md)). No limit or seed changed.

| test | change | why |
|---|---|---|
| the simulator's `messages.rs` | `is_delivery` and `is_announcement` also match what goes through a third node. | The scenes would otherwise no longer delay or lose those, and test nothing. |
| its three `known_bug_` tests | They are in `messages_kept.rs` as `messages_go_round_a_cut_link`, `a_confirmed_message_outlives_its_publishers_node` and `a_subscriber_at_a_node_that_has_just_joined_misses_nothing`. Each demands the message, where a close was allowed, and an answer within 250 ms. The last also subscribes and publishes once before the restart. | Without that, the publisher's node would still be sending to all. |
| `subscribers_are_closed_when_their_node_dies_and_can_subscribe_again` | It is now `subscribers_stay_when_their_node_dies_and_are_counted_once`. The same connections must hear the second messages. | The close was the bug. Three tests of the proxy with scripted nodes still demand it below level 9. |
| `a_script_in_once_runs_and_publishes_once_and_a_missing_one_leaves_no_receipt` | The node gets a new log at each recovery. Its subscriber must be closed then, and subscribes again. All of them together must still hear each message once. It waits for the replies. | A node that was declared dead closes its subscribers, and keeps its first messages back for 100 ms. |
| `known_bug_a_script_that_is_answered_from_its_receipt_has_lost_its_message` | It is now `..._sends_its_message_again`, and a new subscriber must get the message. | The old one is closed with its node, which would have passed the test by itself. |
| `a_pipelined_script_that_hides_its_message_keeps_it_in_its_receipt` | The last attempt must be under `ONCE` and withhold nothing. | The node now keeps messages in receipts, which `scripts_that_are_answered_from_their_receipts_publish_once_and_in_order` tests. |
| the proxy's rig | Real nodes name feature level 9 in their maps. | The proxy goes by that. |

## A second reading

As strict or stricter. The three expected failures keep their faults and times, and now demand the message. `a_script_in_once_…` still demands each message once. `a_pipelined_script_that_hides_its_message_…` alone checks less, since it now shows only that the script went out within `ONCE`. The simulator's scene and `ReceiptLacksMessages` check the rest.

Four more expected failures were turned round with their scenes unchanged, and are not in the table: `a_subscriber_stays_while_every_node_restarts`, `a_pipelined_script_that_hides_its_messages_publishes_within_its_step`, `a_transaction_publishes_in_two_shards_within_its_step` and `a_script_across_slots_can_publish_in_the_shard_of_its_second_key`.

No test had a count held up behind a silent node. On real processes, a new subscriber of a proxy then counted as nobody in three runs of three. `a_subscriber_is_counted_once_it_is_confirmed_although_its_feed_was_held_up` came with the fix.

## The order of messages after a hidden pause

**This check was weaker, until [the bug was fixed](../overtaken-messages.md) and the excuse deleted.** In seed 1248 of e3972cf0, a proxy's subscriber heard two messages of one publisher in the wrong order. The node that fed it could send nothing to other nodes, and then hid a pause of 1.1 s.
By our reading of the trace, it judged by its own clock that the earlier message was still awaited, and passed it on where it should have closed its subscribers. So that order rests on one machine's clock.

A node cannot see that without a further round trip for each message, which we have not built. The simulator now lets a proxy's message overtake others if it was sent while a node hid a pause of over 12 beats. It still demands that none is missed or repeated.
A second reading found the excuse wider than the bug. It no longer covers direct publishers, but still covers subscribers at nodes that did not pause.
