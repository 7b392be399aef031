# With `--split-writes`, a script's message came before other writes of its transaction

**State:** fixed.

**How it showed.** In a test with scripted nodes. It took scripts in two slots, one in the watched slot, or one that built the name of `PUBLISH` from pieces.

**Cause.** A node publishes a script's messages with its writes, and only one part of a transaction can run last. The proxy also guessed from a script's text whether it publishes.

**Fix.** In a transaction across slots, every script that may write is taken to publish. If one unwatched slot has them all, its part runs last. Otherwise each script is followed by the new `PUBSUB WITHHOLD`, by which the node hands the messages back in its reply, and so in its receipt.
The proxy publishes them in their order once all parts have run. It first asks whether the cluster is at feature level 4, where every node knows that command, and otherwise refuses the transaction before any effect.

**Sibling.** In a pipeline, a script with such a hidden `PUBLISH` overtook the earlier commands. A script that begins before those have ended now goes in a transaction with `PUBSUB WITHHOLD` too, and only its messages wait. Making every script wait would have ended the pipelining of scripts.
That costs three more commands for each such script. The test is `a_script_whose_text_hides_its_message_publishes_after_the_earlier_commands`.

**Tests.** `scripts_in_two_slots_of_a_split_transaction_publish_after_its_writes` and the two after it, in [messages.rs](../../crates/proxy/tests/proxy/messages.rs). On real nodes, `the_scripts_of_a_split_transaction_publish_once_and_in_order_after_all_its_writes`.

**Cost.** Such a transaction waits for the earlier commands of its connection, and its parts with scripts run one at a time. Withholding takes a round trip before, and one for each change of channel afterwards. The messages must fit a receipt, and are lost if the proxy dies
or another part fails, as those of `PUBLISH` are. During an upgrade, such transactions are refused until the feature level is raised, even if they publish nothing.

**What would not do.** Refusing all such transactions would have broken those whose scripts publish nothing.

At first the proxy asked only whether the slots' present owners could withhold. A slot could then go to an old node before its part ran. That part could neither publish late nor be refused, since another had run.
No old node can join at feature level 4, and `PUBSUB WITHHOLD ANYWHERE` asks for that. The tests are `scripts_in_two_slots_are_refused_while_a_slot_could_go_to_an_old_node` and `a_node_says_that_all_can_withhold_messages_only_at_feature_level_4`.

**Attacked.** On nodes of `8b5a952`, thirty pipelined scripts with a hidden `PUBLISH` published out of order. Such a script now goes with [the word that old nodes refuse](script-twice.md), and after that refusal it waits for the earlier commands, and is sent again under the same name. A watched one always waits.
So a new proxy runs a connection's scripts one at a time at old nodes: on a busy machine, 2,000 pipelined ones took 3.6 s in place of 0.1 s. The test is `at_an_old_node_a_script_waits_for_the_earlier_commands`. A pipelined script's reply has a few bytes less room in its receipt than a lone one's, which was left as it is.
That fix was later read for other ways to publish early at an old node, such as a script without keys, `EVAL_RO`, and a retry after the refusal. None was found. While six real nodes went from `8b5a952` to this build, 200 such pipelined scripts published in order before the roll, after it, and at feature level 4.
A transaction with scripts in two slots was refused without effect until that level, and then ran.

Both tests of `PUBSUB WITHHOLD ANYWHERE` fail when that fix is taken out. The fix itself was only read, and nothing was found.
