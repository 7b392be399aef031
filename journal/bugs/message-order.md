# One channel's messages changed places through the proxy

**State:** partly fixed.

**How it showed.** When transactions and plain commands published by turns (`proxy/message_order`), when the slot moved (`proxy/message_order_move`), and after a lost attempt (`proxy/message_order_late`). A split transaction's message also came before its writes.

**The cause.** The proxy publishes through several nodes, and a node answered as soon as the message was queued. The proxy also ran pipelined transactions on different slots, and the parts of a split one, side by side.

**The fix.** Nodes confirm each batch of messages, and a reply to the proxy waits for that. So does the reply to a repeated request, and to [a fence](late-flush.md). A script or transaction that publishes waits for the earlier commands of its connection. The messages of a split transaction run after its other parts.

**The tests.** The simulator's `ordered_connections_keep_the_order_of_messages_through_two_nodes` and the tests beside it, and the last two of `messages.rs` in `crates/proxy/tests/safeguards`.

**The cost.** A new message at feature level 4. Publishing through the proxy takes up to two more round trips between nodes. While a subscriber's node is silent, it waits for the verdict or for 600 ms. Scripts and transactions that publish have links of their own, so that other writes do not wait with them. Pipelined scripts and transactions that publish run one at a time.

**What remains.** A node stops waiting after 600 ms, so a batch that the network delays for longer can be overtaken. So can the last batch of a dead node, at a receiver that has not heard of the death.
Waiting for ever would let one broken link between two living nodes stop every transaction and script that publishes through one of them. Dropping batches that seem late would lose messages whenever a link is merely busy.
`known_bug_a_message_that_is_delayed_for_long_between_living_nodes_is_overtaken` shows it.

**Attacked.** With a subscriber's node paused, plain writes to healthy masters waited up to 450 ms behind other clients' transactions that publish. With links of their own for those, they waited no longer than writes to masters without publishers (`a_write_does_not_wait_behind_another_clients_message`).
A split transaction also sent its messages out of order: a `PUBLISH` came after a later script's message, and scripts ran in the order in which their slots were first named. Both are fixed (`the_commands_and_scripts_of_a_split_transaction_publish_in_order`).
[The messages of scripts in several slots](split-script-messages.md) were fixed later. The delay of over 600 ms was only read, and no cure was found beyond those above.
