# One channel's messages changed places through the proxy

**State:** fixed. What this page leaves open needs a process from before release 0.1.0, which is [now refused](../old-releases.md).

**How it showed.** When transactions and plain commands published by turns (`proxy/message_order`), when the slot moved (`proxy/message_order_move`), and after a lost attempt (`proxy/message_order_late`). A split transaction's message also came before its writes.

**The cause.** The proxy publishes through several nodes, and a node answered as soon as the message was queued. The proxy also ran pipelined transactions on different slots, and the parts of a split one, side by side.

**The fix.** Nodes confirm each batch of messages, and a reply to the proxy waits for that. So does the reply to a repeated request, and to [a fence](late-flush.md). A script or transaction that publishes waits for the earlier commands of its connection. The messages of a split transaction run after its other parts.

**The tests.** The simulator's `ordered_connections_keep_the_order_of_messages_through_two_nodes` and the tests beside it, and the last two of `messages.rs` in `crates/proxy/tests/proxy`.

**The cost.** A new message of feature level 4. Publishing through the proxy takes up to two more round trips between nodes. While a subscriber's node is silent, it waits for the verdict or for 600 ms. Scripts and transactions that publish have links of their own, so that other writes do not wait with them. Pipelined scripts and transactions that publish run one at a time.

**Late messages.** A node stops waiting after 600 ms, since one broken link would otherwise stop every transaction that publishes through it. A batch that was delayed for longer was overtaken. Now each batch says until when its sender waits,
by the receiver's own monotonic clock, which the sender reads from the confirmations. If the receiver has delivered another node's message in the channel's slot after that time, it closes the late message's subscribers instead
([`order.rs`](../../crates/pubsub/src/order.rs)). A late message that nothing has passed is delivered. Each batch also names the dead nodes of its sender's map, whose last batches are then dropped. All this is only for the proxy's messages.
The tests are `a_subscriber_is_closed_rather_than_given_a_message_that_was_overtaken` and the three after it.

That costs three more fields, and one more round trip for the first message to a node after 4 s without any. If a subscriber's node stalls for over 600 ms while several nodes publish in one slot, its subscribers can be closed although no order was at stake.

**A dead node's last message.** The proxy goes on as soon as it hears that a node is dead, which the next publisher's node and the subscriber's may not have heard. So it now tells each of its links the version of the last map that showed a death,
and a node with an older map refuses to publish. A version can only hold up the connection that gives it, whereas a client that named dead nodes itself could silence living ones.
Confirmations carry the receiver's version. While that is older, each batch names every node's last dead incarnation, so it no longer matters if the node has returned meanwhile.
The tests are `so_it_is_if_the_dead_node_has_returned_meanwhile` and the one after it, and the proxy's `a_node_is_told_of_the_map_that_shows_a_death_before_it_gets_the_next_message`.

That costs one command on each link after each death, and a few bytes for each node in the first batches after any change of the map. A node that is slow to get such a map holds up the proxy's messages, and the scripts and transactions that publish them, until it has it. A watched one is aborted.

The next message may also go through a proxy that has not heard of the death, as when an application uses two. That proxy and both nodes then see just what they would see if the node lived and its message were concurrent.
So the first proxy's answer waits until every node of its map shows that map's version, or has died too ([`last_message.rs`](../../crates/proxy/src/last_message.rs)). That holds for a `PUBLISH`, and for a script or transaction that names it, if an attempt was lost. It also holds for a transaction with a script, if it is watched or spans slots.
The test is the proxy's `a_message_that_a_dead_node_may_have_sent_is_answered_once_every_node_knows_of_the_death`.

That costs each proxy one connection and one map from each node after a death. If a living node is out of the proxy's reach just then, the requests of those kinds that the dead node had wait for it until their timeout. A `PUBLISH` then gets `-INDOUBT`, and the others get their results. Later requests do not wait.

**A bound on that wait.** The answer still came before every node knew if a script hid its `PUBLISH`, or had reached its timeout. But no node need know: once the time has passed for which the dead node would have waited, the check for late messages covers its last one too.
A node now never claims to wait for longer than 600 ms after its lease has ended, since it may be dead by then. So 864 ms after a death, a next message is safe. Nodes tell that time in `CLUSTER NEXTMAP`, and every script whose attempt was lost waits for all nodes or for that time.
The tests are the proxy's `no_script_is_answered_while_a_dead_nodes_last_message_could_be_overtaken_unseen`, and the simulator's `nor_does_it_once_the_first_proxy_has_waited_out_the_last_delivery` and `nor_if_the_dead_node_sends_its_last_message_only_after_a_pause`. The first fails without the wait, and the last without the rule on leases.

