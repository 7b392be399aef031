# A second reading of the tests that changed after 958b9133

A reader who wrote none of the changes compared every existing test and checker with that of 958b9133, up to 8680718f. The verdicts come from reading the differences.
No mutant was removed, no test is newly ignored, and no earlier fault test's limits, timing or seeds were loosened. Only the feed's changes were [recorded](feed.md) before.

## Weaker

| test | how |
|---|---|
| The audit's P102 | It demanded a refusal, and now an event of an expiry. A closed connection also passes, as the promise allows, though the cluster has settled by then. So this check alone would pass a build that always closes. P200's scenarios now cover events too. |
| `an_expiry_is_shown_only_once_it_is_saved_and_a_slower_clock_does_not_undo_it` | Its 100 bytes no longer include the entry's list of fields, with need. `a_list_stays_short_and_forgets_only_what_is_a_minute_older_than_its_entry` bounds that. |
| The check of known issues | It reads testing/expected-failures.md as strictly as it read docs/known-issues.md. Nothing checks that the short page agrees with it. The test of the generated page went with that page. |
| The feed's two storms ([recorded](feed.md)) | They are new since 958b9133, but were loosened after a failure. Three of 15 seeds may meet a known limit. They must still pass as random seeds do, and twelve must be checked in full. |

## Mended after this reading

| test | what was weaker | now |
|---|---|---|
| `a_crowd_of_jobs_keeps_within_the_memory_and_all_get_through` | Its script was replaced by one that writes, in the commit that lets scripts free their garbage. No crowd looked for long keys any more. | `so_does_a_crowd_that_only_looks_for_long_keys` runs the old script under the same bound. Only the new one must have a job repeated. |

## As strict as before

| test | why |
|---|---|
| `read` of confirmations.rs | It reads again only if one master has not served all the reads, which it judges by another counter. The demands on the confirmations are unchanged. |
| The two expected failures that are gone | `a_write_with_a_reply_of_over_16_mib_is_answered_twice_within_once` and `the_most_arguments_fit_within_once_and_the_refusal_of_more_names_the_limit` demand the right behaviour. |
| The refusals of a long receipt, of two `WATCH`es and of `HRANDFIELD` | Their sizes and words follow the new limits. |
| `a_small_hash_is_as_lean_as_a_string` | It is still exact, with 12 bytes more. |
| The slow log and `CLIENT LIST` | They demand the new formats as exactly. |
| The refusal of subscriptions to keyspace events | The test went with the refusal. |
| The differential test | It leaves out only commands that are new. |
| The simulator's audit of memory ([recorded](feed.md)) | It passes over only the feed's floors, and only in slots that the node owns. |
| `would_undo` of the simulator's dates | It gives the same verdict for every pair of the old operations, and the old scenes draw the same writes. |
| The mutants `ForgottenFieldsRun` and `ListForgetsWatermark` | Other scenes must catch them, and their former scenes still run. The first is no longer in the port's table, where entries now have the fields. |
| The audit's search of a list's history | It only prunes orders. That could raise a false alarm, but accepts no history that it refused. |
| The audit's report | A promise that only other tests check is shown as such, and is not counted as kept. |
| The feed's cursor in `a_cursor_is_split_by_owners_and_by_losses_and_only_the_lost_slots_fail` | It is as exact, and now names the cluster. |
| The fixtures of messages | Only the names in their descriptions have changed, and no byte. |
| The audit's `chaos`, the coordinator's inventories, `Running` and Valkey's launch | They have only moved. |

## Stricter

- A held write of another field must now run after a failover too, in the port's table and in the model, which has three more flaws.
- After an accepted loss, the proxies' ledger is checked for the keys that it spared, and the traders' answers up to that loss. Both were skipped.
- The audit's P183 has no excuse for a master's leap, and a promise whose case has not come up is not counted as kept.
- The archive's test of lacking times also takes away the oldest file.
- Random seeds tell further stories, with events and with the feed.

## A further reading, up to f31f9046

Another reader, who wrote none of these changes, read those that nobody had checked and all since 8680718f. It ran the audit's `go test`, which passed, and [the audit](../audit.md#the-last-run-at-f31f9046), but no test in Rust, so it has not seen the new script catch its mutant.

| test | verdict | why |
|---|---|---|
| The script for the mutant `TombstoneDroppedWithSources` | As strict, but for a later moment | The mutant escaped the old script at 7c1571f8, since a tombstone that it would drop now stays for `DATES_KEPT`, 60 s, anyway. The new script is the old one with 65 s after the deletions, and the source is kept for ever in both. The mutant must still harm a client, and not merely panic. The old script still runs as a test, and `a_tombstone_dropped_too_soon_is_noticed` is unchanged. The 65 s are not tied to the constant, but a longer one would let the mutant escape and so fail the test. |
| The samples in `rare_messages`, and the port's tests of quotas | Stricter | They are only additions. |
| `so_does_a_crowd_that_only_looks_for_long_keys` | As strict, together with its sibling | It has the old script, 20 clients, bound and replies. Alone it is weaker, since no job of its crowd need be repeated, but the sibling demands that. The loop now also saves, which a script that only reads does not wait for. |
| The audit's pruning of list histories | As strict | It only passes over orders, and any order that is accepted is still run through the model in full. So it could only call a legal history illegal, and `TestSightingsRuleOutNoOrder` found no such case in 100,000. It relies on each element being written once, which that test assumes too. |
| `revocations-in-place` | An addition, and no replacement | It has the faults and checks of `revocations`, and both must try a revoked right at a node and a proxy under a fault. But no slot is rebalanced in it. `revocations` is unchanged, and **has never got as far as its faults**. |
| The promises of the `told-` scenarios | Stricter | An illegal history now also breaks the promises of the scenario whose faults they borrow. |
| `copies`: the faults wait for the archiver's first copy | **Weaker** | They began after 10 s. Now no fault, and no crash of the archiver, can meet its first copy. The demands on what is restored are unchanged, and a wait of over two minutes is an error and no pass. |
| `copies`: the load rests after 30 s of `mirror --compare` | **Weaker** | The workload was changed after a failure. A comparison that can never finish under load now passes, though P230 says "under load" and the manual "while the cluster is written". A false difference shows only in the slots of the first 30 s. It would be as strict to keep the load on, and to demand steady progress in place of the two minutes. |
