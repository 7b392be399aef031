# Tests of lost commits, accepted losses and full disks

| test | change | why it is as strict |
|---|---|---|
| `deleting_keys_frees_full_disks` | It asserted that no disk counts as nearly full after the deletes. It now asserts that each has room for 32 segments, and still that a write is taken. | That is what "not nearly full" meant. A disk now also [keeps room for a restart](../full-disks.md#a-crash-on-full-disks), which the fullest of these disks of 60 segments lacked in one seed. |
| `known_bug_a_log_that_began_after_a_lost_takeover_is_served` | It passes, and sets the observer's map back together with the store. | The observer ignored the new maps, whose versions it had seen. The assertion is unchanged. |
| `known_bug_after_very_many_takeovers_the_id_of_a_forgotten_assignment_is_used_again` | Replaced by `a_log_whose_node_may_have_forgotten_a_lost_assignment_dies_with_the_takeover`. | The id is now used again on purpose. The new test checks [what makes that harmless](../lost-commits.md#assignments). |
| `known_bug_a_deletion_outlasts_the_rest_of_its_transaction` | Replaced by `a_loss_can_leave_no_trace_of_a_transaction_that_deleted_a_key`. | It is no fix. The new test shows that the same scene leaves the same bytes as a sound log, so no check can meet the old demand without withholding every key. |
| `known_bug_a_tombstone_outlasts_a_key_that_its_transaction_made` | Replaced by `a_loss_of_the_key_that_a_transaction_made_looks_like_its_later_deletion`. | It is no fix. What survives is the same as after a later `DEL`, where that answer is right. A check could withhold the deleted key in both cases, but only while the tombstone exists, so nothing more could be promised. |
| `known_bug_a_transaction_from_below_feature_level_4_is_left_half_applied` | Deleted. | It is no fix. `a_copied_entry_tells_whether_it_was_part_of_a_transaction_only_from_level_4_on` shows that those entries do not have the information. |

The last three now stand in [the guarantees](../../docs/limits.md#accepted-loss).

## Review

A second reader compared each test with release 0.1.0's.

- The lost log's test keeps its assertion. The test of the forgotten assignment checks the new rule's mechanism, and no lost write, which is as much as the old one did.
- `deleting_keys_frees_full_disks` is weaker on the flag and the same on the room. A write is still demanded. Accepted.
- The three of accepted losses are limits, and no fixes, as the table says. The first shows equal bytes. The second shows only equal tombstones, and so proves less. Accepted, since the guarantees name both.
- Not listed above: two unit tests in `fences.rs` went with the fence on a range of ids. Accepted.
