# Two fields of a hash get a node declared dead

**State:** fixed.

**Who found it.** An independent test of 88878fe3, with `guards/two_fields_kill_a_node`.

**How it showed.** After 128 `HSET`s of two chosen fields, one more with an older stamp held the serving thread for half a second.

**The cause.** The ring of recent writes chose a bucket by a hash with a fixed seed, so a client could put all 131,072 entries in one. Each of 1,024 fields then searched it, and was charged nothing.

**The fix.** Each process multiplies the hash by a secret number to find the bucket. The hash itself keeps its seed, since masters send each other those of a trade's fields.
A secret does not help against one name that many doors write. So a request that has met as many entries as the ring has makes one list of all rivals, and asks that. Every entry that it meets is charged to its connection's turn.

**What it cost.** A multiplication for each name, and a count for each entry that a search meets.

**The tests.** `a_bucket_that_has_all_entries_is_not_searched_for_each_name` counts the steps, and `names_that_share_a_bucket_under_one_seed_do_not_under_another` has the secret.
