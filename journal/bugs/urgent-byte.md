# The proxy's byte of urgent data corrupted replies, or lost them

**State:** fixed, but for [what no server can tell](../../docs/guarantees.md#an-unanswered-write).

**How it showed.** On real processes, a client sent `INCR` and shut down its sending side while the master was paused. With `SO_OOBINLINE` it read a line feed before its reply. Behind a relay that uses Go's `io.Copy`, it got no reply at all.
Clients that wrote and closed at once lost all of 50 writes in that outage. In a burst without any fault, they lost 120 of 6,000.

**Cause.** [An earlier fix](half-closed-client.md) sent a byte of urgent data to tell a close from a half-close. That byte is a part of the TCP stream, and only some readers skip it. A client that it showed to have closed was given up after 250 ms, although it had never waited.

**Fix.** The proxy sends nothing but replies. It judges a hang-up by when it came, which the kernel records. One that comes straight after the last request is the end of the input, and the commands go on, unless the client has had no reply for 250 ms.
One that comes after a wait of 20 ms for a reply stops them. Between the two, or after a reset, they are stopped once one is held up for 250 ms. This also works behind a relay that passes on a close as a half-close.

**Tests.** `a_client_that_half_closes_at_once_gets_every_reply_after_an_outage_and_nothing_else`, `a_client_that_writes_and_closes_at_once_rides_out_an_outage` and `a_client_can_give_up_straight_after_some_of_its_replies`, in [giving_up.rs](../../crates/proxy/tests/proxy/giving_up.rs). Each was seen to fail.
On real processes, the cases above now get their exact replies and lose no write. So do `redis-cli --pipe`, `CLIENT REPLY OFF`, a blocked pop and a half-closed pipeline of 20,000, with no fault, a pause and a crash. TLS and Unix sockets were not tried there.

**Two faults of the first version.** TLS sends data when it closes, so a client that timed out within 250 ms seemed to have closed at once. And a busy proxy that read a request and its close together never stopped that request.
`the_farewell_of_tls_is_not_taken_for_a_last_request` and `a_client_can_give_up_before_a_busy_proxy_has_read_its_request` fail without their remedies. Over TLS, a half-close now counts as at once only if the proxy has never seen that client wait or pause.

**What remains, and why.** A close and a half-close send the same packets. Only data tells them apart, and RESP2 has nothing that can be sent before a reply. So each moment of hanging up must count as one or the other, and both mistakes remain.

- A client that half-closes after it has waited gets errors, as at a node. The test is `known_bug_a_client_that_shuts_down_its_sending_side_during_an_outage_gets_errors`.
- A client that closes straight after its last request is not stopped. Later writes through the same proxy wait for those that it has taken, but those through another do not. With `PATIENCE=0` and `PROXIES=2`, [the script](../../testing/reproductions/proxy/gone_client.py) had all 100 values replaced, and none with a patience of 30 ms.
  The test is `known_bug_a_client_that_has_closed_at_once_cannot_go_on_at_another_proxy`.

The byte had prevented both. We took it out because a reply must be exact, while a request without an answer may take effect at any later time.

**Attacked.** On real processes, clients half-closed behind seven kinds of pipeline, at four moments, over TCP, TLS and a Unix socket. The master was healthy, paused for 0.1 or 1.5 s, or killed. Every `OK` had its key, and no write that was refused had run.
No client hung or stayed counted, and those on the Unix socket got a reply to every request. On SIGTERM during an outage, open and half-closed clients of all three kinds got their replies, idle ones were closed, and the proxy exited with 0.
We found two faults. Each has a test that fails without its remedy.

- The kernel does not record when a reset came, so a client that waited and then reset its connection seemed to have left at once. Its writes went on for up to 250 ms. A reset now counts from when it is read (`a_client_that_resets_its_connection_after_a_short_wait_has_given_up`).
  So a proxy that stalls for 20 ms may drop the unanswered writes of a client that resets at once.
- While a command such as `WATCH` or `FLUSHALL` ran alone, any hang-up after 20 ms counted as giving up, even straight after a request. The requests behind it were dropped without a reply. The usual rule now applies there too (`a_client_can_end_its_input_while_a_command_runs_alone`).

Over TLS, a client that has waited 20 ms gives up by any half-close, even straight after a request. The documents did not say so. `a_flush_that_was_stopped_is_in_doubt` checks the error of a stopped flush again.

Those two remedies were attacked in turn, and nothing was found. Each test fails without its remedy. On real processes, half-closing loaders lost none of up to 20,000 writes, with a calm or a busy master.
Clients that had turned their replies off lost none by a close or a reset, also behind a `WATCH` and while the master was paused or died. One that wants replies and resets at once can lose what the proxy has not yet read, with or without the remedies. We used only plain TCP.
