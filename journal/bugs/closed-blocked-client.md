# An element was popped for a client that had long gone

**State:** fixed.

**How it showed.** A worker sent `BLPOP` with 100 kB of requests behind it, and exited. An element that was pushed 2 s later was acknowledged, and vanished (`ops/closed_blocked_client`).

**The cause.** A node read only 64 kB beyond a connection's front request, so it never came to the end of the input. The proxy did the same.

**The fix.** A blocked client is read without that limit, and at the end of its input it stops waiting. Its buffer counts against the limit for all connections.
Looking only at the socket's report of a close would not do, because the close does not arrive while the socket is full.

**The tests.** `a_blocked_client_is_seen_to_hang_up_however_much_it_has_sent` in `scatterback-commands`,
`a_pop_is_given_up_when_its_client_leaves_however_much_is_behind_it` in `scatterback-proxy`, and
`nothing_is_popped_for_a_client_that_left_with_a_long_pipeline_behind_its_pop` on real processes.

**The cost.** A client that sends so much behind a blocked request that it meets the limit on buffers is closed, where it used to be slowed down.

**Attacked.** The fix let one client have a node declared dead. It sent 125 MB of one oversized request behind a `BLPOP`, and another connection sent 60 MB. When they were woken, the node parsed all of that in one turn
of 692 ms, which was charged to nobody. The parser and the dry runs now look at 128 kB at a time, and each such step counts toward the turn.
`what_has_piled_up_behind_a_blocked_request_is_parsed_over_many_turns` failed before.
