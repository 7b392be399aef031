# A client that closes without reading loses the end of its pipeline

**State:** fixed

An independent test of the proxy found it (`tail_lost.py`, in 0.4.0 too). A client sends `PING` and 200 `SET`s in one write, and closes. On a Unix socket 72 ran, in 16 of 16 rounds. Over TCP, 4 of 16 rounds lost some. None had been confirmed. We then tried a node, where 46 of 200 ran, in 6 of 6 rounds.

**The cause.** Both servers ended the connection as soon as a reply could not be sent, and dropped the input that they had not begun.

**The fix.** If the client has hung up without giving up, they discard its replies and go on. Its writes keep their place before later ones, as they did while no reply had failed. A client that has waited, such as a loader that is killed, still loses what has not begun. So does a proxy's link, whose reset is meant to stop its requests.

At first that included [its blocking pops](unread-pop-takes-element.md).

**The cost.** All that such a client has sent now runs, reads included, and later writes to its keys wait for it. Input that is still on its machine when the first reply gets there is lost as before, since its kernel discards that.

**The tests** are both called `a_client_that_closes_without_reading_has_all_of_its_pipeline_run`, for the proxy and for real nodes.

**A lead that did not repeat.** An independent test opened one connection for each unread `DEL` and `RPUSH`, while nodes were drained, restarted, paused and killed. During restarts, 11 such writes vanished at 2ae0add6, and 17 in a later build. With the fixes of 87fcd747, four runs with 62,000 in all lost none. We do not know the cause.
