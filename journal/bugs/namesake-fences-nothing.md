# A replacement passed for proof that the earlier process had ended

**State:** fixed. An image of the disk is [told apart by a stamp](../copied-disks.md), so the last paragraph no longer holds.

**Found by** an independent record of the core (`replaced_backup_fences_nothing`, 4 of 4 runs, and `replaced_master_passes_for_off`, 3 of 3). 6d0e8037 has both.

**How it showed.** A master was cut off together with its backups. The operator took them for dead, and replaced them as the manual says: the same names and addresses, and empty disks.

- In a cluster that was down to three machines, a new owner confirmed a write, and the first master went on answering with the old value.
- In a healthy one, `status` did not warn that the master might still run, and `accept-loss` did not ask for `--master-is-off`. Two masters then confirmed writes to one key.

**The cause.** Two rules took the same address for the same machine. One let any seal from a backup's address fence a head that takes no writes. The other took a master for gone once its node had joined again from its address.
Heads that take writes were safe, because only a disk that has the head votes for it.

**The fix.** Only the same disk shows a restart, since a process locks its folder. A disk is known by the incarnation that first used it, which the store now keeps for each log's master, and for the backups of a head without writes. A backup may also show that it has the head's file, or is the very process that the head names.

**What failed first.**

1. 3267654c asked only that a backup's disk be as old as the incarnation that the head names. 12 of 2,000 seeds then left a log waiting for an operator, because its only backups had been wiped. In all twelve the master had restarted with its own disk, which 64b28441 accepts instead. No check of the simulator was changed.
2. An independent test passed that rule with disks that were old enough but not the same: that of a drained node, an image, and a machine that had been replaced before (`used_disk_fences_nothing`). So the rule now asks for the very disk.
3. That test also found a regression (`two_disks_withhold_keys`). A log that lacked only its fence needed `accept-loss`, which withheld 400 intact keys as `-TORN`. In that case `--master-is-off` is now recorded as the master's exit, and nothing is given up.
4. 12861a2b knew a backup only by its process or the head's file, which also told it from an image. But a failed disk has no file. Seed 480 and a second independent test (`fileless_heads_wait`) then left logs waiting although their backups had only restarted, so the disk's first incarnation counts too.
5. That test also found that `accept-loss` still withheld intact keys where it needed no `--master-is-off` (`restarted_master_withholds_keys`). It no longer does. Only that script shows this, since the simulator's nodes keep their addresses.

**The tests.** `replacements_with_empty_disks_do_not_fence_a_master` fails with the mutant `NamesakeFences`, and the model's flaw of that name breaks `ONE_OWNER`. The model has no successor of a master.
Six more in that file cover `accept-loss`, the first four points above and what is left. The simulator never runs two processes of one name, so they check the refusal. The finders' scripts show the stale reads.

**The cost.** If such a master dies unwatched and stays away, and all backups of its lease get other disks, its keys wait for an operator. Before, they were recovered unasked.
A join and a log's record have new fields, which release 0.4.0 skips. For a log that began under that release, `accept-loss` can ask for `--master-is-off` needlessly, and a head without a file can need that word after a restart of everything.

**What is left.** An image of a disk at its node's address looks exactly like that disk after it has gone back, which the cluster has to survive. To refuse both would bring back those seeds' waits.
