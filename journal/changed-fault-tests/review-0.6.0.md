# A second reading of the tests that changed after 15ff7d8e

A reader who wrote none of the changes compared every existing test and checker with that of 15ff7d8e, up to 9bd1f369. The verdicts come from reading the differences, and no test was run for them.
No mutant was removed, and no test is newly ignored. Four checks are weaker, and others were for a while.

## Weaker

| test | how |
|---|---|
| The simulator's order of messages ([recorded](kept-messages.md#the-order-of-messages-after-a-hidden-pause)) | A seed found a bug, and the check was changed, not the system. A message that is sent during any node's long hidden pause may overtake others. That is wider than the known issue, since it also excuses direct publishers and the subscribers of other nodes. No test shows the bug any more. |
| The simulator's ledger, for a write that is left out ([recorded](clocks-that-lag.md)) | It is slightly weaker. The rival may now be earlier by the lag that the write's own proxy admits, which is a round trip. Before, only a doubt beyond 20 ms counted, though twice and for the whole seed. A needless `-LATE` can hide there, but no undone write. |
| The storms' wait for a healed cluster ([recorded](unproven-ends.md#a-spare-that-has-lost-its-disk)) | A seed failed, and the test's timing changed, not the system. No further disk is harmed while a head keeps a spare that has lost its own. For those 1.6 s, `status` shows a healed cluster in which two more losses can leave a log's end unproven. No answer would be wrong. It is now a known issue, with no test. |
| `nothing_is_read_again_for_masters_that_are_only_behind` ([recorded](paced-replay.md)) | It has its old limit and its old, cold heirs. But warm ones are now the default, and with them it read 6.3% twice, where 5% is allowed. That is now an expected failure. |

## Mended after this reading

| test | what was weaker | now |
|---|---|---|
| `each_read_of_the_rust_client_is_confirmed` | For a witnessed read it counts the master's consent, and not the witnesses' answers. Only a sender that a test had made showed that those are awaited. | `neither_sender_believes_a_reply_for_which_nobody_has_vouched` shows it of the Rust client and the proxy. |
| `every_key_answers_long_before_the_replay_ends_for_which_all_disks_read`, `nothing_is_read_again_for_links_that_are_only_slow` | The model's heirs had become warm, so their limits no longer bound a cold one. That was not recorded. | They run with both. |
| The ledger, for a write that is left out | It excused every write by the worst lag and all hidden pauses of its seed. | Each write has only its own proxy's, as of when it was sent. |
| `every_mutant_is_caught` | A script had 96 worlds to catch its mutant. | It has 12 again. |

## As strict, or stricter

| test | verdict |
|---|---|
| The ledger, for an undone write | It is stricter. It checks a trade's second key, overwrites within the first 20 ms, and writes from before a proxy has a clock. Its excuse for two doors has fallen from 20 ms to at most 12.5 ms. |
| The rig of `doubts.rs` and `moves.rs` | The assertions are the same, but **the timing changed** by 100 µs after each direct write. We accept that, since no real write takes no time, and the extra attempt that it avoids gives no wrong answer. |
| The tests of `Follower` and `DoorClock` | They are as strict for the new rule. A clock may no longer lead at all, and dates must rise strictly. |
| [Those that sent `CLIENT STAMP`](client-stamp.md) | They are as strict. The two that are gone differed only in ignored arguments. |
| `dates_are_named_while_the_clocks_step` | With `a_client_whose_clock_has_stepped_back_too_keeps_its_key`, it demands the same lifetimes at the old timing. Only `PEXPIRETIME` is free during the hold, which follows from the restored promise that a brief step back changes nothing. |
| [The rest that came with dates](dated-deadlines.md) | The audit's `clocks` and both checks of `DEL` are stricter. The check of memory is as strict. The three former expected failures demand what they did, in more cases. |
| `follow` in `events.rs` | It is stricter. The first map with a death starts the clock, and fewer maps count as having one. |
| `is_whole_or_unavailable` | It is as strict. Where it demands no refusal, it reads the slot and checks the history before any loss is accepted. |
| [The scenes that need a cold heir](standing-heirs.md) | They are as strict, since every heir was cold before. |
| `heir_dies_before_its_first_head_counts`, `power_takes_a_write_that_a_replay_has_met` | They are as strict. The added crash and delay only set the scenes up again, and their mutants must still be caught. |
| `segment_becomes_unreadable_after_serving_began` | It is as strict, since its heir was cold before too. |
| The model's measured runs, and its restart | They name the settings that they had before. |
| [Those that the beats changed](upkeep.md) | They are as strict. The added read and the lost detours only set the scenes up again, and the count of messages has as narrow a range. |
| `reads_are_confirmed_by_datagram_with_and_without_tls_and_a_second_thread`, and the random seeds | They are stricter, with more cases and more clients. |

## New since 15ff7d8e, and changed since

| test | verdict |
|---|---|
| The simulated proxies' hidden pauses | Three seeds failed while all that arrived in a pause had one date, and the fault was changed so that dates keep their order. That is a milder fault. We find it right for a kernel with a fine clock, but nobody has measured one, and a coarse clock would give such ties. The proxy's own rig still gives one date, in one scene of a write that passes an abandoned script. |
| `end_is_longer_than_the_briefed_head` | It is as strict. The hint only makes the master leave its head sooner, and the expected values and the mutant are the same. |
| `neither_sender_believes_a_reply_for_which_nobody_has_vouched` | It is sound. It repeats only until the read was left to witnesses, and a believed reply fails it in any attempt. |

## Not recorded, and harmless

| test | verdict |
|---|---|
| `a_look_up_costs_no_more_in_a_long_log`, and two more tests of the locator | They went with its tables. Those of `takeover/table.rs` bound the probes, the bytes and the false hits. |
| `the_rust_client_finds_first_keys_and_timeouts_where_the_servers_table_has_them` | It is gone, since the client now reads that same table. |
| Two tests of the `Publisher` | They expect another order, and one message in place of three, with the same contents. |
| `check_every_entry_is_found`, for directories | It demands the same of buckets as it did of signatures. |
| The simulated disk | It keeps a mark on a file whose sync has failed, as the real one now does. It loses the same bytes as before. |

## Promises that became weaker

All four are in [the guarantees](../../docs/guarantees.md).

| promise | at 15ff7d8e | now |
|---|---|---|
| No wall clock shortens a lifetime. | A date that was named just after a step back was converted by the new date. | The two minutes after a step back are a further exception. That is the price of holding the date, as 0.5.0 did. |
| The same, after a reboot of every machine | The exception needed most clocks to be fast by the same amount. Clocks that were a second wrong were a known issue. | It needs only that most are fast, and the known issue is gone. A minority of fast clocks has a new test. |
| A master whose clock leaps expires nothing early. | There was no exception, unless most clocks leapt together. | Its leap of under 0.1 s can end a lifetime that much early. |
| An abandoned write undoes no write that is sent after the close. | Case C allowed only that the abandoned write is left out. An undone write at a proxy whose clock lagged was a known issue. | Case C admits an undone write at another door, within the difference of two nodes' clocks. The known issue is gone. |

The second and the last thus moved from the bugs to the limits, in part. Case B, `XADD` and the count of `DEL` became stronger.
