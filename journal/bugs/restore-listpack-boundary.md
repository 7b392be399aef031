# A stream's value of 16,378 bytes was imported wrongly, and Valkey 9.1 could not load our snapshot of it

**State:** fixed.

**How it showed.** From a file or a `DUMP` of Valkey 9.1, the value after it changed, or the whole was refused (`ops/restore_listpack_boundary`, `security/listpack_boundary`).

**The cause.** Such an element takes 16,383 bytes. Redis 7 writes that size after it in three bytes, and Valkey 9.1 in two. We knew only the first form, and skipped the size without checking it.

**The fix.** Both forms are read, and every element's size is checked. Snapshots have Valkey's form. So has `DUMP` from feature level 4 on, and not before, because a proxy gives its payload to other nodes.

**The tests.** `a_stream_value_of_16378_bytes_is_read_in_both_forms_and_written_as_valkey_does` in `scatterback-rdb`, and `a_dump_is_in_valkeys_dialect_only_once_every_node_can_read_that`.

**The cost.** No bytes are valid in both forms. Redis 7, Valkey before 9.1 and our own releases up to `8b5a952` cannot load a new snapshot that has such a value, and those releases may misread it.

**Attacked.** Streams, lists, hashes and sorted sets with values of 16,370 to 16,391 bytes went from a file of Valkey 9.1 into a cluster, and through a snapshot back into Valkey, unchanged. A size never begins with a zero unless it is padded, so the reader cannot mistake one form for the other. Nothing was found.
