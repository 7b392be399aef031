# Tests of scans, renamings and messages

| test | change | why it is as strict |
|---|---|---|
| `limit_a_scan_that_leaves_out_a_drained_master_misses_its_keys`, `known_bug_a_scan_that_pauses_for_long_misses_a_drained_masters_keys`, `limit_a_scan_from_the_same_address_as_one_that_was_told_misses_a_drained_masters_keys` | Replaced by `a_cluster_scan_that_leaves_out_a_drained_master_misses_none_of_its_keys` and the two after it. | It is no fix for `SCAN`: [no master can know](../direct-scans.md#what-no-master-can-know). The twins have the same faults and demand every key, with `CLUSTERSCAN`. |
| `known_bug_a_node_that_has_just_joined_cannot_be_scanned_without_a_coordinator` | It passes. | Only its name has changed, as for the other scripts of `walks.rs` nothing has. |
| `known_bug_an_element_stays_in_transit_if_a_loss_takes_its_note` | It passes, and also checks that the element is back in its source. | It demands more. |
| The client port's `maps.rs` | Its tests play the coordinator, and now say the new numbers. A plain change of the map comes with a ping that says that nothing was walked. | No assertion is dropped. One is new: a loss still counts for 30 s after the walks seem to have ended. The test of an old coordinator is now of 0.1.0, and its wait of 1 s comes after a first step, which must get the error too. |
| The proxy's `doubts.rs` | Each connection to the scripted node has its own connection to the real client port, which also gets `UNWATCH`. | They all shared one, so a watch could not be tested. |
| `a_subscriber_that_is_being_closed_does_not_get_its_channel_back` | The node's `missed` dismisses the subscriber, where a message without a stamp did. | Only development builds sent those. The race and the assertion are the same. |
| `a_subscriber_is_closed_once_if_a_message_without_a_stamp_may_come_twice`, `a_node_that_does_not_know_of_stamps_takes_subscriptions`, `scripts_whose_messages_an_old_node_cannot_withhold_are_refused_before_any_write`, `at_an_old_node_a_script_waits_for_the_earlier_commands`, `scripts_in_two_slots_are_refused_while_a_slot_could_go_to_an_old_node`, `a_node_says_that_all_can_withhold_messages_only_at_feature_level_4` | Deleted with their code. | They need a node from before 0.1.0, or a feature level below 4. |
| The comparison with Valkey | `HGETDEL` gets a wrong word or a wrong count, and no longer both at once. | Valkey 9.1.0 then names the count and 9.1.2 the word. Naming the count passes the own tests of both. |

## Review

A second reader compared `walks.rs`, `maps.rs`, `moves.rs` and the port's `messages.rs` with release 0.1.0's, and went by the names of the proxy's deleted tests.

- The three twins with `CLUSTERSCAN` do not replace the expected failures, whose command still misses keys in silence. They are accepted as limits, because the guarantees name all three cases.
- `a_recovery_of_other_slots_does_not_keep_a_master_from_being_scanned` and the others in `maps.rs` keep their assertions, and the test of the lost note demands more. Approved.
- The changes to `doubts.rs`, to the subscriber's race and to the comparison with Valkey were not compared.

## Second review

A third reader compared the port behind `doubts.rs`, the subscriber's race and the comparison with Valkey with release 0.1.0's. The first changes no assertion, the second keeps its own, and the third still tries each mistake by itself.
The later change to the test of an old coordinator in `maps.rs` adds an assertion. All are approved.
