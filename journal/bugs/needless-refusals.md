# Ordinary requests were refused as too large

**State:** partly fixed.

**How it showed.** Four requests within the documented limits got an error that no client retries
(`commands/needless_refusals`).

**Cause.** `SCAN` charged the worst case of matching for all that it had found. `KEYS` counted tombstones as keys.
`XADD` with `~` tried to trim 10,000 entries, whatever their size. During a recovery, asking ahead for a request's pages
was charged to that request.

**Fix.** A scan, also of a collection, stops early when matching may become costly, and is charged what matching really
took. An approximate trim goes on in steps while it can afford them. Asking ahead has a limit of its own. `KEYS` passes
over slots without keys, and counts a tombstone as an eighth of a key. **It is still refused if the slots that have keys
also have over 240,000 tombstones.**

**Test.** `a_scan_returns_fewer_names_if_matching_them_is_costly`, `keys_is_answered_after_many_keys_were_deleted`,
`an_approximate_trim_removes_only_as_much_as_it_can_afford` and
`a_request_may_do_as_much_during_a_recovery_as_at_other_times` in
[`prices.rs`](../../crates/commands/tests/port/prices.rs). What remains is
`known_bug_keys_is_refused_after_very_many_keys_of_a_slot_were_deleted`.

**Cost.** During a recovery, one request may take twice as long as at other times.

**Tried.** The index does not tell a tombstone from a key, so each must be read, and one turn cannot read any number.
Going on in later turns would end the refusals, but `KEYS` could then miss a key that is being renamed, and an error is
better than that.

**Attacked.** Only by reading. A scan whose budget for matching runs out is refused, and never returns fewer names. A slot without keys is passed over only after it has been admitted whole, so no scan or flush skips one that is being replayed.
