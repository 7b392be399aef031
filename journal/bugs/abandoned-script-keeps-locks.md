# A long script kept its keys after its client had timed out and closed

**State:** fixed, from feature level 8 on

**Found by** an independent test of requests across slots, `abandoned_script_keeps_locks`.

**How it showed.** Another client's `SET` of one of the script's keys waited for over 30 s, and failed.

**The first cause** was that a node ended such a request only if a write waited for its *job*. Those who wait for a trade's locks were not counted, and may be at other masters.

**Its fix.** A lock notes that it has been in the way. When the home next prolongs the loan, the master answers `Wanted`, and the home counts that as a waiter. With `HOW=direct`, the `SET` then took 0.41 s. To end every trade whose client has given up would have been simpler, but the manual lets one finish that nobody waits for.

**The cost** is one new kind of message, which only trades that last over 10 ms cause.

**The second cause** is that the proxy keeps its own connection open, so the node never learns that the client has gone.

**Its fix.** A long script has a link to itself. When its client has given up, the proxy ends that link's sending side, and the node applies its rule for direct clients. Closing the link was not built: it would leave the script in doubt, and end those that nobody waits for.
As at a node, a client that waits, ends its input and still reads can now get `-LATE` for such a script.

**The tests** are `a_trade_whose_client_has_given_up_ends_once_another_request_waits_for_it` and `a_long_script_whose_client_at_a_proxy_has_given_up_ends_once_a_write_waits_for_it`.

**A write to another key of its slot ended the script too**, as an independent test of that fix found (`long_script_ended_by_stranger`). The node had the whole slot wait for the link, as for a departed client. A proxy keeps that order itself, so its link now holds only the script's keys. The test is `a_proxys_abandoned_script_is_ended_only_by_a_write_to_its_own_keys`.

**That mend left a gap**, which the next independent test found (`abandoned_script_blocks_trades`). A write across slots no longer ended such a script, and waited until `--job-time` was up, because a trade that a job's keys had turned away did not count as a waiter.
A job's reservations now note that, as a trade's locks do. The test is `a_trade_ends_a_proxys_abandoned_script`, which was the expected failure. A read across slots waits for such a job too, and so ends it as well.
