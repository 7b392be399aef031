# Ordinary requests were refused as too large

**State:** fixed.

**How it showed.** Four requests within the documented limits got an error that no client retries
(`commands/needless_refusals`).

**Cause.** `SCAN` charged the worst case of matching for all that it had found. `KEYS` counted tombstones as keys.
`XADD` with `~` tried to trim 10,000 entries, whatever their size. During a recovery, asking ahead for a request's pages
was charged to that request.

**Fix.** A scan, also of a collection, stops early when matching may become costly, and is charged what matching really
took. An approximate trim goes on in steps while it can afford them. Asking ahead has a limit of its own. `KEYS` passes
over slots without keys, and counts a tombstone as an eighth of a key. If there are more than one turn can read, it collects names
over several turns, together with those of the keys that are written meanwhile. Its last turn looks them all up, so it
still shows one instant, and misses no key that is being renamed.

**Test.** `a_scan_returns_fewer_names_if_matching_them_is_costly`, `keys_is_answered_after_many_keys_were_deleted`,
`an_approximate_trim_removes_only_as_much_as_it_can_afford` and
`a_request_may_do_as_much_during_a_recovery_as_at_other_times` in
[`prices.rs`](../../crates/port/tests/port/prices.rs). `keys_is_answered_after_very_many_keys_of_a_slot_were_deleted`
and the two after it cover the several turns.

**Cost.** During a recovery, one request may take twice as long as at other times, and [is run again while it is held](held-request-runs-twice.md). The keys that are written
during a long `KEYS` count toward its limit of 30,000.

**Attacked.** Only by reading. A scan whose budget for matching runs out is refused, and never returns fewer names. A slot without keys is passed over only after it has been admitted whole, so no scan or flush skips one that is being replayed.

**Attacked, for `KEYS` over several turns.** Without the names that are written meanwhile, `keys_that_takes_several_turns_shows_one_instant` fails. On real processes, after two million deletions, 395 calls through the proxy each counted the right number of keys, while ten keys were renamed without pause and four nodes failed.
