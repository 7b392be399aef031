# A clean stop of the proxy made Lettuce apply writes twice

**State:** partly fixed.

**How it showed.** An independent test of 88878fe3 found it (`lettuce_proxy_stop_doubles`). 19 stops gave 207 to 1,259 extra `INCR`s, and no error. With `HOW=multi`, half a transaction was applied in one run of three.

**Cause.** The proxy closed once the client's kernel had acknowledged the replies. The client's next write drew a reset. Lettuce then dropped the replies unread, and sent their commands again.
The proxy also closed between `MULTI` and `EXEC`, and Lettuce sent the rest of the transaction by itself.

**Fix.** After its last reply, a proxy that stops ends its output and discards input until the client closes, for at most a second. It also waits half a second for the rest of a transaction, or for one that follows a `WATCH`. In 19 stops under 2.0 million `INCR`s, none counted twice.

**Not chosen.** To wait for every client's close. A pool looks at an idle connection only when it next needs it, so each stop would take the whole timeout of 30 s, without a listener.

**What remains.** A client that stands still for over a second with unread replies, and then writes twice before it reads, still meets the reset. The proxy cannot tell it from an idle one. `known_bug_a_proxy_that_stops_resets_a_client_that_stands_still` shows that.

**Test.** `a_proxy_that_stops_resets_no_client_that_has_yet_to_read_its_replies` and `a_proxy_that_stops_waits_a_moment_for_the_rest_of_a_transaction`, in [stopping.rs](../../crates/proxy/tests/proxy/stopping.rs).

**Cost.** A stop takes up to a second longer if a client has just had a reply and does not close. An open transaction can add half a second.
