# After a script, the Rust client acknowledged a write that it never applied

**State:** fixed.

**How it showed.** After `EVAL` through `Command::write`, a `SET` in the script's slot returned `Ok`, and the key did not exist (`proxy/patches/rust_client_script.patch`).

**Cause.** Each slot has its own series of numbers, but the sender's name was the same in all. The script drew its number for the slot of its text, and was redirected to that of its key, where the next write had the same name and number.

**Fix.** The name holds the slot for which the number was drawn. `Command::routed_by` lets such a command go straight to its key's owner.

**Test.** `writes_that_were_meant_for_different_slots_never_share_a_name`, in [the client's outcomes.rs](../../crates/client/tests/outcomes.rs), and `a_write_after_a_script_is_not_taken_for_a_repeat_of_the_script` on real nodes.

**Cost.** Two more bytes in each write and each receipt.

**Attacked.** On real processes, 24 tasks of one client made 31,535 increments while two nodes were killed. They mixed plain writes with scripts that were routed by their text, by their key or by another slot, with and without a declared key. Every reply was the next number.
