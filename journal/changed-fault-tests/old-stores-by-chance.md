# Four scenes that other fixes had shifted

| test | how it failed | the change |
|---|---|---|
| the seven of `lose_a_move` in `forks.rs` | In over four of twelve worlds the lost commit was noticed, so the scene was not played. That commit now also raised other masters' min open segments, and they were told. | That news is lost too. More worlds play the scene, and the limit of four stays. |
| `a_disk_that_has_gone_back_to_an_earlier_clean_stop_does_not_vouch_for_the_store` | Its own assertion held. But in one world a head lay on just the three disks that it sets back, so the recovery that follows every scene could not end. | Only in such a world, the true disks are put back after the assertion. |
| `reads_go_on_when_all_disks_or_all_but_one_are_full_or_return_errors` | It read a key whose own `DEL` was unsaved, behind a write of an expiring field. Such a read [must wait](../../docs/limits.md#store-loses-a-commit), or it could be wrong. | It leaves out just those keys. |
| the mutant `FreeBeforeSynced` | It escaped, since at level 8 `accept-loss` [keeps the copies](../bugs/loss-takes-intact-data.md) that it used to lose. | Its scene also runs at the lowest level, and the mutant is hunted there. |

An independent check, by the diff, found the first as strict. The second keeps its assertion, but nothing bounds how many worlds get their true disks back.
A second check agreed, and noted that `FreeBeforeSynced` is now hunted at no default level. **Nobody has checked the change to `reads_go_on_when_all_disks…`.**

That check also saw two changes to tests that were new with these fixes. `a_failed_disk_is_needed_while…` got one master and another assertion, which it found as sharp.
`a_node_that_is_stopped_waits…` now has really busy new owners, where it had delayed the leaver's offers, because [its fix changed](../bugs/leaver-waits-wrongly.md).
