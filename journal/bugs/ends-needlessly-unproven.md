# In three cases a log's end stayed unproven although the disks showed it

**State:** fixed, unless a further juror restarts.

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

Nor is seed 1623 of 72be7a1d. Two jurors lost their disks, and then every machine lost its power just as the next head was being opened. That left three torn files.
They look exactly like three damaged copies of a head that has saved writes, so these keys rightly wait too.

## A third case

**Who found it.** Seed 1872 of 87fcd747, with `durability = "memory"`.

**The cause.** The backup that never got the later head had run without a break, but had only been a spare of the earlier one. So it had no file by which to show that.

**The fix that we undid.** In 3afc8380, an inventory said since which incarnation its process had run, and such a backup counted as a witness. The model, a new flaw and 6,000 seeds all passed.
An independent test then [lost writes with it](close-is-not-synced.md), in 6 of 6 runs. The witness was truthful, but the needless wait had also covered a hole in the rule. bf84e272 removed it.

**The second fix.** Seed 1872 then failed again. The first fix had shown only that the later head was empty, and had left it to the disks to show that none had followed. The second needs no disk.
If all but two jurors of the very next head have run without a break, and have neither it nor a later one, then it never had three backups, and no three jurors have given it up. So nothing after the proven head has counted.

**The tests.** `jurors_that_have_run_all_along_show_that_the_next_head_was_a_dead_end` fails without it. The model has the property `DEAD_END` and the flaw `DeadEndLacksOne`. The mutant `RebootedBackupTestifies` believes a restarted process, and loses a write.
`known_bug_a_spare_that_has_restarted_with_its_power_on_does_not_show_it` shows what is left.

**The cost.** One more field in inventories, which earlier releases skip.

**An independent test broke the second fix too** (`replaced_node_returns`), in 3 of 3 runs. Jurors are names, and the rule spoke of processes. A machine was cut off and replaced under its name, the replacement took the head and died, and the first process returned as a witness.
A process that finds another in its node's entry now vouches for nothing. `a_process_that_was_replaced_does_not_vouch_for_its_name` and `only_a_stranger_in_the_entry_of_a_former_member_has_replaced_it` cover the two halves, and each fails without its half. The finder's script showed that our first try, 8bea538c, missed the map that ends the incarnation. The second, 9bffc81b, refused in 8 of 8 runs.

The simulator's `replacements.rs` joins the halves: it replaces a node under its name, lets the first process return, and reads that one's inventory. Both its tests fail if the node does not tell its backup, and `a_process_that_learns_of_its_death_and_its_replacement_at_once_vouches_for_nothing` also fails with the first try.
For that, the process must hear nothing but one current map. It otherwise learns of its death from a backup, and any later map shows it the replacement. The tests do not go on to the lost write, and random seeds never have two processes of one name.

## A fourth case

**Who found it.** Seed 81 of bd608e3c, with `durability = "memory"`.

**The cause.** A backup had run without a break, and had failed to make the next head's file. It listed that file as damaged, which is also how one that has lost writes looks. So it could not show that the head had saved nothing.

**The fix.** A sealed inventory leaves such a file out. That believes nothing new: the same backup, with a disk that was only stuck, would have given the same answer. `a_backup_that_could_not_make_the_next_head_shows_that_it_saved_nothing` fails without it.
