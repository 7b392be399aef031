# One value that any client could write stopped every restore of a snapshot

**State:** fixed.

**How it showed.** A stream whose first entry had 65,000 fields, or nearly 1 MiB, passed `--dry-run`. Every `restore` then stopped there, with most other keys unloaded (`ops/restore_own_values`).

**The cause.** A collection was begun with a `RESTORE` of its first element, which costs more work than the `XADD` that wrote it. A lone entry was also always stored together with the stream's history, and the two did not fit one value.

**The fix.** All elements are added with the ordinary commands, and a lone entry that leaves no room for the history goes into a page. `RESTORE` refuses the entries that no `XADD` could write: those with the id 0-0, or with over 65,534 fields.
If the cluster still refuses a key, `restore` names it, goes on, and fails at the end.

**The tests.** `whatever_passes_the_check_is_loaded` and `a_key_that_cannot_be_written_keeps_no_other_out` on real processes, and `the_largest_entry_of_a_stream_may_be_its_first`.

**The cost.** With segments of under 100 kB, the check refuses a key that comes within 512 bytes of filling one, although a few of those would load.

**Attacked.** On real processes, `--dry-run` passed files that did not load. A large collection that named an element twice failed, and now keeps the last, as a small one does
(`a_large_collection_may_name_an_element_twice_as_a_small_one_may`). With small segments, so did a key that left no room for the receipt, and a large collection whose key was longer than a value may be. The check now reports those
(`a_long_key_that_passes_the_check_fits_a_small_segment`). By reading, a batch that met the limit on processor time failed its key, and it is now halved like one that is too large.
`restore` also [judged expiry by its own machine's clock](restore-own-clock.md).
