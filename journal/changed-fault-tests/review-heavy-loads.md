# A second reading of the tests that changed after 49fe681a

A reader who wrote none of the changes compared every existing test and checker with that of 49fe681a, up to 958b9133. The verdicts come from reading the differences, and no test was run for them.
No mutant was removed, and no test is newly ignored.

## Weaker

| test | how |
|---|---|
| `a_library_outlives_random_faults` ([recorded](short-answers.md)) | It failed, and the test changed, not the system. No storm was allowed to meet a known limit, and now four of twelve are. At first any number was, which was mended after this reading. Whether such storms have become more frequent since 49fe681a was not measured, though the proof has become warier of damaged files. |
| The two scripts that now use `Fate::TooLarge` ([recorded](narrow-links.md)) | Their fault lasted for ever, and now ends after one stall, because the simulated network acts out the driver's cure. They still bound what that stall costs. Only the tests on real sockets show the cure, and those allow 30 s. Both scripts were expected failures, so nothing that passed is lost. |
| `known_bug_a_master_whose_probes_pass_keeps_its_slots_without_a_majority` ([recorded](narrow-links.md)) | It is deleted, though the coordinator's rule is unchanged and would still fail it. Its usual cause is cured. No test covers a link that passes probes and drops even the narrow packets. |
| The check that the level is not raised beside an old node ([recorded](lagging-masters.md)) | It is slightly weaker, with need: a late `Done` cannot be told from this request's. A level that is wrongly raised still fails it. A wrong `Done` alone does not. |
| `batches_of_changes_keep_a_sorted_set_right_and_its_pages_filled` (not recorded before) | Old pages get 100 ms to be freed, since the sweeper now gives way to clients. The bound is the same. |
| The storms' pauses (not recorded before) | In the quarter of the seeds that have port threads, a third of a node's pauses now stall only one thread. So nodes get about a twelfth fewer whole pauses, and a new kind of fault in their place. |

## Mended after this reading

| test | what was weaker | now |
|---|---|---|
| `the_requests_of_evicted_clients_count_against_the_limit_on_memory` ([recorded](proxy-limits.md)) | It stopped at half of the limit, and so evicted nobody. | `an_evicted_clients_request_stays_charged_until_its_node_answers` demands one eviction, and bounds the bytes. |

## As strict as before

| test | why |
|---|---|
| Those of [a whole read](gathered-writes.md) | The nodes see the same requests, and the assertions stand. The write that wants no reply must still run exactly once after the outage. |
| `a_write_behind_input_that_stands_still_is_refused_at_the_timeout` ([recorded](proxy-limits.md)) | Only the cause of the standstill differs. |
| The commit that runs out of memory, and `Fixture::owner` ([recorded](granting-room.md)) | The demands are unchanged. Only an owner answers `-TORN`. |
| The allowances ([recorded](granting-room.md)), the write that changes nothing, and the nameless client ([recorded](lagging-masters.md)) | They demand the new behaviour as exactly as they did the old. The allowances must now outlast a coordinator too. |
| The expected failures that were only renamed | Their steps and limits are unchanged. |
| `a_waiter_of_another_type_holds_up_no_removal`, `other_writes_wait_together_unless_they_would_make_a_job` (not recorded before) | They replace expected failures whose fixes have new words in the protocol. They keep the old commands, and demand both outcomes. |
| `known_bug_segments_are_read_again_for_warm_heirs_that_are_only_behind` ([recorded](short-answers.md)) | It tries eight seeds, where it tried one. A fix must now pass them all. |
| The tests of `outlet.rs` and `send_thread.rs` | They went with their code. |
| The scripts that withhold a seal, and the readers of maps | They match short seals and packed maps too. |

## Stricter

- The order of messages has no excuse any more.
- `zombie_opens_a_head_where_it_is_not_sealed` also reads at the heir.
- The jury's model has a further property and two flaws. That of trades lets reads pass a long trade's lock, and has a flaw for it.
- Three seeds in 25 get a second story, with convoys.
- The proxy's scenes in which a newer value must stay also run with three threads.
