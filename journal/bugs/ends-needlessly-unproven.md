# In two cases a log's end stayed unproven although the disks showed it

**State:** fixed.

**Who found it.** Seeds 988, 1024 and 1291 of the simulator, shortly after c0e210fd. By reading, 6d0e8037 refuses the same answers.

**How it showed.** After many faults, but with at most two disks harmed, a log's keys stayed `-UNAVAILABLE` for good.

**The causes.**

1. A recovery copied an end to a juror, and was interrupted before it recorded that. The copy has a digest, and so looked like a head that is too damaged to count. The next recovery therefore did not believe that juror.
2. With `durability = "memory"`, a later head lay empty on one rebooted machine. Another of its backups had never got it, and had run without a break. But that counted only for a backup of the very head that was to be proven.

**The fix.** An inventory says whether a file was made as a copy. And a process that has held any earlier head open without a break shows that it never got the later one.
Neither believes more than before: each supplies a fact that [the rule](../../docs/rules.md#proof-of-end) already asks for. The model has neither copies nor unsynced heads.

**The tests.** `a_recoverys_own_copy_of_a_later_head_does_not_silence_a_spare` and `a_backup_that_has_run_since_an_older_head_shows_that_a_later_one_is_empty`. Each also shows that no end is proven without its fact.

**The cost.** One more field in inventories, which earlier releases skip.

**Not fixed.** In seed 276 of 25a55c15, three jurors of a head had lost their disks, one of them just before it was named as a spare. Nothing tells the coordinator that order, so the keys rightly wait.

Nor is seed 1872 of 73ebe17d, which is close to the second case. The backup that never got the later head had run without a break, but had only been a spare of the earlier one, and had since been declared dead wrongly.
Its seat then looks like one that was read from a disk after a power cut. An inventory would have to say since which incarnation its process has run. We have not tried that.