That costs a fifth item in the answer, which older proxies ignore. While a living node is out of the proxy's reach, each script that the dead node had waits 864 ms longer, even beyond `--timeout`. A message from a node whose lease ended over 600 ms ago closes its subscribers if another node has published in that slot since.
A node of `be3a1d5` does not go by its lease, so the bound does not hold if it is paused and wakes after its death. Nor does it tell the time, for which the proxy then takes the default.
`known_bug_the_last_message_of_a_dead_node_of_be3a1d5_comes_late_after_a_pause` shows the first, with a mutant in place of that release. Its message looks just like one that a living node awaits, so a receiver that has not heard of the death cannot drop it.
In an attack, real proxies of `be3a1d5` and `8b5a952` followed the new answer through a drain, a clean stop and a crash. In both releases only the proxy sends `NEXTMAP`, and the Rust client does not.

**Before the level is raised.** Nodes confirmed nothing below feature level 4, even if none ran `8b5a952` any more. A node now asks for confirmations whenever its build and the receiver's support that level.
`so_they_do_before_the_feature_level_is_raised` and the test after it failed before. Publishing through the proxy thus has its extra round trips during an upgrade too.

**What remains.** A node of `8b5a952` answers before it sends a message, and does not say when it has arrived. To the receiver, that message looks like a concurrent one. As a receiver, such a node confirms nothing, and delivers a batch however late it is.
The next message would have to wait for as long as a link is broken. A node of `be3a1d5` asks for no confirmations below level 4.
Refusing messages for the whole upgrade would be worse. `known_bug_a_message_from_or_to_a_node_of_8b5a952_is_overtaken` shows it.

**Attacked.** With a subscriber's node paused, plain writes to healthy masters waited up to 450 ms behind other clients' transactions that publish. With links of their own for those, they waited no longer than writes to masters without publishers (`a_write_does_not_wait_behind_another_clients_message`).
A split transaction also sent its messages out of order: a `PUBLISH` came after a later script's message, and scripts ran in the order in which their slots were first named. Both are fixed (`the_commands_and_scripts_of_a_split_transaction_publish_in_order`).
The fix for late messages judged a message when it left the inbox, so a long queue closed subscribers whose messages had all come in time. It is now judged on arrival (`messages_that_arrived_in_time_are_not_taken_for_overtaken_after_a_long_queue`).
One overtaken message also closed the proxy's connection, and with it the subscribers of all its channels at that node. The node now names the subscription, and the proxy closes only its subscribers (`only_the_subscribers_that_have_missed_a_message_are_closed`).
[The messages of scripts in several slots](split-script-messages.md) were fixed later.

A later attack ran seven real nodes and two proxies through kills, pauses and a clean stop, while clients published by turns with commands, transactions and scripts. At feature level 4, no message through a new proxy changed places or came twice.
Messages did change places through a proxy of `8b5a952`, and while nodes or a coordinator of that release remained. No subscriber got a stamp or a `missed`, and no transaction failed for the map's version, whichever releases were mixed.
A script cannot catch that refusal. We took out the check for late messages, the list of the dead, the refusal and `missed`, and a test failed for each.

At first every script waited for all nodes, and got `-INDOUBT` at the timeout. On seven real nodes we killed a master while the proxy could not reach one other node. Plain writes were answered in 140 ms.
Scripts that published nothing waited for the whole timeout, and then got `-INDOUBT`, although their new master had answered. That broke the promise that keys are back within 2 s, with far fewer faults than the wrong order needs.
Such scripts no longer wait, and a known result is given at the timeout. `a_script_that_does_not_name_publish_waits_for_no_other_node_after_a_death` and `one_that_does_gets_its_result_at_the_timeout` failed before.
With one crash among seven or 20 nodes, an absent node, nodes of `8b5a952`, or a second node silent, every request was answered within 0.5 s. Only a `PUBLISH` that an old node had lost got `-INDOUBT`, since such a node cannot fence.

That change was attacked on seven real nodes, with the same faults, and nothing was found. `EVALSHA` is judged by its script's text. A plain one was answered in 60 ms.
One that publishes got its result at the timeout, also in a transaction, and one that wrote and then failed got its own error. Each had run exactly once. Only `PUBLISH` got `-INDOUBT`, and no error claimed that there was no effect. Both new tests fail without the change.

The confirmations below level 4 were attacked on six real nodes. Six clients published, directly and through proxies of this build and of `be3a1d5`, while nodes were killed or stopped, rolled back to either release, and upgraded again.
No publisher got an error or waited for a second, and the direct subscribers got each of over 50,000 messages once. Messages changed places only while a node of `8b5a952` was in the cluster. When one joined, the proxies closed their subscribers, which had had no repeats.
