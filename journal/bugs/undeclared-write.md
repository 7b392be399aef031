# The Rust client sent a script again as if it were a read

**State:** fixed.

**How it showed.** By reading, and then against a scripted node that hung up. `Command::keyless("EVAL")` was sent a second time after its answer was lost, so the script could run twice.
The same held for any write that was built with `keyless` or `from_words`, also in a transaction, and for a transaction of reads with a `PUBLISH`. `try_call` and `call_node` said that such a write had had no effect.

**The cause.** The client took a command for harmless unless it was built with `write`, or was on a short list. A transaction did not look at that list.

**The fix.** A command now counts as harmless only if it was built with `read`, or is a well-known question such as `INFO` ([`command.rs`](../../crates/client/src/command.rs)). A transaction is harmless only if all its commands are.
Any other request that is not a declared write ends in `Error::Unknown` if its answer is lost.

**The tests.** `a_command_that_is_not_known_to_be_a_read_is_never_run_twice` tries each way of sending, and failed before. `a_question_whose_answer_is_lost_is_asked_again` shows what is still repeated.

**The cost.** A read of keys that is built with `keyless` or `from_words` is no longer repeated after a lost answer. Built with `read`, it is. The proxy has its own table of commands, and is not affected.

**Attacked.** We read every command that the program and the client itself build. `snapshot` and `restore` use only `read`, `write`, `TIME` and `CONFIG GET`, which are repeated as before.
On real nodes, snapshots and a restore during which a node was killed ended well, and every key was right. Nothing was found.
