# Pipelined `CONFIG GET` with long patterns had a node declared dead

**State:** fixed.

**How it showed.** A read-only user stalled a node for a second (`security/config_patterns`).

**Cause.** Matching took a millisecond and was not counted, so 400 such requests ran in one turn. `SCAN` and `KEYS`
limited their matching, but did not count it toward the turn either.

**Fix.** All three count it. Besides, a turn now ends after 10 ms of processor time, whatever has been counted.

**Test.** `matching_patterns_uses_up_the_turn` in [`prices.rs`](../../crates/port/tests/port/prices.rs).

**Cost.** None.

**Attacked.** On real processes, with 131,000 empty patterns, with long classes, with a pipeline of 2,000 costly requests, and with costly patterns in `SSCAN`, `HSCAN` and `ZSCAN`. None held the node for over 11 ms of processor time.
Nor did any of some 160 other hostile requests and scripts hold it for over 60 ms. One way to stall a node was found, [outside any request](subscriptions-stall-node.md).
