# A client that shut down its sending side got no replies, and most of its requests were dropped

**State:** partly fixed.

**How it showed.** Of 100 `INCR`s followed by `shutdown(SHUT_WR)`, 47 ran and none was answered (`ops/half_closed_client`).

**The cause.** The driver closed a connection at the end of its input.

**The fix.** The driver only tells the client port, which runs what has arrived, and finishes the connection when the replies are sent. The client may have gone altogether, so nothing waits long on its behalf.
A request whose slot is not ready gets `-TRYAGAIN` at once, and a blocking command that would have to wait ends the connection.

**The tests.** The two that begin with `a_client_that_has_hung_up` in `scatterback-commands`, and `a_client_that_shuts_down_its_sending_side_gets_all_its_replies` on real processes.

**The cost.** A plain close no longer cancels the requests that have arrived: they run at once, or are refused. A client that half-closes can get `-TRYAGAIN` for its last writes during a backlog, and cannot finish a long `FLUSHALL`.
The proxy and the Rust client reset the connections that they give up.

**Attacked.** The first fix let a closed client's work go on for up to 30 s. On real processes, a `FLUSHALL` whose client had closed deleted a key that was written and acknowledged afterwards.
In the port's tests, a write that was held for a backlog, or that waited behind its connection's unsaved writes, replaced the client's next write. Now nothing waits once the input has ended, but for 100 ms
for `confirm-lease`, and a flush stops with an error. `a_flush_whose_client_has_left_deletes_no_later_write`, `a_write_that_was_held_when_its_client_left_...` and `nor_does_a_write_that_waited_...` failed before.
`a_connection_that_is_given_up_is_reset` covers the reset. As before, a close behind more than 64 kB of requests is seen only when those have been read.
Over TLS, on real processes, 20,000 requests were all answered after each kind of half-close. But a client that ended only its TLS session, and not its socket, never saw the connection close.
The end of a session now ends the input (`the_end_of_the_session_ends_the_input_although_the_socket_stays_open`).

A second attack found that a write could still wait behind 8 MB of replies that were kept back for an unsaved write, and then replace the client's next one. Such a connection's remaining writes now get `-TRYAGAIN`.
`no_write_runs_late_behind_large_replies_that_waited_to_be_saved` fails without the fix; we did not try it on real processes. Nine kinds of odd input, piled up behind a blocked request, did not make the parser spin
(`odd_input_that_has_piled_up_is_parsed_to_its_end`). By reading only, we found nothing in the end of a TLS session.

**What remains.** A write can still run late if the close is behind more than 64 kB of waiting requests (`known_bug_a_write_runs_late_if_the_close_is_behind_many_waiting_requests`).
Asking the kernel whether the peer has closed would not be enough, since TCP sends the close only after all of the data. We have not tried a fix.
