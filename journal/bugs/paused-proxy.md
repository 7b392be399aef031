# A close that got stuck behind a paused proxy let older writes replace a newer one

*The fix below has been replaced by [one rule](../late-writes-at-the-proxy.md).*

**State:** fixed, but for [what no server can tell](../../docs/guarantees.md#an-unanswered-write).

**How it showed.** While the proxy was stopped, a client sent 5,000 `SET`s, waited 1.5 s, closed, and wrote a newer value over another connection. The older value came back in 8 of 8 tries, as it did at `be3a1d5`.

**Cause.** The close was [stuck on the client's machine](half-closed-client.md). The proxy counts a silence only from when it has read a request, so it saw none, and ran both connections side by side.

**Fix.** The proxy notes every 25 ms, and at each read, that it is running. After a gap of 100 ms, the clients whose sockets are backed up get a head start of about 175 ms, during which the others' next writes wait (`pause.rs`).
By then a reply has brought a reset, or the pipeline has been silent for long enough to be doubted. The backed-up clients are not held or doubted for the pause, so it stops no loader of theirs.

**Test.** `no_write_overtakes_a_pipeline_whose_close_got_stuck_while_the_proxy_was_paused` fails without the fix. The first case now keeps its value in 8 of 8 tries.
With random pauses and clients, 20 of 385 values were replaced before, and 3 of 346 after. The one of those that we looked at had a pause of 95 ms.

**Cost.** An idle proxy wakes 40 times a second. After a pause, it makes one system call for each client. If one is backed up, other clients' writes wait, and so does what is behind them on their connections.
That wait counts toward giving up like any other. We paused a proxy for 110 to 300 ms twice a second, beside nine loaders that waited, half-closed or had their replies off. None of 1,412 loads got an error or lost a write.
A client with one write at a time then made 447 in place of 837, and its longest wait went from 0.30 to 0.73 s.

**Attacked,** on real processes on a busy machine, side by side with the build before the fix.

- *The wait stops innocent clients.* Beside a loader, clients sent three `INCR`s just after a pause, and half-closed 30 to 120 ms later. All 36 got `-UNAVAILABLE`, and none did before. None of 24 that half-closed within 5 ms did.
  With TLS and two pauses a second, 38 of 90 that half-closed after 50 ms were stopped, and none of 89 before. The test is `known_bug_a_client_that_shuts_down_its_sending_side_just_after_a_pause_of_the_proxy_gets_errors`.
  We keep the fix: this refusal is reported and has no effect, while the old bug replaced acknowledged values. Nor do we excuse the wait, since a client that did time out in it would then have its write run after it had gone on to another proxy.
- With TLS and those pauses, none of 569 loads of 3 to 20,000 writes that waited, half-closed at once or had their replies off got an error or lost a write.
- A proxy that ran for 15 ms in every 120 starved no writer, since each wait ends after seven pulses. A client with one write at a time made 22 in place of 107, and its longest wait went from 0.36 to 1.1 s. No load failed.
- On two busy cores, the proxy's `safeguards` passed 9 times, its `doubts` and `outcomes` 4 times, and the real `proxy` and `hanging_up` tests 4 times. The earlier tests of `safeguards` also passed 6 times with the proxy's thread stalled for 120 ms about twice a second.

**What remains.** A pause of under 100 ms is not noticed. The newer write does not wait if its own socket is backed up, since the proxy cannot tell which pipeline is older.
Nor does it if its client has hung up: all other writes wait for such a client, the backed-up one's too, so its wait would bring no reset.
The test is `known_bug_a_half_closed_write_overtakes_a_close_that_got_stuck_behind_a_paused_proxy`.
