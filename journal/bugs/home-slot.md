# One node out of reach stopped all logins at some proxies

**State:** fixed.

**How it showed.** With one node of five cut off, 5 to 9 of 30 proxies let nobody in (`proxy/home_slot`).

**The cause.** Each proxy sent whatever any node could answer to the owner of one slot, which it drew at its start.

**The fix.** Such a question goes to the node that answered last, and to one more after each 100 ms without an answer. A script or a transaction without keys goes to a node that has just answered a `PING` in that way.

**The tests.** `logins_and_questions_do_not_wait_for_a_silent_node` and `a_script_without_keys_does_not_wait_for_a_silent_node` in `crates/proxy/tests/proxy`.

**The cost.** One more round trip for a script or a transaction without keys.

**Attacked.** On real processes, with twelve proxies and each of three pairs of the six nodes silent. Logins, questions and scripts without keys were answered within 0.4 s. With five nodes silent a login took up to 11 s, which [is now fixed](three-silent-nodes.md).
