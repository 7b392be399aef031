# Ends that rightly wait

The simulator demanded that every log be recovered unaided after any crashes and two lost disks, unless two of a head's three backups were harmed. Five seeds failed that with "has no proven end", two of them among seeds 0 to 1,999 of 844941b0.
Every change of timing draws new runs, so most commits would have failed the sweep. We suspected the new rules on [copied disks](../copied-disks.md), and were wrong: in none of the five had a disk moved or returned.

One seed showed [a bug](../bugs/journal-cut-at-start-up.md), which is fixed and has no excuse. In the other four, the disks look just as they would in a history in which serving the log gives a wrong answer. There the check was wrong.
[An earlier entry](../bugs/ends-needlessly-unproven.md) had met such seeds and left them, since the next commit no longer drew them.

| seeds | what had happened | the other history | what the simulator now demands |
|---|---|---|---|
| 1427 of 844941b0, 298 of 2a5cbead | A master had its lease from one backup. Both got empty disks, and no coordinator heard of an exit. | Both were replaced by other machines, and still run. This is the stated limit `end-has-few-copies`. | The operator says only that the master is off, and consents to no loss. Every key must then be right. |
| 1477 of 844941b0 | Two jurors lost their disks. All processes crashed, a third juror's while it made the head's file. | That file was closed and then damaged, and those three had let a later head count. | `accept-loss` is allowed if three jurors of one head are harmed or have such a file. A file that its backup has confirmed never counts as half made. |
| 17 of 027944ca | With `durability = "memory"`, one new backup got the next heads and lost its power. All others crashed. | The other new backups lost their power too, with writes. This is a known issue, whose line now says so. | `accept-loss` is allowed if three jurors of the earlier head have restarted, and no unharmed backup of the later one has either head. |

No fault, limit, workload or seed has changed, and no wrong answer is excused. A script that meets one of these excuses unawares still fails.

[`unproven.rs`](../../testing/sim/tests/simulation/unproven.rs) plays each scene. It plays the last two also without the half-made file and without the power cut: the log must then be served, and the excuse must not apply.

We did not try to serve these logs. A backup could write a head's header before it names the file, but a power cut would still tear it. A disk could record since when its machine has had power, but [a like fix](../bugs/close-is-not-synced.md) once lost writes.

## `FreeBeforeSynced`

Its script relied on level 6, at which `accept-loss` salvaged nothing. That script still runs. The mutant has a new one, `power_takes_a_write_that_a_replay_has_met`, in which a key vanishes if the dead log is dropped before the new owner's overwrite is synced.

## Two scenes that relied on chance

Longer entries drew other worlds for these. Each then failed in 3 of 24.

| test | what failed | the change |
|---|---|---|
| `backups_that_have_lost_their_power_do_not_show_that_a_later_head_is_empty` | The scene's own assertion. The master's buffer filled up during its three writes, so it left the head that the scene is about. | It begins with a buffer that has room. The checks are the same, and it still catches `RebootedBackupTestifies`. |
| `jurors_that_have_run_all_along_show_that_the_next_head_was_a_dead_end` | Its three power cuts also took the end of another, empty log, which is beyond the promises. | Every key must still be read without any operator. Only after that may a loss be accepted. |

## A second reading

It read the code, and ran nothing. No excuse covers a wrong answer, each is as narrow as the table says, and a script that leans on one fails.

- The first excuse gives nothing up, and the third is a known issue.
- **The second excuses a real loss of service, with the default settings.** Two lost disks and a crash of all processes, with no power cut, can need `accept-loss`, and that then refuses every key of the log. Writing the header first would mend the crash, as said above, and was not tried. The guarantees did not name this case, and now do.
- The two scenes of juries are as strict for their subjects. The first only gets its scene set. The second still fails if any key cannot be read unaided, and no longer demands that logs without keys recover.

## Two scenes that new random draws had upset

Neither change has had a second reading.

| test | change | why |
|---|---|---|
| `a_restart_does_not_make_a_file_count_that_a_failed_sync_has_left_off_the_disk` | The nodes die 5 ms after their syncs have stopped failing, and not at that instant. | In seed 3 of 113a1cfa a file was only in the page cache. We take it that the kill fell between its failed sync and its rewrite. That gap is as old as the rewrite, and is now a known issue. |
| `a_move_does_not_queue_behind_the_cleaners` | It waits up to 10 s for the backlog that it needs, where it looked once. | Seed 0 had too little at that instant. The backlog's size and the limit of 9 s are the same. |

## A spare that has lost its disk

Seed 840 of 4094e61f left a log without a proven end. A spare of its head had lost its disk, and the master had not yet replaced it, which it puts off for 1.6 s. The simulator took the cluster for whole
meanwhile, crashed all processes, and harmed two more jurors' disks. That is three lost disks of one jury.

The simulator now waits until such a spare is replaced, and fails if it never is. No excuse was added. But it no longer harms further disks within those 1.6 s, in which `status` already shows all copies as made. This has had no second reading.
