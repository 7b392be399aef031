# The Rust client's `XREAD BLOCK … $` skipped entries

**State:** fixed

**Found by** an independent test of [the fix for blocking commands](rust-blocking-commands.md), `rust_xread_skips`.

**How it showed.** An entry was confirmed 1 s into a wait of 16 s, and the reader got nil, after 5 of 5 crashes of its master.

**Cause.** The retry sent `$` again, which by then stood for the new entry.

**Fix.** `Client::call` first reads the streams' last ids in one transaction, as the proxy does. The two share the code that finds them. `try_call` and `call_node` send only once, and need none of it.

**Cost.** One more round trip, and a copy of each stream's last entry. If that read itself meets a failure, the wait begins when it is answered.

**Test.** `a_blocked_read_of_streams_is_sent_again_with_the_ends_that_it_began_at`.
