# Two members with one hash made `SADD` take quadratic time

**State:** fixed.

**How it showed.** `SADD` of two such members, 30,000 times each, took 3 s (`commands/poison_collision`).

**Cause.** A set's order has 52 bits of a hash whose key is public, so a pair that collides is found in seconds. Each
repeat was compared with all earlier items of its hash.

**Fix.** It is compared only with the different names of its hash. Finding even four such names takes some 2^40 tries.

**Test.** `repeats_of_members_whose_hashes_collide_cost_no_more_than_others` in
[`prices.rs`](../../crates/port/tests/port/prices.rs).

**Cost.** None.

**Attacked.** On real processes, the pair was repeated in runs and alternately, in `SADD`, `SREM`, `SMISMEMBER`, `HSET`, `HDEL`, `ZADD` and `ZREM`, on new and on large collections, and in unions. None held the node for over 25 ms of processor time, and the two members stayed apart.
