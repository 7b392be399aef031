# Tests that had become weaker, and are restored

**Nobody but their author has checked these changes yet.** The last column says where one is still less than was asked.

| | test | now | what is left |
|---|---|---|---|
| W30 | The excuse `awaits_the_gone` | Every world asserts that it applies only after three machines have failed. A new scene destroys one of a master and its jurors and restarts another, in 48 worlds, and allows no excuse. | `two_islands…` is as it was. It cuts off seven nodes. |
| W31 | The audit's last reads | They use `MGET` of 100 keys again, [which works now](../bugs/trades-beside-a-missing-segment.md). No key is excused unless the scenario names it, and then only for a refusal. `lost-copyset` names the keys whose names or items were in a destroyed replica, and those of a master that lost three jurors. After an accepted loss only `-TORN` passes. | `damage-all` and `store-goes-back` name all keys, since any log may be hit. Members repeat between sets, so one can be excused for another's page. |
| W32 | `a_move_does_not_queue_behind_the_cleaners` | It runs at the default level, with the same backlog and limit. Its edits change every byte, since as patches they left no backlog. | |
| W32 | `recovering_board` | It runs at the default level. Its look-ups apply patches as real ones do, and it asserts that there are some. | |
| W35 | The audit's verdicts | A median over its limit is broken at any load. Any other undecided promise fails the run. | |
| W37 | `no_abandoned_write_follows_its_successor_through_any_proxy` | Its storm harms at most one disk, and all 24 worlds must recover. | The old test stays beside it, as `nor_does_one_in_a_storm_that_harms_two_disks`. |
| W38 | The audit's `gone-clients` | It plays its six rounds with datagrams, and again without. The first six add clients and pipelines that give up after 30 ms, since few others outwait that freeze. | |
| W38 | The audit's `cuts` | It has the default of four jobs, judges every key, and fails if one cannot be read. | **It failed**, as below. |
| W39 | `NoteOutlivesClose` | It is hunted with spares, which are not told of the next head. | |
| W39 | `AnyProcessConfirms` | **Not restored.** It is still hunted without spares. | It escaped two scenes with spares. When all five jurors were killed, the master saw its connections break and left its head. We did not trace the scene in which they lose their power. |
| W39 | `ConfirmByOneBackup`, `IgnoreWitnessClocks` | The first is in code that runs only without spares. Its twin `LeaseFromTwoJurors` is hunted with them. The second went with its rule. | |
| W39 | `an_end_without_its_highest_number…` | It also runs with spares. | A world with spares may have no incomplete log. It must then have the new owner's write, and some other world must meet the refusal. |
| W40 | `--request-time-limit` | A real node makes a cheap script a job with a tiny limit, and never without one. | |
| W40 | An old proxy's moves | The changed password is back. So is the slow push, with release 0.3's script. | Its other slow steps are not replayed. |

**Our first form of W31 was wrong in two scenarios.** It allowed only `-UNAVAILABLE`, but in `store-goes-back` nodes rightly answer `-TRYAGAIN` until an operator acts. And in `disks-go-back`, slow refusals used up the time, so 1,128 groups were blamed, and the one shown had never been asked for. The old audit passed over such groups. They are now read.

**`a_later_head_that_reached_only_a_rebooted_spare…`** follows [a fix](../bugs/old-disk-testifies.md). Its two old cases remain for a node without notes. Its rebooted spare no longer passes for the incarnation that was named, which gave it a vote.

**The seed that was not explained.** With spares, the scene does not always make the destroyed head the recorded end. In the world that we traced, head 7 was destroyed, and the log was recovered with eight segments. So we take the jury to have chosen the later head, and the operator to have given up an ordinary segment.

**`cuts` broke P72.** With a development build on four cores, at a load of about 70, one snapshot missed the audit's two minutes, and the others took 73 to 106 s. No history was illegal. Each of four jobs asks for 4,096 slots in turn. The limit stands, and that is a known issue.

## Four scripts that could no longer set their scenes

None of them hangs the product.

| script | why | with its scene repaired | the test |
|---|---|---|---|
| `hard_numbers` | Its endless scripts are now jobs, which are refused after 60 s. | With `--job-time 2s` each is refused then, and no node dies. | `numbers_that_are_hard_to_parse_are_charged` |
| `tls_evicted_client_crash` | The same. And a job no longer keeps the serving thread busy. | With a pause of the node in its place, the client is closed five times and the node lives. | `a_client_that_is_dropped_for_its_memory_is_sent_nothing_more`, which has the cause but no TLS |
| `short_heads_pile_up` | A busy machine makes too few writes in its 55 s. | It behaved unchanged, with 1.1 MiB on the disks. | `short_heads_are_merged_although_they_hold_no_garbage` |
| `rename_overwrites` | It waits for a renaming to be half done, which no longer happens. | | Its test had been deleted. `a_renaming_whose_reply_is_lost_undoes_no_write_to_the_new_key` is new. |

## The independent check

It went by the diffs, and found all as strict or stricter, with these reservations, which still stand:

- **W38:** `cuts` is stricter and has failed, so P72 does not count as kept.
- **W39:** `AnyProcessConfirms` is not hunted with spares, so it is not restored.
- It did not judge the four old scripts.

It also objected that the audit tried a missed read again even where no loss is expected, and excused any refusal in every scenario that names keys. The audit now does as it asked: it tries again only where a loss is expected, and excuses only `-UNAVAILABLE` except in `store-goes-back`. A second check agreed, and noted that only `-TRYAGAIN` is justified there.
We tried that, and the scenario did not end in 600 s. By reading, it then asks again for thousands of groups, each of which waits 2 s for its refusal. So it still excuses any refusal.
