# During an upgrade, a write that was sent again got `-INDOUBT` in place of its error

**State:** fixed. What this page leaves open needs a process from before release 0.1.0, which is [now refused](../old-releases.md).

**How it showed.** The audit's `upgrade` broke P37: an `LSET` that was sent again after a crash got `-INDOUBT (ERR no such key)`.

**Cause.** After a lost reply, [an error holds only once the node has confirmed it](password-change.md). Nodes of release `8b5a952` refuse the `SETTLE` that asks for that.

**Fix.** After that refusal, the proxy sends a script that returns a random word, under the write's own name and in its slot. If the word comes back, it has taken the write's receipt, so the write has not run and never will, and the error holds. Any other reply but an error is the write's saved one. So is the write's own error if it comes again, and is on the proxy's list of errors that only a command which has run can earn, such as `WRONGTYPE`. An error that nobody has listed therefore ends in `-INDOUBT`, and never in a wrong answer.

**Test.** `an_old_node_settles_a_write_by_a_script_under_its_name`, `an_error_that_a_write_has_earned_is_found_in_its_receipt_at_an_old_node` and `an_old_nodes_refusal_is_no_receipt_although_it_comes_twice`, in [doubts.rs](../../crates/proxy/tests/proxy/doubts.rs).

**Cost.** One more round trip, only in that case.

**What would not do.** Trusting no error at all left 55 of 377 `LSET`s in doubt on real nodes of 3f21284 with cut connections, since nodes save such errors too. With a list of the refusals to distrust, none of 453 was, but a refusal that was missing from it would have passed for a receipt.

**Still open.** `-INDOUBT` remains for an error that is not on the list, such as one that a script has made up, and for the Rust client, which cannot be sure of the receipt's slot. A script without declared keys [goes to an old node without `ONCE`](script-twice.md), so it gets `-INDOUBT` whenever its reply is lost.
No sound fix is left for these: an old node sends a saved error and a refusal in the same form, and cannot be changed.
The test is `known_bug_an_old_node_cannot_confirm_the_error_of_a_script_without_keys`.

**Attacked.** The script could go to the wrong slot. With `--split-writes`, an `SPUBLISH` leaves its part of a transaction to run last. If the rest of the part was a script without declared keys, the part kept the channel's slot, although its receipt lay in the slot of the script's first key.
After a lost reply and a passing refusal, the word came back, and the client got a definite error for a script that may have run. Such a part now counts as a write to any slot, and gets `-INDOUBT`.
`a_part_whose_only_key_has_left_with_a_message_is_not_settled_in_that_keys_slot` shows it against a scripted node. It was not run on real nodes.

That fix was then attacked on real nodes of this build, with 4,017 random split transactions of messages, scripts, watches and increments, and 832 cut connections. Every counter agreed with the replies. Old nodes were not tried.
The list of earned errors was attacked only by reading. No refusal was found that has one of its texts.
