# A long script kept its keys after its client had timed out and closed

**State:** open at the proxy. It is fixed for clients that connect to nodes, at feature level 8.

**Found by** an independent test of requests across slots, `abandoned_script_keeps_locks`.

**How it showed.** Another client's `SET` of one of the script's keys waited for over 30 s, and failed.

**The first cause** was that a node ended such a request only if a write waited for its *job*. Those who wait for a trade's locks were not counted, and may be at other masters.

**Its fix.** A lock notes that it has been in the way. When the home next prolongs the loan, the master answers `Wanted`, and the home counts that as a waiter. With `HOW=direct`, the `SET` then took 0.41 s. To end every trade whose client has given up would have been simpler, but the manual lets one finish that nobody waits for.

**The cost** is one new kind of message, which only trades that last over 10 ms cause.

**The second cause** is that the proxy keeps its own connection open, so the node never learns that the client has gone. No fix has been tried. The proxy would have to close that one link without sending the request again, and let later writes pass it only once its stamp has run out.
Meanwhile `SCRIPT KILL` ends such a script, and so does `job-time`.

**The tests** are `a_trade_whose_client_has_given_up_ends_once_another_request_waits_for_it` and `known_bug_a_long_request_goes_on_after_its_client_at_a_proxy_has_given_up`.
