# A script got its result, and its message had died with its master

**State:** fixed in 0.6.0 ([how](../kept-messages.md)). The rest of this page is about 0.5.0, where it was: open. It is fixed only for a pipelined script that hides the name `PUBLISH`.

**Found by** an independent test of [the fix 91ed6057](function-messages-reordered.md), with the script `confirmed_script_loses_message`.

**How it showed.** Clients of the proxy pipelined a script that counts and publishes, and its master was killed six times. A subscriber that stayed connected missed the messages of 8 scripts that had got their results, and of 7 at 2ae0add6. When the script hid the name, it missed 14 since that fix, and none before.

A later independent test (`confirmed_message_lost_at_proxy`) lost 3 to 6 messages of transactions and scripts in 4 of 7 crashes and in 1 of 3 pauses, and none in a clean stop.

**Cause.** The master dies after the script's writes are saved, and before it has sent the message. The retry is answered from the receipt, which has no messages. Only those that the proxy has withheld are in there, and that fix had ended the withholding.

**Fix.** We undid 91ed6057. The test is `a_pipelined_script_that_hides_its_message_keeps_it_in_its_receipt`, which fails with that commit put back.

**Cost.** Such a script's messages can again come after those of another client's later request.

**What remains.** Any other script, function or transaction can still lose its messages (`known_bug_a_script_that_is_answered_from_its_receipt_has_lost_its_message`). We built none of these ways out:

- Withholding all messages would put them all out of order, with no fault.
- Sending them again from the receipt would deliver some twice.
- `-INDOUBT` would hide the result of writes that are known to have run.
- The receipt could name the channels, and a new master that answers from it could have their subscribers closed. That looks right, but changes a stored format and the messages between nodes, and there was no time to test it.
