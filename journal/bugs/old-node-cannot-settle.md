# During an upgrade, a write that was sent again got `-INDOUBT` in place of its error

**State:** partly fixed.

**How it showed.** The audit's `upgrade` broke P37: an `LSET` that was sent again after a crash got `-INDOUBT (ERR no such key)`.

**Cause.** After a lost reply, [an error holds only once the node has confirmed it](password-change.md). Nodes of the last release refuse the `SETTLE` that asks for that.

**Fix.** After that refusal, the proxy sends a script that returns a random word, under the write's own name and in its slot. If the word comes back, it has taken the write's receipt, so the write has not run and never will, and the error holds. Any other reply but an error is the write's saved one.

**Test.** `an_old_node_settles_a_write_by_a_script_under_its_name`, in [doubts.rs](../../crates/proxy/tests/doubts.rs).

**Cost.** One more round trip, only in that case.

**Still open.** `-INDOUBT` remains if the saved reply is itself an error, as a script's can be, since an old node's refusal looks the same. It also remains for a script without declared keys and for the Rust client, which cannot be sure of the receipt's slot, and for the first step of a move between slots.
The test is `known_bug_an_old_node_cannot_confirm_a_scripts_error`.
