# A client that shut down its sending side got no replies, and most of its requests were dropped

**State:** fixed, as far as a server can. [One rule](../late-writes.md) has replaced the fix that is described here.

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
`a_connection_that_is_given_up_is_reset` covers the reset.
Over TLS, on real processes, 20,000 requests were all answered after each kind of half-close. But a client that ended only its TLS session, and not its socket, never saw the connection close.
The end of a session now ends the input (`the_end_of_the_session_ends_the_input_although_the_socket_stays_open`).

A second attack found that a write could still wait behind 8 MB of replies that were kept back for an unsaved write, and then replace the client's next one. Such a connection's remaining writes now get `-TRYAGAIN`.
`no_write_runs_late_behind_large_replies_that_waited_to_be_saved` fails without the fix; we did not try it on real processes. So could one behind replies that waited for a message's delivery, after `CLIENT ORDERED ON` (`nor_behind_large_replies_that_waited_for_a_message_to_be_delivered`). Nine kinds of odd input, piled up behind a blocked request, did not make the parser spin
(`odd_input_that_has_piled_up_is_parsed_to_its_end`). By reading only, we found nothing in the end of a TLS session.

**A close behind unread requests.** A node reads only 64 kB ahead, and so found such a close late. The proxy went on retrying a closed client's writes for 30 s, however few they were.
On real processes of 3f21284, with the backups paused, the closed client's `SET` replaced its next one in all six cases: at a node with and without TLS, and at the proxy, each with 130 kB and with full sockets.

- The driver now tells the port as soon as the kernel has the close (`EPOLLRDHUP`). If the connection has had no reply for 100 ms while a request waited, none of its writes runs.
- A close can also be stuck on the client's machine, behind data for which the node's socket has no room. But a closed socket answers any data with a reset. So after a second without a reply, a connection with unread input
  writes again only 100 ms after its next reply. If it has none to send, its first write gets `-TRYAGAIN` (`stall.rs`).
- The proxy takes a client that hangs up after 250 ms without a reply to have given up. It begins and repeats none of its writes, and has the nodes refuse those that they hold (`CLIENT WITHDRAW`). It waits for a reset as a node does.
  It stops a flush by resetting the links that carry it, which may lose the same user's messages that wait behind it. Only a transaction that has begun on several slots is finished. [A later fix](gone-client.md) covers clients that close sooner.

The tests are `no_write_runs_late_if_the_close_is_behind_many_waiting_requests` and those after it in the port's `blocking.rs`, `no_write_runs_after_a_close_that_is_behind_unread_requests` on real processes, and `stopping.rs` of the proxy.
With the fix, the new value was kept in all six cases.

It costs a deep pipeline a pause of 100 ms after each stall of over a second, and at a node perhaps one `-TRYAGAIN`. A client that shuts down its sending side during a stall at a node has its remaining writes refused, and they may be megabytes.
A node of release `8b5a952` does not know `CLIENT WITHDRAW`, and may still run the one attempt that it holds.

**Attacked again.** That fix had brought in three bugs. Each has a test that fails without its remedy.

- The proxy took any late hang-up for giving up. A bulk loader that shut down its sending side during an outage got `-INDOUBT`, and one that had sent `CLIENT REPLY OFF` lost its writes without a word.
  Now a client that awaits no reply has not waited (`a_client_that_wants_no_replies_loses_no_write_by_closing_during_an_outage`). For any other, the proxy sent a byte of urgent data, which [did more harm, and was taken out](urgent-byte.md).
- A script whose messages the proxy had withheld could be stopped between its writes and its messages. Its messages now go out if it has answered (`a_script_that_has_run_publishes_although_its_client_has_given_up`). Until then it can still be stopped (`a_pipelined_script_that_has_not_run_stops_when_its_client_has_given_up`).
- After a stall, a node waited to send a reply before it wrote again. A client that reads nothing until it has written all then hung for good. A socket with unread replies closes with a reset, so such a client is now spared
  (`a_client_that_has_left_its_replies_unread_is_not_waited_for`, and `a_client_that_writes_all_before_it_reads_gets_through_a_stall` on real processes).

We also took out the withdrawal, the wait for a reset at the proxy, and the refusal behind a message's delivery, and each one's test failed. The test of the stopped flush passed without its fix, because a silent link is reset after 5 s anyway.
With less time allowed, it failed with the fix too. Closing a link took effect only with its next reply, so the flush went on, and could delete the client's next writes. A link that is closed is now reset at once.

