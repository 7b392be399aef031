# A worker that has closed at the proxy takes the next job

**State:** open

**Found by** an independent test of the clients, with the script `closed_waiter_pops`.

**How it shows.** A worker waits in `BLPOP` or `XREADGROUP ... NOACK` within one slot, and closes while its proxy is paused or cut off from the node. The next job is popped for nobody.

**Cause.** The node pops for a blocked request without asking whether the proxy's client is still there.

**No fix has been built.** These were considered:

| design | what stands against it |
|---|---|
| The proxy waits first and pops afterwards, or the node asks it before it pops. | With no fault at all, a later `LPOP` could take what a blocked client has waited for. Holding the key meanwhile lets one paused proxy stall it once for each of its waiters. |
| The proxy puts the element back. | It could return after a confirmed `DEL`, and a group cannot be set back safely. |
| The proxy holds a short lease at each node, and withdraws closed waiters before it renews. The node passes over the waiters of a proxy without one. | Nothing known, and it is the one to try. It needs a new command, and leaves a window of one lease. |

Some window always remains, since a client may close between the pop and its reply.

**Test.** `known_bug_a_waiter_that_has_closed_at_a_paused_proxy_takes_the_next_job`.
