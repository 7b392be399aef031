# A death that is published twice

Since [jurors are told first](../jurors-first.md), most nodes get a death together with its heirs. No limit, seed or expectation changed.

| test | change | why |
|---|---|---|
| `follow` in `events.rs`, which five scenes use | A death counts only in the first map that has it. | The later map would have passed for a new death, which makes the manifests look quicker than they are. |
| `is_whole_or_unavailable` in `losses.rs` | It expects a refusal only if the subject's own slot waits, and otherwise checks the key's value. | A new draw had the subject's log go on in a sound head, while a backup's own log was incomplete. The right value then failed the test. |
| `heir_dies_before_its_first_head_counts` | A standing heir is killed too, so that the new node enters the will. | The new node used to inherit because it was the emptiest. It no longer did, and the mutant `ReturnFromNewHeir` escaped. |
| `segment_becomes_unreadable_after_serving_began` | The master's briefs are lost. | A warm heir has the unreadable segment's directory, and so can answer for keys that the scene expects it to refuse. |
| `power_takes_a_write_that_a_replay_has_met` | The other heirs' new heads are held up for 0.6 s. | They had the backups sync the write that the scene must lose, so `FreeBeforeSynced` escaped. It is now caught in each of six worlds that we tried. We had first given such mutants 96 worlds (cbcc2ddc), which was weaker, did not help, and is undone. |
