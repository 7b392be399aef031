# A login at the proxy took seconds if three nodes of its map were silent

**State:** fixed.

**How it showed.** In the attack on [an earlier fix](home-slot.md). With five of six nodes silent, a login took up to 11 s.

**Cause.** At most three nodes are asked at once, so that a costly question cannot occupy or kill them all. A fourth was asked only when a link had been silent for 5 s.

**Fix.** A login, and the `PING` that finds a node for a script without keys, cost a node next to nothing. They may go to one more node each time that the wait doubles. So the sixth node is asked after 0.8 s, and at most eleven have the question within 30 s.

**Test.** `a_login_or_a_script_without_keys_finds_the_one_node_of_six_that_answers` in `crates/proxy/tests/proxy`.

**Cost.** While logins are slow at every node, each is checked by more nodes. Other questions, such as `CONFIG GET`, keep the limit of three, as [the manual](../../docs/applications.md#through-the-proxy) now says. They go first to the node that answered last.

**Attacked.** The test fails when the fix is taken out. The fix was only read, and nothing was found.
