# Three scenes that other fixes had shifted

| test | how it failed | the change |
|---|---|---|
| the seven of `lose_a_move` in `forks.rs` | In over four of twelve worlds the lost commit was noticed, so the scene was not played. That commit now also raised other masters' min open segments, and they were told. | That news is lost too. More worlds play the scene, and the limit of four stays. |
| `a_disk_that_has_gone_back_to_an_earlier_clean_stop_does_not_vouch_for_the_store` | Its own assertion held. But in one world a head lay on just the three disks that it sets back, so the recovery that follows every scene could not end. | Only in such a world, the true disks are put back after the assertion. |
| the mutant `FreeBeforeSynced` | It escaped, since at level 8 `accept-loss` [keeps the copies](../bugs/loss-takes-intact-data.md) that it used to lose. | Its scene also runs at the lowest level, and the mutant is hunted there. |
