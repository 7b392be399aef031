# The tests that changed with the doors' clocks

[The entry](../clocks-that-lag.md) says why. A second reading found the changes as strict or stricter, but for the row on writes that are left out. That was then mended, and it and the order within a pause have not been read again.

| test | before | now |
|---|---|---|
| The simulator's ledger: a client that closed at once | Any write within 20 ms could be undone, and any at all if its proxy had no clock yet. | An overwrite may not be, unless the cluster began at level 8. |
| A write at a trade's second key, without dates | Its order was not checked, since the simulated session claimed only the first slot. | The session claims both, and the order is checked, also between additions. |
| An overwrite at a proxy whose clock is behind the other's | It could be undone within that difference, up to 20 ms. | The same, up to what the nodes' crystals explain: 0.8 ms, or 12.5 ms where some are off by a 64th. Until both proxies have a clock, that bound holds for a client that closed at once. We first allowed nothing, and [that cannot be kept](../clocks-that-lag.md#what-no-server-can-tell-apart). |
| A write that is left out for a slightly earlier one | It was excused by twice a proxy's doubt beyond 20 ms, if it had any. | It is excused by what its own proxy's clock may have lagged when it was sent: a round trip of its questions, and any hidden pause that it had yet to make up for. The round trip is new, since the clocks now lag on purpose. We first allowed the worst lag and all pauses of the run, which a second reading found weaker. |
| The simulated proxies | Their pauses showed. | A quarter of them also hide pauses, once all their writes have dates. That redraws these seeds. At first all that came in a pause got the same date, which no kernel gives, and a write behind a full socket could follow a later one at its own proxy (seeds 10311, 11311 and 18936, and once `nor_does_one_that_has_waited_at_a_paused_master`). The dates now keep their order, a 1,000th as far apart. |
| The rig of the proxy's `doubts.rs` and `moves.rs` | A direct write took no time. | It takes 100 µs. Otherwise a proxy's next write was late once for it, and two scenes that count attempts met the wrong one. No assertion has changed. |
| Three tests of `Follower` | They demanded the middle of a round trip. | They demand its start, and that the clock never leads. |
| `a_slow_answer_makes_no_sign_of_life_later_and_counts_only_until_a_quick_one` | It demanded that a quick answer revises earlier dates. | That was the bug. `a_quick_answer_after_a_slow_one_reverses_no_two_dates` forbids it, and still demands that no date is too late. |
