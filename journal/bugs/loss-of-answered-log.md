# `accept-loss` could give up a log whose backups had just answered

**State:** fixed.

**How it showed.** We found it by reading, in the attack on [inventories-starve-logs](inventories-starve-logs.md), and a unit test confirmed that the command was accepted. It was not seen on real processes.

**Cause.** Backups' answers to a seal wait in a queue, for many seconds after the restart of a large cluster. Meanwhile `status` can show their log as incomplete, and those backups as silent.
`accept-loss` did not look at the queue. So the coordinator could guess the log's end from a part of the answers, or from none, and give up writes that a waiting answer listed.

**Fix.** `accept-loss` is refused while a backup's first answer to that log's seal waits, and says to run the command again. Repeated inventories do not count, because they may never stop.

**Test.** `no_loss_is_accepted_while_answers_to_the_seal_wait_to_be_taken_in` fails without the fix. With it, the simulator passed 400 seeds with a coordinator that pauses for 5 ms between inventories.

**Cost.** An operator may have to repeat the command. `status` still shows such a log as incomplete until the answers have been taken in.

**Attacked.** Only by reading. The refusal changes no state, and cannot last: an answer is awaited only until its backup's first one has been taken in, and those go before all others. Nothing was found.
