# `DUMP` built a payload of hundreds of megabytes before it refused it

**State:** fixed.

**How it showed.** `DUMP` of a stream of 240 entries of 1 MB took 0.7 s, and its master was declared dead
(`commands/poison_dump`).

**Cause.** The payload was charged after it had been built, copied and summed.

**Fix.** The value's size is checked first, so nothing above about 20 MB is built.

**Test.** `a_payload_that_is_too_large_is_not_built` in [`prices.rs`](../../crates/port/tests/port/prices.rs).

**Cost.** None.

**Attacked.** On real processes, with `DUMP` of large lists, sets, hashes, sorted sets and streams, of long items and of millions of empty ones, and with `RESTORE` of compressed payloads that would grow to 500 MB. All were refused within about 20 ms of processor time.
