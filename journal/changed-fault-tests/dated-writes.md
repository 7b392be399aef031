# Fault tests that changed with the dates of writes

[The decision](../abandoned-writes.md) replaced the master's memory of writes.

| test | change | why |
|---|---|---|
| `write_much`, in the port's `forgotten.rs` and the simulator's `late.rs` | It names 1,000 different keys, 140 times. It used to name one key 1,000 times. | A request now counts once for each key, so the old one no longer made the master forget. |
| `the_rest_of_a_transaction_skips_only_its_overwrites_of_overwritten_keys`, and the two tests of `finish_after` in `repeats.rs` | They are deleted. | Only proxies of release 0.3.0 sent such stamps, and those are refused. |
| `a_write_that_yields_replaces_no_value_that_the_master_has_forgotten`, `a_flush_that_leaves_a_key_does_not_say_ok_whether_or_not_its_write_is_remembered` | **Weaker for undated stamps.** They no longer demand that an untouched key which exists is written or flushed once the master has forgotten. The newer value must still stay. | That needed `forgotten.rs`, which is gone. `so_does_one_that_has_forgotten_them` and `a_flush_that_has_been_left_spares_what_is_newer` demand it of dated stamps. |
| `it_does_not_yield_to_a_forgotten_write_of_its_own_client` | It is now `it_does_not_yield_to_forgotten_writes_of_its_own_door`, in which the door's own writes fill the ring. | The same. `so_does_one_that_has_forgotten_them` has the old scene with dated stamps. |
| `known_bug_an_addition_follows_a_write_that_the_master_has_forgotten`, `known_bug_a_write_follows_a_deletion_that_has_left_no_trace` | Both are turned round in `so_does_one_that_has_forgotten_them`. | They are fixed. |
| `known_bug_an_unread_push_is_dropped_for_a_trim_that_has_removed_nothing` | It is turned round. | It is fixed. |
| the mutants `NeverYield` and `YieldOnlyToRemembered` | Twelve others take their place. | Their code is gone. |
| the simulator's audit of memory | It counts the bytes of dates. | Entries have them. |
| `a_copied_entry_tells_whether_it_was_part_of_a_transaction_only_from_level_4_on` | Its second half runs at level 8. | It compares bytes with those of level 1, which have no dates. |
| the model `late` | It is new. | The old one had one write and no dates. |
