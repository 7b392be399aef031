# An unread write was dropped if its new connection ended in a reset

**State:** fixed. An independent test of 88878fe3 found it.

**How it showed.** In `reset_drops_unread_write`, clients connect, write, and close with `SO_LINGER` 0. A proxy with TLS dropped 27 to 47 of 100 writes with no fault, and a plain node that stalled for 20 ms all of them. Now neither drops any.

**The cause.** The proxy's handshake failed when it could not send its tickets, although the client's part was complete. The node dropped a connection that was reset before it was accepted, since that is how a proxy recalls a link.

**The fix.** The proxy ignores failed writes during a handshake, and goes by what it can read. The node takes the address from `accept`, and reads such a connection. If that turns out to be a link, it ends at its `CLIENT NO-HOLD`.

**The tests** are `a_write_runs_although_a_reset_has_cut_off_the_tickets`, `a_connection_that_is_reset_before_it_is_accepted_is_read` and `a_link_that_was_reset_before_its_first_request_runs_no_other`.
