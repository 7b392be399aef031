# A plain `accept-loss` now refuses what is lost

Older values now take `--serve-older`. See [scars](../scars.md). No limit, time or seed has changed.

| test | change | why |
|---|---|---|
| The simulator's `ends`, `losses`, `salvage`, `second_ends` and `torn`, the users of `torn::accept_loss`, and its operator | They consent to older values. | They check that those are served, and that no half of a request is. |
| The random seeds | At feature level 9, two in three accept a loss plainly. Scars are then made only in the workload's slots, since 16,384 of them outweigh a simulated node. The scripted scenes make all. The history must be linearizable with no write excused. The operator then ends the scars with older values, and the old checks follow. | It is stricter. A `DEL` that counts a refused key is the one excuse, as the guarantees say. |
| The simulator's audit of memory | It allows scars in slots that the workload does not use. | A lost head scars every slot of its log. |
| `destroy_segment` | It also destroys the segment's key directory. | Small clusters had no keepers, so that was lost with the copies. `destroy_replicas` is the old function. |
| `a_loss_is_accepted_only…` on real processes, and the audit's scenarios with a loss | They pass `--serve-older`. | As in the first row. `after_a_loss_keys_are_refused_until_they_are_restored_or_released` checks the plain form. |
| Eight expected failures in `port/losses.rs`, and two in the simulator's `torn.rs` | They are turned round, in the two files `scars.rs`, with a plain acceptance. | A refusal is the right answer. |
| `known_bug_after_a_loss_no_old_key_is_read_until_the_replay_ends`, `known_bug_without_copysets_a_missing_segment_stops_the_older_keys_of_its_log`, and those for parts that are restored apart and for half-built keys | They are turned round. | The bugs are fixed. |
| `every_reply_is_valkeys…` | `IFTORN`, `RESTOREPART` and `SCARS` are among the commands that it does not compare. | Valkey has none of them. |
| The operations' check for leaked files | It counts key directories apart: three copies of each segment exactly, and one directory of it at most. | Clusters of five nodes have keepers now. The second reading below came before this change. |

## A second reading

As strict. The older scenes only add the consent, and keep their checks. The random seeds are stricter before the scars end, and run the old checks afterwards. The audit of memory excuses only scars, and only in unused slots that the node owns.

Two things are not in the table. The simulator's clients now take `-TORN` on a scarred key for a refusal that had no effect, which the history then checks. And several of the ten expected failures showed what `--serve-older` still does, so the halves and returning keys that the guarantees admit for that form no longer have tests of their own.

On real processes, about 190,000 answers of a proxy were compared with Valkey's, around ten accepted losses, with crashes, drains, cleaning, stops, `restore --torn` and `torn --delete`. None differed, other than by a refusal or by `DEL` counting a refused key.
