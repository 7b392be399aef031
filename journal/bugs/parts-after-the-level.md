# Just after the level was raised to 7, a proxy could show half of a request

**State:** fixed.

**Who found it.** A developer, during [the work that was never released](../unreleased-features.md). The fix is ported from there.

**How it showed.** Below level 7 a proxy cuts `MGET` and `DEL` by slot, and it learns of a new level by asking every second. Meanwhile another proxy's `MSET` could come between two parts.

**The fix.** The parts go on connections that have said `CLIENT PARTS ON`, and a node at level 7 refuses them. The proxy then sends the command whole. A node below that level lends no key, so no part can see such a request.
Asking more often would only narrow the window. The proxy also tries again if a node has yet to hear of the level.

**What is left.** A `DEL` that some nodes have begun below the level ends in parts. Nodes of 0.4.0 refuse no part, so upgrade them before raising the level.

**The cost.** Below level 7, a proxy has further connections to each node.

**The tests.** `a_proxy_that_has_not_heard_of_the_new_level_shows_no_half_of_a_trade`, and the two after it.
