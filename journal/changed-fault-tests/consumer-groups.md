# Consumer groups

No test had failed.

| test | change | why |
|---|---|---|
| The simulator's queues, in all seeds that have collections | Each push also adds an entry to a stream. Half of the pops are now a blocking `XREADGROUP` in `ONCE`, and a script claims, acknowledges and deletes entries. Reads check a second counter, and that the pending entries are exactly the delivered ones. | Groups join the workload. All earlier checks of the list remain. |
| The same queues | A missing group is accepted only for a request that was sent before any reply showed it, and a refusal for the feature level only in a cluster that began below it. | A review found that the first version accepted both at any time. |
| `a_file_from_valkey_is_restored_without_overwriting_and_only_if_all_of_it_can_be_held` | A stream with a group is no longer among the keys that must be refused. | It can be held now. Both this test and the snapshot under load now have streams with groups, and compare all of `XINFO STREAM FULL`. |
