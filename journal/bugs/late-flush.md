# A FLUSHALL that the proxy had answered ran again later, and deleted newer writes

**State:** fixed.

**How it showed.** The network held one connection for over 5 s. The proxy repeated the flush on another and answered OK, and then the first attempt arrived (`proxy/late_flush`). A `PUBLISH` came late in the same way (`proxy/message_order_late`).

**The cause.** Closing a connection does not recall its bytes. `FLUSHALL`, `CONFIG SET` and `SCRIPT FLUSH` were repeated as if they had no effect. The Rust client did the same with `call`, and `call_node` said `NoEffect` of a lost one.

**The fix.** These commands and `PUBLISH` go on a link that has joined a series with `CLIENT FENCE`, and only once the node has answered that, so a node need remember nothing of closed connections. A later link closes the earlier ones, and so does the end of the node's incarnation.
After a lost attempt the proxy goes on only when that very node has answered a new fence, or has left the map. Otherwise it answers `-INDOUBT`. The Rust client says `Unknown`, and does not repeat them.

**The tests.** The three tests of lost attempts in `crates/proxy/tests/proxy`, the two of fences in `messages.rs` of the tests of `scatterback-commands`, and the client's `a_flush_whose_answer_is_lost_stays_in_doubt`.

**The cost.** A new command, and one more connection to each node that gets such commands, with one round trip when it opens. At a node of release `8b5a952`, every lost attempt ends in `-INDOUBT`. A `PUBLISH` whose node dies is answered only at the verdict.

**Attacked.** On real processes, a relay held back 30 attempts at `FLUSHALL` for up to 7 s while 35 nodes were killed, stopped or paused. All 70 flushes left no key, and deleted none that was written after their reply. `a_link_that_is_given_up_is_reset` now shows that the proxy resets a link that it gives up.
