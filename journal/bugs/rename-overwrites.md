# `RENAME` between slots overwrote acknowledged writes to the new key

**State:** fixed.

**How it showed.** `proxy/rename_overwrites`: `INCRBY` of the new key answered 150, `RENAMENX` answered 1, and the key held 100.

**Cause.** When the deletion of the old key failed, the proxy copied the value again with `RESTORE ... REPLACE`, unguarded.

**Fix.** A second copy is made under a `WATCH` of the new key, and only if that key still holds the first copy. If only the new key has changed, the old one is deleted. If both have changed, or the new one is gone, the old key stays and the answer is `-INDOUBT`.

**Test.** `a_second_copy_of_a_renamed_key_replaces_only_the_first`, in [doubts.rs](../../crates/proxy/tests/proxy/doubts.rs).

**Cost.** Two more round trips for each further copy. A key that others keep writing under both names can now end in `-INDOUBT` with both keys there.

**What would not do.** Merely skipping the second copy when the old value is unchanged lets two renamings in opposite directions delete both keys. Comparing the bytes of `DUMP` takes the copy of a large hash or set for changed, since its items come in another order.

**Attacked.** Pairs of clients renamed two keys onto each other over 600 times on real nodes, while connections were cut and two nodes were killed. Never were both keys gone. About one in six of those renamings ended in `-INDOUBT`, with the old key kept.
