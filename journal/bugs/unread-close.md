# A write overtook those of a closed client at the same proxy, which was not reading that connection

**State:** partly fixed.

**How it showed.** The audit [probably met it once](gone-client.md). In [`proxy/unread_close`](../../testing/reproductions/proxy/unread_close.py), a client sends 2,000 writes while the master is paused, closes after 80 ms, and writes a newer value through the same proxy. The master then resumes.
At 24f71d60, 18 of 20 acknowledged values from a new connection were replaced, and 16 of 20 from one that was already open. Now none is.

**Cause.** Later writes wait for a departed client's only once the proxy knows that it has left. A connection is not read while its window is full, or while a command waits for its turn, and was then checked only every 50 ms.
If the outage ended within that time, the proxy also took more of its requests without another look. A busy proxy could serve another connection first even if it was reading this one.

**Fix.** All client sockets are in one `epoll` set that reports only closes ([closes.rs](../../crates/proxy/src/closes.rs)). Before a write is queued, the proxy notes the closes that have arrived, so the write waits for what those clients have left in its slot.
The runtime polls that set along with the sockets. So it already knows whether a close came before the first request of a read that had to wait, and only a pipeline needs a system call. A session that is waiting for replies judges its close at once, by the same rules as before.

**Tests.** `no_write_overtakes_those_of_a_client_that_has_closed_while_it_was_not_being_read`, `no_write_overtakes_those_of_a_client_whose_close_a_busy_proxy_has_yet_to_read` and `no_more_is_taken_from_a_client_that_has_given_up_just_before_an_outage_ends`, in [giving_up.rs](../../crates/proxy/tests/safeguards/giving_up.rs). Each fails without the fix.
On real processes, clients also closed or reset a TCP connection, or closed a Unix socket, behind four kinds of pipeline. When they left just before the master resumed, 63 of 96 newer values were replaced without the fix, and none with it. TLS was not tried there.
The audit's `gone-clients` passed in all of six runs, with seeds 7711 to 7713 and 7721 to 7723. That shows little, since it rarely meets this case.

**Cost.** There is one more system call for each connection, one for each close, and one for each read that brings a pipeline with a write. `strace` showed none for 500 single writes, and 500 for 500 pipelines of 16.
A client that half-closes after waiting 20 ms, while it is not being read, used to go unnoticed if its reply came before the next check. It now counts as having given up and gets errors, as the documents say.
A loader that half-closes is known to have left while its last requests are still in the socket, so other writes to a slot that it keeps busy can wait for those. Beside 200,000 writes to one slot, the longest wait there was 37 ms, and 38 ms without the fix, on a very busy machine. A larger socket buffer would make that longer.

**What remains, and why.** A write that the proxy has not yet taken is not waited for, and it still runs unless its client counts as having given up. When the same clients left up to 2 ms after the master resumed, so that they had often just been sent a reply, 16 of 96 values were replaced, and 34 without the fix. All 16 older writes were behind a `WATCH` or 600 reads.
The proxy does not know the slots of requests that it has not parsed. To wait for them, every write would have to wait, and so for any dead master that a departed loader is waiting for. To drop them would lose the writes of every `printf … | nc -N`.
Parsing a departed client's input ahead, and holding only the writes to its keys, could close this. We have not built that. The test is `known_bug_a_write_that_the_proxy_has_not_taken_replaces_one_through_the_same_proxy`.
