# A very long key was hashed again for each member, without charge

**State:** fixed.

**How it showed.** `ZADD NX` of 6,000 members to a key of 2 MB took 3.5 s (`commands/poison_long_key`).

**Cause.** Each change writes the collection's key, and finding that among the request's writes hashes all of it. A
key's length was checked only at the append.

**Fix.** Each read and write of a key is charged for its bytes beyond 128. Refusing keys over 65,535 bytes at once would
not have been enough, since the longest lawful key costs too much as well.

**Test.** `a_long_key_is_charged_each_time_that_it_is_written` in
[`prices.rs`](../../crates/port/tests/port/prices.rs).

**Cost.** A request can make fewer changes under a key of kilobytes: about 500 under the longest.

**Attacked.** On real processes, with keys of 100 bytes to 4 MB, in `ZADD NX` and `HSET` of 60,000 items, and in scripts that loop over `EXISTS`, `XADD` and `RENAME`. The longest held the node for 39 ms of processor time.
