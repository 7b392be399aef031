# Pipelined `CONFIG GET` with long patterns had a node declared dead

**State:** fixed.

**How it showed.** A read-only user stalled a node for a second (`security/config_patterns`).

**Cause.** Matching took a millisecond and was not counted, so 400 such requests ran in one turn. `SCAN` and `KEYS`
limited their matching, but did not count it toward the turn either.

**Fix.** All three count it. Besides, a turn now ends after 10 ms of processor time, whatever has been counted.

**Test.** `matching_patterns_uses_up_the_turn` in [`prices.rs`](../../crates/commands/tests/port/prices.rs).

**Cost.** None.
