# A client that shut down its sending side got no replies, and most of its requests were dropped

**State:** fixed.

**How it showed.** Of 100 `INCR`s followed by `shutdown(SHUT_WR)`, 47 ran and none was answered (`ops/half_closed_client`).

**The cause.** The driver closed a connection at the end of its input.

**The fix.** The driver only tells the client port, which runs what has arrived, and finishes the connection when the replies are sent. The client may have gone altogether, so nothing waits long on its behalf.
A request whose slot is not ready gets `-TRYAGAIN` at once, and a blocking command that would have to wait ends the connection.

**The tests.** The two that begin with `a_client_that_has_hung_up` in `scatterback-commands`, and `a_client_that_shuts_down_its_sending_side_gets_all_its_replies` on real processes.

**The cost.** A plain close no longer cancels the requests that have arrived. A write that waits for the backups, or a `FLUSHALL`, goes on after its client has left, until a reply finds the connection closed.
The proxy and the Rust client therefore reset the connections that they give up.
