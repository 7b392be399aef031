# A worker that has closed at the proxy takes the next job

**State:** fixed

**Found by** an independent test of the clients, with the script `closed_waiter_pops`.

**How it shows.** A worker waits in `BLPOP` or `XREADGROUP ... NOACK` within one slot, and closes while its proxy is paused or cut off from the node. The next job is popped for nobody.

**Cause.** The node pops for a blocked request without asking whether the proxy's client is still there.

**Fix.** [Offers](../offers-to-waiters.md) have since replaced it. The proxy names each attempt, and lists the living ones every 40 ms. One that the node has not heard of for 150 ms gets `-LATE` in place of an element.
The same now spares the jobs that the waiters of a proxy on a dead machine would have taken.

These were considered, and not built:

| design | what stands against it |
|---|---|
| The proxy waits first and pops afterwards, or the node asks it before it pops. | With no fault at all, a later `LPOP` could take what a blocked client has waited for. Holding the key meanwhile lets one paused proxy stall it once for each of its waiters. |
| The proxy puts the element back. | It could return after a confirmed `DEL`, and a group cannot be set back safely. |
| One lease for each proxy, which withdraws closed waiters before it renews. | A withdrawal must be repeated until it is confirmed, and can arrive before its waiter. A list of the living needs no memory on either side. |
| The node silently passes over a waiter until it is vouched for again. | If only the link for that fails, living waiters starve. After `-LATE` they ask again on their own links. |

Some window always remains, since a client may close between the pop and its reply. A term that began on arrival would fail after a cut, as the model `waiters` shows.

**Cost.** Each blocking pop has one more command before it, and each waiter takes about 650 bytes a second. The waiters of a proxy that stands still for over 110 ms can be passed over, and are all sent again. Neither was measured.

**Tests.** `a_proxys_waiter_takes_something_only_while_it_is_vouched_for` in the port, `a_waiter_that_is_refused_as_late_waits_on_in_its_place_and_is_vouched_for` in the proxy, `a_silent_proxys_waiter_takes_no_job` in the simulator, and `a_waiter_that_has_closed_at_a_paused_proxy_takes_no_job` on real processes.

**That passed over living waiters**, as an independent test of the fix found (`living_waiters_passed_over`). After a stall of 0.2 s, even the master's own, one push turned the whole line away, and trims then took seven of ten jobs. Keeping a waiter's keys for 200 ms did not help a proxy that stayed away for longer, and [claims](trim-passes-waiter.md) have replaced that.
A pop whose proxy had stood still beyond its timeout also got `-UNAVAILABLE` for that refusal, and now gets its time anew.