**What remains, and why.** Take a client that has filled both sockets while its first write waits. In one history it goes on waiting, and in the other it closes. The close is queued behind its data, so the server's machine gets the same packets in both.
They part only if the server reads all that was sent, for which no amount of memory is enough, or sends data, which can only be a reply. A reply to the first write either follows its effect, or refuses it.
So a server that never runs the write late in the second history must refuse it in the first, whenever a deep pipeline has waited at all, and that would end backpressure.
A late write does no harm if it runs before the newer one, and after a wait of 100 ms [a node now sees to that](precedence.md). The proxy promises not to refuse, so it goes on with the writes that have begun.
After 100 ms of silence, later writes to their keys through that proxy wait for them (`no_write_overtakes_one_that_has_begun_if_its_clients_close_may_be_stuck`, which fails without that). That costs others a wait for one batch of a deep pipeline, on the same key and only during a stall.
It leaves out a write that spans slots or names no key, for which healthy keys would wait on a dead master. For the same reason it leaves out the queued writes, which are held back until a reply has shown that the client is still there.
The tests are `known_bug_a_write_runs_late_if_a_close_stays_on_the_clients_machine_for_under_100_ms` and `known_bug_a_write_is_sent_again_while_the_close_is_still_on_the_clients_machine`.
These waits count from the last reply. A client that reads a reply after a long wait, and closes within about 100 ms, has answered it with no reset, so its writes go on like those of a client that has not waited.
A close that comes at once looks like a half-close, whose requests must be served. So does any close to a server whose own process was paused. A reset or a withdrawal takes time to arrive.

**A shorter silence at the proxy.** The queued writes were held back only after a second of silence. On real processes, with a master paused for 230 ms, a stuck close then had 20 of 20 newer values replaced.
To hold them back after 100 ms for every deep pipeline prevented that, but did harm. Of 40 clients that half-closed 50 to 90 ms after a pause of 170 ms, all were stopped, and none had been before.
When the hold did not count as silence, none was stopped. But 40 clients that closed at that moment, and went on at another proxy, then all had their values replaced. We kept neither version.
The hold now begins after 100 ms only if unread input takes half of the socket's memory, and the client wants replies. A close cannot be stuck behind a closed window before that, and none can arrive while the socket is full.
With that, none of 40 values was replaced, and of 80 clients of each other kind, none was stopped or lost its value. The test is `nor_does_one_after_an_outage_of_less_than_a_second`, which fails without the fix.
It costs such a pipeline a pause of 100 ms after each stall of 100 ms. `redis-cli --pipe`, `CLIENT REPLY OFF` and half-closing loaders of up to 150,000 writes got no error and lost no write, with no fault, repeated pauses and crashes. Side by side on a busy machine, they took about as long as before.
A client that half-closes during that pause, while its socket is between half full and full, can still be stopped by it.
Someone who did not write that change tried it with and without TLS, with a master paused for 240 ms. None of 40 values was replaced behind a stuck close, and all were before.
Clients that had sent 2,200 writes, and half-closed about 60 ms after that pause, were all stopped, unless they did so straight after a request and without TLS. None was before, and none with 700 writes.
With random pauses of 100 to 250 ms, 3 of 72 TLS loaders that half-closed were stopped, 6 before the change, and 2 at be3a1d5. Those that had their replies off or stayed open were all served, as were those without TLS.
A pause of the proxy itself is not seen as a silence, so a stuck close replaced a value after one of 1.3 s, with and without the change. That is now [partly fixed](paused-proxy.md).
In 350 random trials of other faults, one stuck close replaced a value although its client then had no reply for 370 ms. It had only 39 kB left to send, so its close may have arrived soon after the newer write. We could not repeat that.
A proxy that stalled for the whole silence could also hold back the oldest write, and so wait for ever for a reply. We found that by reading (`a_write_whose_turn_has_come_does_not_wait_for_a_doubt_that_only_its_reply_can_end`).

None of this breaks linearizability, under which a request without an answer may take effect at any later time. Valkey does the same: when we stopped its process, closed a client with 110 kB of `SET`s and wrote the key over another connection, the closed client's value was the one that stayed. Under `CLIENT PAUSE`, during which it reads on, the new one stayed.

**The node's side, attacked.** On real processes with a paused backup, a client left up to 20 MB of replies unread, or read them late, and closed behind a deep pipeline. The next client's value stayed in all 12 cases, and in 5 on 3f21284.
We took out the wait for a reset, the notice of a hang-up in the driver and in the port, and the exception for unread replies. A test failed for each.
