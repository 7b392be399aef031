# Under TLS, a close by `close_notify` was not seen

**State:** fixed. An independent test of 88878fe3 found it.

**How it showed.** Python's asyncio closes by sending `close_notify`, which we call the *goodbye*, and sends its FIN only when the server has answered. `redis.asyncio` does so at every timeout.
In `tls_close_is_not_seen`, timed-out writes undid 10 of 10 confirmed ones after a stall of a proxy or a cut link, 5 to 10 at a node, and 2 of 2 behind a slow script with no fault. In `tls_closed_worker_takes_job`, closed workers took 20 of 20 jobs. Now none does, in one run of each variant.

**The cause.** All that a door knew of a close came from the kernel, which takes a goodbye for data. A poll, a look and an acknowledged reply all counted as signs of life while the goodbye lay unread, and at a proxy even after it was read.

**The fix.** Under TLS, only a client's data and an empty socket show that it is there.

- A look that finds unread input shows nothing, so a late write waits until that is read. A node's poll counts only up to the oldest input that it has yet to read.
- Acknowledgements show nothing, since such a client goes on acknowledging.
- A read that comes to the goodbye reports a close, before its requests run.
- Linux gives unread data the date of a FIN that follows it. So the time for which the kernel has seen the client stay is taken off that date.
- A write has no grace. Its door may read a later write before the goodbye, and so cannot keep their order.

**What we considered, and did not build.** The framing of unread records could show a goodbye without decrypting it. But in TLS 1.3 it looks like any record of two bytes, and a library may send the `\r\n` after a large value in one.
Shutting down the socket's reading side would make the kernel report a goodbye once that is read, and does nothing for the time before.

**The cost.** A TLS client that only ends its input counts as closed, so its contested writes get `-LATE`. An unread write gives way to a later change of its key within 20 ms too.
A loader whose socket is full shows itself only by being read ahead, as under gVisor. On hot keys, more writes are repeated. We have not measured these.

**What remains, by reading.** The kernel counts a stay in ticks, so a goodbye, an overwrite and a FIN within one tick of a stall are in no known order.
A direct client's `FLUSHALL` that has begun spares newer keys only from when the node has read the goodbye, which can be a few turns later among over 256 busy connections.

**The tests** are the proxy's `goodbyes`, the runtime's `no_poll_vouches_for_a_client_whose_goodbye_is_unread_and_its_read_tells_of_the_close`, and `under_tls_only_input_and_an_empty_socket_show_that_a_client_is_there`.
The simulator and the models have no TLS.

**An independent test of the fix** found a regression and a gap.

- In `tls_stayer`, clients that stayed stalled for 30 s when buffer memory was short. A late write waited for unread input to be decrypted, which the door had no memory to read. It now gets `-LATE` at once, as behind a full socket.
  Those errors remain, and are a known issue. Heeding acknowledgements again would end them, but would let a client that has said goodbye undo confirmed writes. The test is `under_tls_no_write_waits_for_input_that_there_is_no_memory_to_read`.
- In `parked_goodbye_takes_job`, blocked workers that had said goodbye took up to 18 of 160 later jobs after a stall. Their sockets were at port threads, and the serving thread hears only of a FIN there.
  A TLS connection now comes back when it blocks. The test is `a_lent_client_is_to_be_taken_back_when_it_blocks_under_tls`.

**The errors of loaders** began when half of a proxy's buffer memory was in use, or three quarters of a node's. Those bounds came from the time when acknowledgements could stand in for the search.
Under TLS it may now go on to fifteen sixteenths, and no client takes more than it leaves. In `tls_stayer`, a proxy with over half in use gave 17,511 `-LATE` and now none. A node with 72% in use gives none.
With 24 loaders at a proxy of 64 MiB and nothing else, 88878fe3 gave 238, 1ab5973c 16,791, and now there are none. Each figure is from one run.
With 97% in use it still refuses three quarters, where 88878fe3 refused 28 writes (`known_bug_a_loader_under_tls_is_refused_when_no_memory_is_left`). Only reading can find a goodbye, and to wait for memory was the stall above.
The tests are `a_loader_under_tls_is_searched_for_its_goodbye_although_most_memory_is_taken` and the proxy's `so_has_a_loader_whose_input_takes_most_of_the_memory_that_is_left`.

**The direct flush** is still open (`known_bug_a_direct_flush_goes_on_while_its_goodbye_is_unread`). We worked out two fixes and built neither. To look at the client for each newer key never ends a step that has several hot keys.
To spare them and go again, as a proxy does, may not end in a large store, since a key is kept for the next pass for a second at most.
