# With `--split-writes`, a script's message came before other writes of its transaction

**State:** fixed.

**How it showed.** In a test with scripted nodes. It took scripts in two slots, one in the watched slot, or one that built the name of `PUBLISH` from pieces.

**Cause.** A node publishes a script's messages with its writes, and only one part of a transaction can run last. The proxy also guessed from a script's text whether it publishes.

**Fix.** In a transaction across slots, every script that may write is taken to publish. If one unwatched slot has them all, its part runs last. Otherwise each script is followed by the new `PUBSUB WITHHOLD`, by which the node hands the messages back in its reply, and so in its receipt.
The proxy publishes them in their order once all parts have run. It first asks each of those nodes whether it knows that command, and otherwise refuses the transaction before any effect.

**Sibling.** In a pipeline, a script with such a hidden `PUBLISH` overtook the earlier commands. A script that begins before those have ended now goes in a transaction with `PUBSUB WITHHOLD` too, and only its messages wait. Making every script wait would have ended the pipelining of scripts.
That costs three more commands for each such script. An old node publishes the messages at once, as before. The test is `a_script_whose_text_hides_its_message_publishes_after_the_earlier_commands`.

**Tests.** `scripts_in_two_slots_of_a_split_transaction_publish_after_its_writes` and the two after it, in [messages.rs](../../crates/proxy/tests/safeguards/messages.rs). On real nodes, `the_scripts_of_a_split_transaction_publish_once_and_in_order_after_all_its_writes`.

**Cost.** Such a transaction waits for the earlier commands of its connection, and its parts with scripts run one at a time. Withholding takes a round trip before, and one for each change of channel afterwards. The messages must fit a receipt, and are lost if the proxy dies
or another part fails, as those of `PUBLISH` are. During an upgrade, such transactions are refused at old nodes. If a slot moves from a new node to an old one between the question and its part, that part's messages still go out early.

**What would not do.** Refusing all such transactions would have broken those whose scripts publish nothing.
