# When a fault test fails, or is changed

**Summary.** A fault test that is changed after it has failed may have been wrong, or it may have been loosened until it
passes. So when such a test fails, we fix the system. We do not change the test's limits, timing, workload or seed, and
we do not rerun it until it passes. If the test itself is wrong, we replace it with one that is as strict, and someone
who did not write the change reviews it. Those reviews have covered about a hundred changes. More than a dozen were weaker
than they needed to be, and one of them hid a bug, so the practice has earned its cost.

## How a change is reviewed

The reviewer asks what the old test demanded, whether the documents promise that, and what the new test would let pass.
Where that is in doubt, the reviewer breaks the system by hand, and checks that the new test fails.
[data/changed-fault-tests.csv](data/changed-fault-tests.csv) lists every change with its verdict. Some verdicts come
from reading alone, without running the test.

The usual mistake is an exception that is right, but too wide. For example, one test was rightly allowed to find a
second master's log unavailable, and then passed with a coordinator that waits for every node. Another was allowed a
segment that lies only on slow disks, and nothing kept that from covering every seed. One review also checked all tests,
the simulator and the benchmarks from 258e71f up to its own time, and found that nothing else had been loosened.

The reviewers also read the system's latest changes, because those have had the least testing. What they found is in the
entries on [exactly-once writes](exactly-once.md#what-went-wrong), [the send
thread](send-thread.md#bugs-that-a-review-found), [the balancer](moving-slots.md#bugs-in-the-balancer), [partial
partitions](partial-partitions.md#what-we-got-wrong) and [formats](tagged-formats.md#what-it-uncovered).

## Tests that failed now and then

When one run of the suite failed, we took that failure for one of several. We ran the suite in a loop for an hour, on
nine virtual machines of 2, 4 and 8 cores, with up to 32 tests at once, with busy loops beside them, and with capped
disks. We raised no limit, and added no retry.

Most failures were the system's, and led to fixes of [drains and
moves](moving-slots.md#bugs-in-drains-and-in-half-announced-moves), of [etcd's members](etcd.md#two-empty-members) and
of [the balancer on a slow disk](saturated-disks.md). These were faults of the tests and tools themselves:

| what failed | how often | cause | change |
|---|---|---|---|
| `an_unreachable_tail_keeps_its_keys_unavailable_until_the_backups_return` | 6 of 80 | It kills four of nine nodes, and brings back three. With odds of about 3 in 56, one of those had the other three as its backups, and its log then rightly waits for the fourth (rule: proof-of-end). That was so in all six failures. | The log under test must still return without its master. That master is restarted only if every remaining log waits for it alone (357eae1). |
| The same test, with "a key without its tail was served" | once | The value was right, and came before any lease could have run out. The balancer had moved the key off the node that was to be killed. | Tests that need a key to stay on a node run without the balancer (40067c1). |
| `a_recovering_slot_does_not_delay_its_new_owners_other_slots` took 25 to 38 ms, against a limit of 25. | 5 of 29, with four tests to a core | It measured the other tests. | It waits until it has the machine to itself (d4b75e4). Then 0 of 42 runs failed, on two cores beside two busy loops. |
| `ioredis_rides_out_failures` took 2.9 s, against a limit of 2. | 1 of 5, with four tests to a core and busy loops | The cluster had recovered in 0.4 s, and the example service lacked a core. | It too waits for the machine. With six such tests at once on eight cores, its worst of 36 runs was 0.8 s. |
| `bench recovery` waited 300 s for copies. | 1 of 1, at 3,000 disk operations a second | It took the cleaner's new segments for missing copies, and there always were some. | It counts only segments that lack a copy (c74abb8). Then 0 of 3 failed. |
| `bench witness` printed no report. | 1 of 1, on that disk | Probably a first Ctrl-C counted as the second, once its time was up. | That is fixed (c74abb8), but was not tried again on that disk. |
| Dozens of tests found that a "port is taken". | every run on those machines | They give ports from 16,384 up to outgoing connections. | Tests and benchmarks stay below that (9c3a7aa). |

Afterwards, at 40067c1 and 7921ca2, no test on real processes failed in [92 runs](data/changed-fault-tests.txt). The
whole suite then took 9 minutes on two cores, and under 5 on eight. Giving six tests the machine alone costs about a
minute. The fuzz tests draw new inputs in each run, so we also ran them at length: that of replica files for 3 minutes,
and those of the client port for up to 300,000 inputs or 10 minutes each. They found nothing.

## The script that catches `AppendAfterRestart`

`zombie_wakes_after_its_backups_restarted` caught that mutant in one of its twelve worlds, and only because the zombie
happened to ask itself for the map. A master without a lease or a coordinator now
[asks several nodes](bugs/limit-backup-fails-without-coordinator.md), so it always learns of its death first. That script
is unchanged and still runs. The mutant is now hunted with a second one, in which the zombie gets no map from anyone.

A reviewer read it, and found it as strict. The new script is the old one with one more fault, and the same checks. The
unit test of the identity file now sets a cluster before it sets a counter, and demands the same writes.

## Changes for the default of `confirm-disks`

Reviewed by reading, and as strict: no check of an answer was dropped, and the seeds' operator never confirms while a node that could return is silent. The test that starts this build on each release's archived disks now sets `confirm-disks off`, since those disks have no proof that they are whole. It checks the same answers.
Scripted simulations and quiet seeds keep that setting too, as they always had. Half of the random seeds now use the new default, and their operator confirms a log once all nodes that are not gone for good have answered. Requests to accept a loss now carry what `status` showed.

An emptied node no longer vouches for the store. So the seeds' operator now vouches for it, but only while no coordinator answers, some node has no identity file, and three nodes are like it or gone for good.
Reviewed by someone who did not write it: **the exception was too wide.** It counted nodes where the coordinator counts machines, and also nodes that are no members, so it excused a coordinator that waited without need.
It now counts the machines of members that are up. A second reviewer read that mend, and found it stricter: whenever the new condition holds, the old one held too.
It is still wider than the coordinator's rule, which also needs no operator if most members are running, or if an emptied node's own request was the one admitted. A needless wait in those cases would be excused.
A node that has yet to hear of its admission has no identity file either, which hid [a cluster that waited while it formed](bugs/store-loses-a-commit.md). A script without an operator now covers that.

`disk_puts_a_later_record_in_the_last_place` emptied the faulty backup's journal. A head whose journal is lost is now doubted, so the script passed without the check of prefixes, and `SkipPrefixCheck` escaped.
That backup is now restarted instead, which gives it a sound and empty journal. The misplaced record and the checks are the same.
Reviewed by someone who did not write it: as strict. It only adds a restart before the damage, and it catches `SkipPrefixCheck`.

## Changed for the cluster's time

A wall clock's jump now counts only once a majority confirms it (rule: clocks-are-outvoted). Three of the simulator's scripts in `races.rs` relied on a jump counting at once.

| script | change |
|---|---|
| `key_expires_and_its_next_master_has_a_slower_clock` | One master's clock jumped by 120 s, which now has no effect. The script instead lets the key come within 1.9 s of its expiry, moves that clock by 1.9 s, and reads the key at its next owner at once. It still catches `ExpiryWithoutWrite`. |
| `key_expires_while_writes_are_refused_and_the_clocks_go_back` | It waits 200 ms after the jump. It still catches `IgnoreExpiryWatermark`. |
| `all_clocks_but_one_run_ahead_while_writes_are_refused` | It waits 200 ms after the jump. |

The random seeds gained the fault `StrayClock`, and four in seven of them have monotonic clocks that gain 1/64. A seed with a stray clock allows a key to expire up to 2 s early, and not by that clock's error.

The script `proxy/future_watermark` checked its set-up with one `TIME`, straight after moving all clocks. `TIME` now gives the cluster's time, which follows some milliseconds later. [The copy](../testing/reproductions/proxy/future_watermark.py) waits up to 2 s for that, and is otherwise the same.
[The copy of `loss/paused_clock`](../testing/reproductions/loss/paused_clock.py) starts the nodes with `--confirm-lease on` if they know that setting. The original still fails, as a known issue.

A reviewer read these changes. The three scripts keep their checks, and the first now also reads the key at its next owner. Without the wait, the other two would no longer reach what they test.
The allowance of 2 s applies only to seeds with a stray clock, and is the tolerance that the manual states. The copy of `proxy/future_watermark` differs only in its set-up, and is as strict.
The copy of `loss/paused_clock` has the same checks, but it is **no replacement**, since it tests another setting. The original was right, and its bug stays open for the default.

## Changes for failed disks and lost journals

| test | change | why |
|---|---|---|
| The script that hunts the mutant `LateWatermark` | It is now a second script, which gives each disk its old journal and not an empty one. The first script is unchanged, and still runs. | An empty journal is now noticed by itself, so the first script no longer depends on the watermarks. |
| `a_flipped_bit_costs_only_the_record_that_it_is_in`, now `a_flipped_bit_costs_no_record` | It demands more records, and [lately the last one too](bugs/last-journal-record.md). Reviewed: the old test demanded that a damaged last record be lost, which was the bug. The new one flips the same bits, demands every record, and fails without the fix. Another test now shows that a torn record is left out. | A record with one flipped bit is mended. |
| `no_file_is_read_until_the_journal_has_been_read_and_made_anew` | The journal must still be read before any file, but is made anew after them. | Until the heads are synced and marked, the old journal is the evidence that they are whole. |
| `only_small_writes_to_open_files_on_a_prompt_disk_are_quick` | It is replaced by a test that no write is made on the driver's thread. | That path was the limit `hung-disk`. |
| The simulator's random seeds | They have one more fault and one more story. A disk's record of harm is cut back when its trouble is ended early, and is no longer cut back by a flipped bit. | The record excuses logs, and should say what happened. |

**Reviewed, by someone who did not write them: each is as strict as before.** The first script of `LateWatermark` does what it did. The bit-flip test demands all that the old one did. The order test still demands the journal before any file.
The test of the driver's thread fails with the old code put back. The record of harm excuses a log for longer only while a disk really fails, and a hung disk counts as unwritable only for the limit about an end that too few machines could store.

## The test of an operator's second request

`an_operator_is_hung_up_on_for_more_than_one_short_request` demanded a hang-up after a second request even if the first had been answered. The older test of a generated
cluster demands the opposite, and stays as it is. The new test sends its second request while the first is unanswered, and checks that answered requests may follow each other.
Its long lists are as they were.

Reviewed by reading, by someone who did not write it. The old demand contradicted the older test, so it was wrong, and the new test is as strict about what remains: a timeout does not pass for a hang-up.
Neither form tests an operator that goes on asking and reads no answers.

## Changes to the audit

[The audit](../testing/audit/README.md) was copied unchanged, and then changed where a fix had taken away what it relied on. No limit, load or seed has changed.

| what | change | on 3f21284 |
|---|---|---|
| every power cut | It now also gives the machine a new boot id, and removes the node's notes from `/dev/shm`, as a reboot does. Otherwise the notes would vouch for the disks. Each scenario has a `/dev/shm` of its own. | `power-cut-memory` breaks nothing. |
| `power-cut`, `old-member` | They need an unattended return after a power cut, so they set `confirm-disks off`. The new `power-cut-confirmed` has the default, and an operator who confirms. | That was the default. `power-cut` broke nothing in one run, and `old-member` nothing in four. |
| `misplaced-write`, `store-goes-back` | Under the new default they would pass only because nothing is served. So after their old wait, an operator confirms the disks. `misplaced-write` is in error if the disks still wait for that. Each also has a twin, ending in `-off`, which sets `confirm-disks off` and has no operator. | Both forms of `misplaced-write` break P3 and P7. So did `store-goes-back-off`. `store-goes-back` did in three runs of four, as it depends on timing. |
| `island-accept-loss` | If `accept-loss` refuses because that master may only be cut off, and no new owner takes a write in the same 10 s, the promise is kept. Then no key's history may be illegal, unless another log's loss was accepted. | It breaks P4. |

`proxy-stop` and `upgrade` are new. The first run of `upgrade` overran the audit's ten minutes for a scenario. So it now waits 1 to 2 s after each node, and demands a healed cluster twice in each roll instead of after every node.

The script `proxy/long_pop` checked its set-up with one `TIME`, as `proxy/future_watermark` did. [Its copy](../testing/reproductions/proxy/long_pop.py) has the same correction, and still fails on 3f21284.

Reviewed by reading, by someone who did not write them. The checker, the model and the load are untouched.

- The reboot makes a power cut harsher. The twins ending in `-off` are the old scenarios step for step, and the forms with an operator only add to them. These are as strict.
- `power-cut` keeps its steps and checks, but it is **no replacement for the default setting**, under which P46 is no longer kept: the keys wait for an operator. That is the recorded cost of `confirm-disks`, and the old scenario was not wrong.
  `old-member` too now tests only `confirm-disks off`, and no scenario makes its faults under the default.
- `island-accept-loss` is as strict. A refusal counts only if it names that master and no new owner takes a write, and the cluster must then heal. It does not try `--master-is-off`.
- The shorter waits of `upgrade` make its restarts harsher, and every answer is still checked. But it would miss a cluster that fails to heal after one node's restart and is cured by the next.
- The copy of `proxy/long_pop` repeats only the check of its set-up, and is as strict.

## The audit's bad disks were dead nodes

The audit's shim failed, slowed or hung every write of a process. Since nodes keep notes in `/dev/shm`, that included the notes, which are on no disk. So a node with a failing disk exited at once, which the audit tolerates,
and one with a hung or slow disk stopped its own thread. The new scenario `monitoring` showed it: the node exited with `Input/output error`, and `DiskFailed` never fired.

The shim now spares files in `/dev/shm`. The node then lives on with its bad disk, as it did at 3f21284, which had no notes. No limit, load, timing or seed has changed.
This bears on `straggler`, `hung-disk`, `hung-rack`, `failing-disks`, `few-machines` and `chaos`. [Each has run once since](audit.md#the-run-at-954f715), and broke nothing. No scenario now makes the writing of a note fail.

Reviewed by someone who did not write it: as strict. The shim tells the notes by their file system, and every scenario mounts another one for its disks. In a run of `failing-disks`, both nodes with failed disks met the errors, lived on and reported the failure.

## Three checks that did not know of the confirmation of the store

| what | why it was wrong | change | on 3f21284 |
|---|---|---|---|
| the audit's `power-cut-memory` | It passed with no coordinator active. So no loss was accepted, and none of 19,310 groups was read. | An operator vouches for the store before the old wait. A loss must be accepted, and old keys must then be read. | It breaks P47. |
| [`disk/memory_mode_loses_old_keys`](../testing/reproductions/disk/memory_mode_loses_old_keys.py) | It failed for the same reason. | The copy runs `confirm-disks` once, if `status` asks for that. | It fails, with 1,281 keys gone. |
| [`control/store_record_vanishes`](../testing/reproductions/control/store_record_vanishes.py) | Each trial put all disks back, but kept the nodes' notes from the trial before. Those show that the store has gone back, so only the first trial was served. | The copy puts the notes back with the disks. | It fails, with two wrong answers. |

No limit, load or seed has changed.

Reviewed by someone who did not write them, by comparing them with the old ones and running each on both builds: as strict. All three pass now, and fail on 3f21284 for the original reasons.
There, 8 of 10 saved keys answered nil, 1,284 old keys were gone, and the audit read nil for old keys. The audit's word is given only while no coordinator is active and `status` asks for it.

## The audit's search

A search that gives up is now tried once more without the writes in doubt. Only an order that it finds counts, and such an order is one for the whole history too. A long reply is kept as 64 bits of SHA-256, in place of a hash
with a random seed, and a saved history has its long commands in full. So [an undecided history](audit.md#the-run-at-954f715) can be checked again afterwards.

Reviewed by someone who did not write it: as strict. We made every first search with a write in doubt give up, and compared the second with trying every order, on 43,966 small histories. It called 22,473 legal, all rightly, and left the rest undecided.

## The key that `restore` cannot write

`a_key_that_cannot_be_written_keeps_no_other_out` used a large set with a repeated member, which now loads. It uses a large hash instead, whose marker's name is taken by a key of another type. Its assertions are the same.

Reviewed by reading, by someone who did not write it: as strict. The cluster still refuses one large key, and the test still demands its name, the exit code and all 3,000 other keys.

## The hunt for the mutant `FirstHitWins`

Its script, `log_that_was_replayed_out_of_order_is_read`, leaves the order of a replay to chance. It caught the mutant in 13 of 48 seeds, and a hunt has 12. So about one in forty of the changes that alter a seed's course let it escape, and one did.
The hunt now uses `old_value_lies_in_the_segment_that_is_searched_first`, which dictates that order and asserts that it came about. It caught the mutant in all of 200 seeds, and passed in all of them without it.
The old script is unchanged. It still runs as a test, and hunts `SegmentsInOrderOfId`, which it caught in 32 of 48 seeds.

Reviewed by someone who did not write it: as strict. No script or seed was dropped, and a panic of the new script's own assertions would not count as a catch. Both mutants are caught.

## The drill's choice of the outage

`drill report` was changed to take the stretch of waits that is nearest to the declaration of the death, and no longer the longest that began up to 200 ms after it ([why](bugs/drill-wrong-stretch.md)).
That can give a lower freeze or a higher one. The longest stretch and the longest wait are reported as before, and the existing tests of the measure are unchanged.

Reviewed by someone who did not write it: it was weaker, since a short stretch at the declaration could hide a long outage just before it. It now takes the longest stretch up to the nearest one.
So it differs from the first rule only in leaving out the stretches after that one, which was the purpose.

A second reviewer read that mend, and ran the first rule and the present one on two made-up records. The mend is stricter than what it replaced, and closes the case that it names. **In the opposite case it is still weaker than the first rule.**
If the coordinator's clock is behind, a short stretch at the declaration hides an outage that begins just after it. With waits from 1,000 to 1,060 ms and from 1,100 to 2,290 ms, and a declaration at 1,050 ms, the first rule gives 1,190 ms and the present one 60.
That takes a declaration that seems to precede the outage. Leaving out such later stretches is the rule's purpose, so it was left. The longest stretch still shows 1,190 ms, and a freeze must be read together with that column.

That case has since been mended: stretches that begin up to 100 ms after the declaration now count in any case. This can only raise the length of the chosen stretch, and no test was changed. A third reviewer ran it with every error of the clock up to 100 ms, and found it stricter: the figure was never too low.

## The proxy's scripted nodes

Those in `outcomes.rs` and `doubts.rs` now also answer `CLIENT ORDERED`, `CLIENT FENCE` or `PING`, as real nodes do. Someone else has read that change, and found the tests as strict as before: no fault, limit or assertion differs.

## The tests of moves between slots

A move's push is now [a script that also leaves a mark](bugs/stranded-job.md). So in the proxy's `doubts.rs`, four tests know that step by `EVAL` where they knew it by `RPUSH`, and one of them counts one more `DEL`, for the mark. Their faults and timeouts are the same.
The expected failure for a forgotten receipt has become a test that passes. `a_script_without_declared_keys_runs_once_whatever_its_first_key_depends_on` now sets feature level 4, [from which on its refusal applies](bugs/script-twice.md).

Someone else has reviewed this. The tests of moves are as strict: they still check the push's list and element, and the exact number of steps. The test of scripts is as strict at level 4, but no longer covered the levels below, where the bug remains. An expected failure now does.

A move now has [other steps](bugs/stranded-job.md), so the nine tests of moves that knew the old ones by their order have been replaced by those of `doubts/moves.rs`. These have the same faults and timeouts, at more steps. A real client port holds the keys, and they check both lists and that
no other key is left, where the old ones checked which commands were sent. One demand differs: after `-INDOUBT`, an element that has not arrived must now go back, where it had to be pushed later. All three scripted nodes answer the proxy's reading of the ledgers without recording it.
Someone else has read these against the old ones, and found them as strict. Each old fault is still there. The changed demand is one of the two outcomes that `-INDOUBT` allows, and is checked exactly. The old check that a look fences a lost push has gone with that look, and the test of slow moves checks the new fence.

`an_older_proxys_script_may_read_the_time_before_its_first_key_until_the_level_is_raised` is gone, since it demanded the very thing that [let a script run twice](bugs/script-twice.md). The expected failure beside it now passes with the same assertion.
The scripted node of `known_bug_an_old_node_cannot_confirm_the_error_of_a_script_without_keys` now refuses `EARLIER` too, as an old node does.
Someone else has read both changes, and agrees. The removed test and the one that now passes cannot both hold, and a refusal without effect is the lesser harm. The expected failure still loses the reply to the attempt that runs.

In the proxy's `safeguards/messages.rs`, the scripted nodes of `is_overtaken` now hand a script's message back when `PUBSUB WITHHOLD` follows it, [as real ones do](bugs/split-script-messages.md). The `PUBLISH` that comes later is judged in its place.
In `a_part_whose_only_key_has_left_with_a_message_is_not_settled_in_that_keys_slot`, the `SPUBLISH` now follows the script, since one that comes before a script no longer leaves its part.
Someone else has reviewed these. The second is as strict. The first was weaker, since a proxy that dropped a withheld message would have passed, so it now demands that each is published.

The scripted node of `doubts.rs` can now also list a second node in its map, for a new test. The existing tests get the same maps as before.
Someone else has read that change, and found the tests as strict: without the second node, the map's bytes and the effect of a death are the same, and no fault, limit or assertion differs.

## The wider fuzzer of expensive requests

Reviewed by reading, by someone who did not write it: as strict as before. Its limit, its seed and its obvious cases stay, and it gains cases. Two things were exchanged.
One in ten of a search's random arguments is now a sharp one instead of a serial number, and the long value of a plain form goes into its last spelled argument, where it used to be left out of some types.
It sends nothing behind a blocked request, so it did not find [the stall in the parser](bugs/closed-blocked-client.md), which has a test of its own.

## The forged identity file

`a_file_of_an_unknown_version_stops_the_node_and_is_left_alone` took the identity file to end with its first block, of 64 bytes. That file now has a second sector, so the test's checksum covered 128 bytes, and it forged a damaged block and not a newer one.
It now names each block's length. For the files of 3f21284 it writes the same bytes as before, and its assertions are unchanged.

Reviewed by reading, by someone who did not write it: as strict. It forges only the first block, so an unknown version in the second sector alone is not tested.

## Scans across a drain, and overtaken messages

Reviewed. I compared the scan's old and new tests, and read the other two. Each keeps its fault, and still fails on the old wrong answer. The scan's is stricter, since it also demands that the retry succeed. A closed subscriber is what the documents promise for a missed message. Three expected failures became ordinary tests in another form.
The scan across a drain now demands the error at the drained node, and then that a second scan finds every key. Its helper `scan` returns None for that error, on which the other tests in `walks.rs` still fail. It first waits 20 s, as they do.
The message that is delayed for 2 s was to arrive in order. Now the subscriber must get only the later one, and be closed.
The close behind 64 kB has the same steps and assertion, in a function that the new expected failure shares.

## A dead node's last message

Reviewed, by someone who did not write it: as strict. I compared the old and new steps. The faults, times, seeds and expected message were the same, and the new retry loop ran only after `-TRYAGAIN`, which that publisher could not get. The new test fails without the node's refusal.
The expected failure had a new name, and the same steps and assertion. Its second publisher says nothing of the death, which is true only of a proxy that has not heard of it. A new test has the same faults, with a publisher that names the map as the proxy does.

## A scan that begins as slots move, and a dead node's message through two proxies

Two expected failures became ordinary tests, with the same faults. The scan now waits while the first master holds its step or says `-TRYAGAIN`, and then must find every key. The old steps remain in a new expected failure, which also loses that master's pings.
The second message is now published once every node shows the death, since the first proxy no longer answers sooner. The simulator has no proxy, so a test of the proxy checks that it waits.

Reviewed by someone who did not write it, by comparing the steps and running the tests. The scan's test is as strict: the faults, times and seeds are the same, and some scan must end with every key.
The message's test alone is not. It does the waiting itself, so no change of the proxy can make it fail. It fails without that wait, and those steps are an expected failure again, since the proxy does not always wait. Only the proxy's test guards the fix.
That test and the scan's failed with their fixes taken out.

That test's script now names `PUBLISH`. It had demanded the wait of every script, which was [a new bug](bugs/message-order.md). Its other cases, its times and its assertions are the same.
Reviewed by someone who did not write it, by comparing the steps and running it. It still fails without the wait. It is weaker for a script that hides its `PUBLISH`, because the proxy is.
That case is in the README, and has an expected failure in the simulator. A new test of the proxy demands that such a script does not wait.

## A client that gives up at the proxy closes its connection

Three tests in the proxy's `stopping.rs` played a client that gives up by shutting down only its sending side. Such a client is still reading, and [refusing its writes was a bug](bugs/half-closed-client.md).
They now close the connection after the same wait, and check the same requests at the nodes. The test of the flush no longer reads `-INDOUBT`, since it has no connection to read it from.
It now waits 4 s for the reset and not 20 s, within which it came even if the flush was not stopped.

Reviewed by someone who did not write it, by comparing the texts. The waits and the demands on the nodes' requests are the same. The flush's test is stricter about time, and fails if its link is not reset at once.
It is weaker in one point: nothing checks any more that a stopped flush is answered with `-INDOUBT`.

## Slots that every survivor has handed on

The expected failure was a unit test, which demanded an owner from one call of the assigner. [The fix](bugs/all-survivors-are-sources.md) takes several steps of the whole cluster, so that demand is now made by a simulator script,
`slots_that_every_survivor_has_handed_on_get_an_owner_and_no_other_key_freezes`. It reaches the same state with six nodes, allows 10 s, and also checks the values and the other keys. The unit test now checks the dead node's other slots.

Reviewed by reading and running, by someone who did not write it. It is stricter about values and other keys, but weaker about time: the old test demanded an owner after one failure timeout, and the script allows 10 s.
`known_bug_slots_that_every_survivor_has_handed_on_freeze_for_over_2_s` now makes the demand on time. The script also runs without a `repair-delay`, which hid [a loss of data](bugs/vacated-log-short-of-copies.md).

## The size of the map

The expected failure built a map with 200 sources for each slot by hand, and demanded that it fit in a message. [The fix](bugs/state-outgrows-etcd.md) is that no such map arises. So one test now builds the same map with the most sources
that there can be, and a simulator script crashes all nodes 68 times and shows that there are no more.

Reviewed by reading and running, by someone who did not write it: as strict at feature level 4, since the two tests together give the old one's claim. The old one also stood for the levels below, where the bug remains. An expected failure now does.

## A power cut now needs a word on the store first

After a power cut, [no coordinator takes over until an operator has vouched for the store](bugs/store-loses-a-commit.md). That changed these checks in the simulator.

- `after_a_power_cut_a_confirmation_stands_in_for_one_absent_backup`, `one_confirmation_brings_all_back_after_a_power_cut` and the helper `is_whole_or_unavailable` now give that word, and then check the logs as before.
- The simulated operator gives it whenever a coordinator asks and all silent nodes are gone for good. It used to give it only for wiped disks. It counts as a confirmation, which `a_kill_of_everything_needs_no_confirmation` forbids.
- `a_node_that_has_lost_its_disk_does_not_vouch_for_the_store` and `a_store_is_not_trusted_while_three_machines_are_silent` kill all processes where they cut the power, and `one_sound_disk_that_knows_better_is_enough_to_refuse_an_old_store` has `confirm-disks` off. They could not have failed otherwise.
- The mutant `SaveBeforeCounterIsHeld` has that last script, because in its old one the new owner's renewals now bring the counter to the disks anyway.

**Reviewed.** The three scripts that give the word keep their faults and their later checks, and the word names no log. The two that now kill all processes fail if doubts, or silent machines, are ignored. The mutant is caught by its new script.
The simulated operator had become less strict: it also answered a coordinator that had no reason to ask, so no random seed could show a needless wait. [The next entry](#the-simulated-operator-gives-no-needless-word) corrects that.

## The simulated operator gives no needless word

It now vouches for the store only if three of the machines that the coordinator names are gone for good, or have a reason to have forgotten. Those reasons are a loss of power, a harmed disk, and a restart without notes or with a blank disk.
It still vouches whenever newcomers wait for machines that are gone. This only takes cases away from those in which it helped, and no fault, seed or limit has changed.

Reviewed by reading and running, by someone who did not write it: it is stricter, since it only adds a condition for the word. With a coordinator that doubts every node, 10 of 78 storms failed, but none of 150 quiet stories.
A fault still excuses a node's doubt for the rest of the story, so a needless wait after an earlier power cut can go unnoticed.

## The return of slots after an overload

`an_overloaded_cluster_puts_off_rebalancing_and_reads_on` demanded that a restarted node own a certain key within 20 s of the burst's end. After [a change to slow disks](bugs/slow-syncs-long-freeze.md), in seed 6 all its slots came back 2.5 s before that end.
The burst had made it one of the fullest nodes, so the balancer rightly moved a sixth of them on, with that key, just before the test looked. The test now also accepts a return during the burst, as it did before if the key stayed.
Its faults, seeds and limits are the same.

Reviewed by someone who did not write it: **it was weaker, and has been undone.** It passed every run that the old form passed, and also any in which the key came back for a moment and then left for whatever reason.
In 76 of 120 seeds it no longer looked at the cluster after the burst at all. The old assertion is back word for word, and [the balancer has been changed](bugs/slots-moved-twice.md) instead.

The expected failure for slow syncs now also fails, for another reason than its expected one, if a disk is taken for failed. The same reviewer compared it with the old one line by line, and found it stricter.
Its delay, fault, seeds, limit and expected message are the same. The new check panics with another message, which turns the test red.

The unit test `a_backup_is_given_many_trips_if_even_the_quickest_is_slow` now has three slow writes where it had one, and expects the same wait. The long wait after a single one was [a bug](bugs/slow-syncs-long-freeze.md), and its old input is now the first row of `a_passing_delay_does_not_make_writes_wait_long_for_a_hung_disk`.
Reviewed by someone who did not write it: **it was weaker, and has been mended.** That row has only an upper limit, so no unit test showed any more that a single slow write counts at all. The test now also demands the exact wait after one, and fails if that is ignored or counts in full.
The mend was reviewed by a third person: stricter, since it only adds an assertion. It expects 51,150 ms, and got 50,305 with the single trip ignored and 52,390 with it counted in full.

## Torn transactions and the owner that has not heard of a loss

Two expected failures in the simulator's `torn.rs` have become ordinary tests, with the same faults and the same assertions, and each checks more afterwards. Like `loss/torn_transactions`, the one of transactions takes a refusal for a right answer.
`a_copied_entry_does_not_tell_whether_it_was_part_of_a_transaction` has a new name and keeps its comparison, and now also shows that the entries differ at feature level 4.

Reviewed, by comparing each test with its old text. The faults, their order and the old assertions are the same, and the mutants `ServeTornTransactions` and `GiveUpUnannounced` fail them. The test of transactions accepts `-TORN` only where `DEL` then finds exactly one key of the pair, so refusing everything does not pass.
The owner's test passes because the loss no longer takes effect. The write is still removed with its collection when the operator accepts the loss again, as [the bug's file](bugs/torn-collections.md) says.

## The audit and `-TORN`

The audit did not know `-TORN`. It took the error for the reply of a request that had run, which made the group's history illegal. It now takes it for a refusal, but only after an operator has accepted a loss, and only for keys that the scenario has given up, whose histories were allowed to be illegal already.
For any other key, and at any other time, it is still a wrong answer. `accept-loss` must still find an illegal history, and `-TORN` no longer counts as one. The two scenarios now say which keys are given up before they say that a loss is accepted, since the clients read both.

Reviewed by someone who did not write it, by reading and by running `accept-loss` and `power-cut-memory`: as strict. Only histories that could be illegal before are affected.

`a_key_is_withheld_if_the_page_that_was_written_with_it_is_older` now makes its hash below feature level 4. Only such a collection's pages are still partners. The fault and the assertions are the same.
With a sum, the collection is withheld and so no half is served, but its partner is served. `whatever_entries_are_lost_a_large_collection_agrees_with_the_keys_that_were_written_with_it` checks that case.
The proxy's `writes_that_are_refused_together_are_tried_one_by_one` now expects `PING batched-writes` at the end of the batch, and is otherwise the same.

Reviewed, by reading `a9b45da` with the code that judges histories, and the two tests with their old texts. The audit is as strict. A refusal is checked as a request without effect, and only in groups whose histories were never held against the system.
Elsewhere `-TORN` still counts as a reply, which no history allows. `accept-loss` must now find a real loss, which is stricter. No fault, load or limit has changed. The audit was not run for this review.
The test of the older page keeps its assertions. What it no longer demands, that the partner of a collection with a sum be withheld, was never promised, and the new test shows that no half is served.
A second reviewer compared the proxy's test with its old text: as strict. It demands the same replies, and still compares the whole batch.

Two tests in the client port's `torn.rs` showed that the check writes nothing by comparing the log's last number, which the check now moves. They now forbid it to write, and demand that it ends. The expected failure for a second loss is an ordinary test with the same steps.
Reviewed by someone who did not write it, by reading: as strict. The check writes in two places, and without leave each makes it wait, which fails the test. Seeds, steps and how often the check runs are the same.
It now runs in one turn, but the other tests of that file still run it in small steps.

`known_bug_a_loss_leaves_no_trace_if_the_new_owner_dies_before_any_write` ran in the client port, which has no digests, and so cannot show the fix.
The simulator's `a_loss_is_remembered_although_its_new_owners_die_before_any_write` replaces it. It has the same two losses with a death between them, and demands `-TORN`. Without the fix it is served the half.
Reviewed by someone who did not write it, by reading both and running the new one: as strict. The old test forbade one reply, and the new one allows only `-TORN`, after one death and after two.
With no era in digests it fails at its check of the digests. With that check taken out too, it is served the older entry, which is the old test's failure.

## The time of a single machine

In the unit test `a_majority_decides_and_without_one_the_cluster_keeps_its_time`, one row expected the coordinator's own clock to set the time against that of the only machine that was up. That was [the bug](bugs/first-clock-decides.md), and the row now expects no time.
The other rows are unchanged, and there are five new ones. The wide seeds changed no existing seed: six seeds of the two older ranges had the same fingerprints before and after `82c94cd`, and what was added later applies only to wide ones.
Reviewed by someone who did not write it. The eight other rows are unchanged. The old row demanded a time that one clock had decided, and the test now fails with the old code. The new row gives up no service, since a machine that is alone gets no lease.
The fingerprints were not compared again.

## A script whose slot goes to an old node

`known_bug_a_script_publishes_early_if_its_slot_has_just_gone_to_an_old_node` had nodes that said that they could withhold messages, and then could not. [The fix](bugs/split-script-messages.md) is that no node says so while that can happen.
Its replacement sends the same transaction to new nodes below feature level 4, and demands that no part of it runs. A test of the real client port checks the node's answer.

Reviewed by someone who did not write it: as strict. A transaction of which no part runs publishes nothing early, and both tests fail when the fix is taken out. Neither moves a slot, so they rest on the rule that no old node joins at feature level 4.

## Clients that have left the proxy

`known_bug_a_split_transaction_goes_on_after_its_client_has_given_up` demanded that no part be sent again, which would leave the transaction half applied. Two tests replace it, and ask which value stays.
With one proxy the test passes, and also demands that the transaction is finished. With two it is [still expected to fail](bugs/gone-client.md).

`no_write_overtakes_those_of_a_client_that_hung_up_too_soon_to_have_given_up` demanded that the second client's write never runs, since it waits for the first's. The first client's write is now stopped, so the second need not wait.
The test now demands that they do not both run. It also has a case in which the first client has turned its replies off, so that its write runs as before.

Reviewed by reading, by someone who did not write it. The old expected failure demanded more than the manual promises, which says that such a transaction is finished. The harm that it stood for is still shown, with two proxies.
The second test keeps its demand that the newest value stays. In the case without replies the first write must run, so there the second must not, as before.

## Clients that hang up, without the urgent byte

[Taking out the byte](bugs/urgent-byte.md) brought back two bugs, so two tests that passed now have expected failures in their place.

- `a_client_that_shuts_down_only_its_sending_side_during_an_outage_gets_every_reply` is now an expected failure, with the same steps. A new test makes its demand for a client that shuts down at once, and so does the test of three such clients, which waited 100 ms before.
- `the_writes_of_a_client_that_has_closed_at_once_do_not_outlast_an_outage` now sends a `PING` first, whose reply brings a reset. Without one, the writes go on, which `known_bug_a_client_that_has_closed_at_once_cannot_go_on_at_another_proxy` shows.
- The expected failure of the crowd demanded `OK`, and that the value stay. Its replacement has the same crowd, and demands `-INDOUBT`, since the crowd is held up for longer than the client waits.

Reviewed by someone who did not write it, by reading the changes and running the tests. The first two are weaker because the proxy is, and the old tests were not wrong. What they no longer demand is kept in two expected failures, which fail for their own reasons and are in the README.
The first of those stops at its lone `SET`, so its script and its deep pipeline do not run for now. The crowd's test is as strict about safety, since it forbids the `OK` that could be undone. It does not check that the write runs.

## A journal that was damaged before a head was opened

Seed 2000009000299 of [a trial](seeds-after-the-fixes.md) failed because a log's end could not be proven. We ran it again. Two bits of one backup's journal were flipped 42 and 11 ms before the head was opened, and stayed on the disk.
A second backup's replica was damaged afterwards, and all power was lost. Two of the head's three disks were thus harmed, which is [the stated limit](../docs/guarantees.md#end-cannot-be-proven). A backup cannot tell what a damaged record held, so it is right to doubt its heads.

`is_known_limit` dated that harm by the flips. It now also counts a disk as harmed when its process ends, if its journal was harmed during that process and still has more than one flipped bit. One bit can be mended, and is not excused.
This applies only to an end that cannot be proven, and two harmed disks are still needed. No fault, limit or seed has changed. With that change alone, the seed passes with one known limit met.

Reviewed by reading, by someone who did not write it. The old check was wrong, but the new one excused too much: each record can be mended of one bit, so two bits in two records, or in unused space, harm nothing.
The disk now counts as harmed only if the backup's own reader also finds a record that it cannot mend. That only takes excuses away. The seed was not run again, since it needs the code of its trial.

That narrowing was reviewed by someone who did not write it: it is stricter. It adds one condition to the only place that sets `journal_lost`, and only `is_known_limit` reads that. The condition uses the backup's own reader, so a fault in that reader could
still be excused, but only where it was before. Seeds 770000 to 770199 pass with it. They do not show that the excuse is ever given.

## The simulated operator gives up later writes in mixed builds

Since [`f184c72`](bugs/second-end-outranks.md), a coordinator refuses to give up a recorded end below feature level 4, unless the operator also gives up the new owners' writes. The simulated operator now gives that consent in seeds with mixed builds, and in no others.
Without it, such a seed would wait for ever for a recovery that is refused on purpose. No fault, limit or seed has changed.

Reviewed by someone who did not write it: it excuses no loss that was checked before. The consent is read only by the refusal, so with it the coordinator does just what it did before. The operator still accepts only losses that `is_excused` or the story allows,
and forfeits the same keys as before, which are those in the incomplete log's slots. In other seeds, a needless refusal now fails the run. Seeds 770000 to 770199 pass, and accept 111 losses.
Random seeds never checked later writes to forfeited keys, and those with mixed builds never meet the refusal. The scripts in `second_ends.rs` check both, and the two for the refusal fail without it.

## The audit's intruder follows redirections

With seed 8501, the scenario `locked` reported P75 as broken. `intrude` looked up a key's owner once, and the balancer published a new map in the same millisecond. The read-only user's `EVAL` and the final `GET` then got `-MOVED`, which counted as a write that was not refused and as a changed key.
The audit was wrong: only a slot's owner runs a script, and so only it can refuse the script's write. A copy of the old check that begins at a node other than the owner fails in the same way.

The read-only user's scripts, and the admin's `SET` and `GET`, now follow a node's redirections for up to 5 s. A `-MOVED` that is left after that still breaks P75, and so does one to a stranger, to any other command, or from the proxy.
Three checks are stricter: the first `SET` must succeed, and `-MOVED` no longer passes for a refusal in P77 or P78. No fault, limit, workload or seed has changed, and the balancer stays on.

On 24f71d60, the corrected scenario passes with seed 8501, and so does a copy that begins at another node. That copy breaks P75 on a build whose scripts do not check the user's role. The scenario itself breaks it on a build that lets a read-only user send `SET`.

Reviewed by reading, by someone who did not write it: every command must still be refused, and a redirection is never taken for a refusal. The key must still hold its value at its owner. So the check is at least as strict.

## The requests of evicted clients at the proxy

`the_requests_of_evicted_clients_count_against_the_limit_on_memory` failed once on a loaded machine. The test was wrong. It counted every request that the proxy had ever taken as one that it still held, and each of its clients closed after 20 ms.
Since it was written, the proxy has learnt to [end the writes of a client that gives up](bugs/gone-client.md) after 20 ms, which rightly makes room for the next. So the test passed only while its clients closed just too soon to have given up.
With sleeps of 60, 150 and 300 ms it took all 40 requests and failed, although the proxy never counted more than 1 MB of its 4 MB, and evicted nobody.

Its clients now stay connected, and each is sent in when the one before it has been taken or evicted. After each, the proxy may have at most 16 clients, counting the evicted ones whose requests have not ended. The limit, the requests and the bound of 16 are the same.
It stops after 40 clients, or once 7 s have passed and memory is short. The proxy's timeout is now 600 s, so that no request ends by it. A slow machine can thus make the test try fewer clients, but cannot raise the count.
It failed in 6 of 6 runs when clients never wait for memory, and in 6 of 6 when the requests of evicted clients are left out of that sum.

Reviewed by reading, by someone who did not write it: the bound is the same, and is now checked after every client. The longer timeout only keeps more requests in the proxy.

## A close that another test can delay

`no_write_runs_if_its_client_gave_up_while_the_node_was_paused` closed its socket by dropping it. A process that another test is starting holds a copy of every socket until it runs its program, and the close leaves only with the last copy.
It could then reach the node after the pause. We found that by reading, and did not see it fail. The test now shuts down its sending side first, which sends the same packet at once.

Reviewed by reading, by someone who did not write it: the node sees the same requests and the same close, and the check is unchanged.

## Two tests of the check of a longer replica

89914279 made the coordinator check prefixes below feature level 4, and two tests changed with it.

- `which_answers_prove_an_end` had run with the check off, since its helper never showed the replica map a feature level. The helper now answers each question with yes (2e556117).
- `disk_puts_a_later_record_in_the_last_place` in `ends.rs` was split in two, so that other scripts can roll processes back before the cluster restarts.

Reviewed by reading, by someone who did not write it: both are as strict. The first has the same cases and expects the same ends. No question is left open, so a case that expects no end cannot pass for want of an answer.
The second makes the same steps in the same order, and is still the script of the mutant `SkipPrefixCheck`.

## A round of certificates that the proxy never saw

`a_generated_cluster_runs_and_takes_new_users_and_authorities_without_a_restart` failed once, because the proxy had reloaded its files three times and not four. The test was wrong. It began each round once the nodes and coordinators had reloaded, without waiting for the proxy.
A process acts on files only when it has seen them twice, half a second apart. The second round restarts nothing, so it can be over before that. By the times in its log, the proxy went from the first round straight to the third.

The test now waits for the proxy in each round too. Its last check, for four reloads, is unchanged.

Reviewed by someone who did not write it: it only adds waits that can fail. Some other reloads are still not awaited, but by reading they have at least 6 s before anything needs them.

## Tests of closed clients at a node

[A node now runs a closed client's writes first](bugs/precedence.md), where it cannot refuse them. Several tests had demanded a refusal, or an older value, as a stand-in.

- The two expected failures in `hanging_up.rs` demanded that the first write is refused, which a loader with the same packets forbids. They now write a newer value and demand that it stays, behind 2,000 writes or a full socket. Both fail without the fix.
- `known_bug_a_wait_is_missed_if_the_last_packet_need_not_be_a_late_close` used made-up times, and is gone. `a_newer_value_stays_if_a_client_closes_at_once_at_a_paused_node` shows that the value stays when no wait is found at all.
- The two `a_wait_counts_although_…` tests expected the older value below 100 ms. They now demand the newer one in every case, and find the same limit by the refusals. Their client's input now ends, as the driver would report.
- `a_silence_counts_from_the_last_reply` expects `:1` without a following reply after 999 ms, since the second write now waits for a reset.
- `no_write_runs_after_a_close_that_is_behind_unread_requests` sends the same requests in three parts. After a long wait for a core, a node would run only one write of a single large part.
- The new `a_loader_that_has_filled_a_paused_nodes_socket_loses_no_write` first sent 15,000 writes, and failed in half of its runs. With segments of 64 KiB they back up the log, and a client that has hung up is then [refused](bugs/half-closed-client.md).
  That happened in 20 of 25 trials, and in 23 on `be3a1d5`. It now sends as many bytes in 1,000 writes.
- The expected failure of a dead node's last message published the next one at once. It now first waits for as long as the node tells a proxy to, and a test of the proxy shows that it does.

Reviewed by reading, by someone who did not write them: all are sound. Those that demanded a refusal now demand what the refusal was for, and `a_silence_counts_from_the_last_reply` finds the same limit.
The loader's test was wrong, since it forbade a refusal that is documented, and that the last release gives as often. It still fills the socket, and the port's `a_loader_whose_close_shows_while_a_reset_is_awaited_waits_and_loses_nothing` has more writes than a node runs unsaved.
The expected failures about a scan's new owner, a scan under an old coordinator and a surviving tombstone became ordinary tests with the same scenarios.

## A newer write that now waits

`known_bug_a_write_that_the_proxy_has_not_taken_replaces_one_through_the_same_proxy` let the node answer the older client's read only after the newer write had been acknowledged, and then demanded that the older write never ran. [The fix](bugs/untaken-write.md) makes the newer write wait for the older, so that script could not end.
In `a_write_that_the_proxy_has_not_taken_replaces_none_through_the_same_proxy`, the clients send the same. The node answers 100 ms after the newer write was sent, and that write must be acknowledged and must be the last. It fails without the fix.
The set-up of TLS in `the_farewell_of_tls_is_not_taken_for_a_last_request` moved to a function of its own. `what_a_crowd_that_has_left_keeps_of_each_other_grows_only_with_its_size` counts the entries of the new lists, against the same limit.

Reviewed by someone who did not write it, and accepted. The old script could only have passed by dropping the older write, which no promise demands. The new one demands what matters: the newer write is acknowledged, and nothing replaces it.
With the proxy's source from before c857bcd5, it failed in 20 of 20 runs, for that reason. With the fix, a reset may stop the older write, so that it can pass without any wait. `no_write_overtakes_one_that_is_still_in_a_departed_clients_input` covers that, since it demands that both writes run, and in order. The other two changes loosen nothing.

## A half-close after a wait for a loader

`a_client_does_not_give_up_by_waiting_for_a_loaders_input`, and one case of the script `proxy/untaken_write`, demanded `OK` for a client that waits 40 or 50 ms behind a loader and then half-closes. A client that times out sends the same packets, and [its write must not run](bugs/untaken-write.md#the-attack).
So those checks demanded the loss of acknowledged data. Their case is kept as `known_bug_a_client_that_shuts_down_its_sending_side_behind_a_loader_gets_errors`.
The test's eight clients now fill their windows, wait 400 ms, and half-close with a last request. The script's client half-closes with its request. Both demand the same replies and the same order as before.
`a_client_that_times_out_behind_a_loader_can_go_on_at_another_proxy` was an expected failure. Its five clients now send different commands, and it demands that none of their writes runs at all. Each waits for the proxy's close, so that a busy machine cannot turn it into the case of a write that is on its way.

Reviewed by someone who did not write it, and accepted. The proxy cannot tell the two clients apart, so the old checks and the safety of the one that times out could not both hold. The old case still runs, as an expected failure.
With the excuse taken out of `judge_hang_up`, the changed test fails. With the proxy's source from before 1d71ac6a, the test of the timeout fails, and the expected failure passes.

## The time that a slow loader takes to finish

Three tests in the proxy's `left_behind.rs` let a loader finish 1,000 round trips in a row within the 20 or 60 s that they allow for one reply or one close. On an overloaded machine that alone took longer.
They now wait in `finish_loader`, which allows 20 s for each ten round trips, and their own limits count from the loader's last. Their clients, faults and checks are the same.
With 30 ms added to each round trip, `a_client_does_not_give_up_by_waiting_for_a_loaders_input` failed before, and all three pass now.

**Reviewed by someone else: the old limits were wrong, and the checks of replies and order are as strict.** No document promises a pace for a loader, so those limits measured the machine. A loader that stops still fails each test.
With no write waiting for a departed client, all three fail. Without the excuse in `judge_hang_up`, the first and the expected failure do. If no client ever gives up, the test of the timeout does.
They do now allow a slow proxy: all three pass with 50 ms added to each command that a departed client runs alone. `nobody_is_evicted_from_a_line_behind_input_that_is_not_taken` failed in that run.

## Expected failures about clocks beside an old process

Two expected failures in the simulator's `upgrades.rs` ran `master_jumps_either_way`, and failed at its first check. When they became ordinary tests, its later steps asked for things that only the old release decides.

- `one_wrong_clock_is_outvoted_under_a_coordinator_of_8b5a952` leaves out the check of `status`, since that coordinator reports no clocks. All checks of keys are kept.
- `one_wrong_clock_is_outvoted_beside_a_node_of_8b5a952` gives each direction of the jump a cluster of its own. The old node could inherit the key in the first round, and the second then made its clock the wrong one. `known_bug_a_node_of_8b5a952_expires_its_own_keys_by_a_fast_clock` shows that case.

`a_key_that_has_expired_stays_gone_when_its_master_forgets_the_time` was only renamed, since the master now keeps the time. `the_last_new_node_keeps_its_correction_until_its_clock_next_jumps` has a master whose time does go back.

Reviewed by someone who did not write them. Both fail without the fix, and keep every check of keys, in both directions. No document promises that an old coordinator names a clock, so that check needs no expected failure.
The second round that was given up had a *slow* clock on the old node, and the expected failure named above has a fast one. `known_bug_a_node_of_8b5a952_sets_deadlines_by_a_slow_clock` was added for it. With that, they are as strict.

## Scripts that need their writes to go to one head

The scripts about a misplaced record, and `a_rollback_leaves_no_recovery_waiting_for_the_check_of_a_prefix`, need an unsaved write to reach one backup of the present head. When nodes began to ask each other for the time, the simulator's random choices changed, and they failed before any check.
In one seed the head that the script had waited for was opened by the cleaner, in a buffer that was nearly full. In the other, the cleaner opened a head just before the write. Either way the write went to another head.

They now begin with `subject_with_room`, which waits for a write to fill the buffer, and lets the cleaner finish. Their faults, seeds and checks are the same.

**Reviewed: the scripts were wrong, and the change is sound.** In the traces of two missed seeds, the master changed its head as it should, and the script stopped before it had done its damage. With the mutant `SkipPrefixCheck`, the changed script of `ends.rs` gives a wrong answer in each of 40 seeds.

That set-up still missed in about one seed of 250, as when the script's own overwrite started a merge. `subject_with_room` now fills the buffer with new keys, so that there is too little garbage to merge. The script of `ends.rs` then missed in none of 1,500 seeds, and the mutant still fails it in each of 40.

**Reviewed by someone else: the second change is sound, and as strict.** It only adds acknowledged writes before the faults, and a set-up that misses still fails the script. The five scripts that use it and should pass missed in none of 150 new seeds each.
With `SkipPrefixCheck`, each of the four about a misplaced record gives a wrong answer in 11 or 12 of its own 12 seeds, and in 97 to 99 of 100 new ones. So a few seeds show nothing, but each test fails.

## A script that took the coordinator for a migration source

`a_receipt_outlives_the_migration_source_of_its_slot` takes the receiver of a move's next request for the old owner. If the move has been stuck for a while, that request can go to the coordinator, which passes it on. The script then failed before any check, with "the migration source has other keys".
That happened in one of 60 seeds both before and after [nodes began to skip work in their backups' turns](bugs/thousand-on-one-machine.md), but only afterwards in one of the test's twelve.

It now waits for a request between two nodes. Its faults, seeds and checks are the same.

**Reviewed: the script was wrong, and the new one is as strict.** In seed 10 the old one took a request to a coordinator, and so looked for that coordinator's keys. Of 60 seeds of both scripts with this set-up, only that one waits for another request, and all pass.
A move that sent no request between nodes would fail the script, and the mutant `DuplicateRunsAgain` still does.

## The expected failure about nodes that wake after the store has lost their move

It is now `nodes_that_wake_just_after_the_store_has_lost_their_move_lose_no_writes`, with the same faults and times. As an expected failure it had ended at its first seed, which hid two faults of the script in later ones.

- In seed 2 the first range that moves has no cold key. The script now looks in the other moving ranges too, and then takes a string key.
- In seed 3 another node hears of the commit, so the store is rightly refused. Such a seed now ends there, and the test fails if more than four of the twelve do.

The test still loses a write when [the fix](bugs/counter-reached-again.md) is taken out.

**Reviewed: the script was wrong, and the new one is as strict.** Its faults, times and last check are the same. Without the fence and the deaths, it loses the write in ten of the twelve seeds, seed 2 among them.
In seeds 3 and 5 the store is refused, with the fix and without it, which is the right outcome.

## A half-close that could come a turn after its requests

`a_client_that_shuts_down_its_sending_side_gets_all_its_replies` failed once on a very busy machine, with a program from before the latest fixes. It did not print the replies then.
Pauses of the node give such a failure, by [a refusal that the node makes on purpose](bugs/busy-node-misses-a-wait.md) when it has seen the requests 100 ms before the close. The test could not keep a busy machine from causing that.
Its socket is now corked, so that the close leaves with the requests. It sends the same requests and demands the same replies. Sent in that way, they got no reply at all from `8b5a952`, which has the original bug.
The other case is kept as `known_bug_a_loader_is_refused_if_its_node_is_paused_just_before_it_sees_the_close`.

**Reviewed by someone else, by reading, and accepted.** The old test was wrong to demand every reply however long the node was held up, since docs/commands.md says that such a pause counts as a wait. The refusal is still a fault, and is rightly kept as a known issue.
The corked test alone is narrower, since its close never comes in a later turn. `blocking.rs` in the port's tests covers that without a real clock: a close 99 ms after the first turn is served, and one at 100 ms is refused. Together they are as strict.
That this refusal caused the one failure is likely but not shown, since its replies were not printed.

## Late news of a lost commit

[The fix](bugs/counter-reached-again.md#late-news-and-late-pings) turned two expected failures in `forks.rs` into ordinary tests, with the same faults and times. Their forged pings now name the inquiry that the last coordinator's real map named.
Each has a copy whose messages name none, as those of `be3a1d5` do, and the copies are still expected to fail. `a_late_ping_does_not_lift_a_fence` runs with both kinds of ping.
The expected failure for a log that was retired in a lost commit became an ordinary test with the same script. Only its name changed.

## A correction that had to go wrong

`status_names_a_node_whose_correction_has_gone_wrong` got its wrong correction from [a bug that is now fixed under a new coordinator](bugs/fast-clock-joins.md). It now loses the messages that keep the correction in step. Its timing and its demands are the same.

**Reviewed by someone else, by reading, and accepted.** The test is about `status`, and the fix took away the wrong correction that it needs. The lost messages bring that back, with the same error of 10 s and the same checks.
They stay lost while the node restarts, which makes the last check no easier. `the_last_new_nodes_keep_the_time_while_a_clock_is_slewed` covers the case in which they arrive.

## A loader whose input ends after a long wait, and four expected failures of the proxy

`a_client_does_not_give_up_by_waiting_for_a_loaders_input` demanded `OK` for clients that fill their windows behind a loader, wait 400 ms, and half-close with a last request. A deep pipeline that times out sends the same packets, and [its writes must not run](bugs/untaken-write.md#a-deep-pipeline-that-times-out).
So that check demanded the loss of acknowledged data. Its case is kept as `known_bug_a_loader_whose_input_ends_after_a_long_wait_behind_another_gets_errors`. The test's clients now end their input without the pause, and it demands the same replies and the same order after the same second of waiting.

Four expected failures are now ordinary tests, with the same clients.

- The deep pipeline that times out runs once in place of up to ten times, and none of its writes may run at all.
- The client that reads late must not have its write run, and must be told.
- The client that half-closes beside a connection that is not yet accepted now waits for the older write, so the outage ends before its reply is read.
- The slow script beside another's outage is unchanged.

**Reviewed by someone who did not write it: accepted.** The old check and the deep pipeline's demand opposite outcomes for the same packets, and only the second protects acknowledged data. The new check still fails if any of its eight clients is stopped or runs early.
The four others demand at least what they did. With the limit of 250 ms taken out, the deep pipeline's test fails and the expected failure turns red. With the ordering of closes taken out, both of its tests fail. All passed 20 times on two busy cores.

## The helper for a hidden close at the proxy

2589b9bc gave `requests_after_hidden_close` in the proxy's `stopping.rs` a parameter for the client's patience. It also split the wait of 500 ms into five steps, each followed by a turn of the proxy.

**Reviewed by someone who did not write it: accepted.** The two existing tests keep their patience of 2 s, their requests and their demands. Their wait grows only by those five turns, during which the node still refuses every write.
The new test with a patience of 80 ms fails without its fix.

## A write that went ahead while a reset was awaited

`a_loader_whose_close_shows_while_a_reset_is_awaited_waits_and_loses_nothing` demanded that a write which came after the loader's close ran before the rest of the loader's input. That is [the bug](bugs/close-during-reset-wait.md).
It has the same requests and times, and still demands that the loader waits and loses nothing. It now demands that the other write comes last.

**Reviewed by someone who did not write it: accepted.** The old order was the bug. The loader must still get no reply for 99 ms, and all 5,000 of its writes are still counted.

## Three tests of the driver that took a read for a write that runs

The driver now reads during a crowd of connections, and [defers the writes](bugs/precedence.md). `a_close_between_the_poll_and_a_read_is_told_with_what_came_after_it` and `a_close_behind_a_crowd_of_new_connections_is_told_with_what_came_after_it`
demanded that the close be told in the turn of the read. They now demand that it be told before the deferral ends, with the same connections. `a_deferred_write_waits_for_a_close_that_is_told_later_and_a_read_does_not` shows that no write runs before that.
`the_reads_keep_up_with_a_flood_of_connections_that_has_lulls` demanded a read in one of two turns of a crowd. `a_flood_delays_no_read_and_a_write_only_for_the_connections_that_came_before_it` now demands one in the first. The rest of it is unchanged.

**Reviewed by someone who did not write it: accepted with one addition.** The tests' port ignored `defer`, so they would have passed a driver that deferred nothing. Each of their turns now checks that all it has read is deferred, and they fail without that call.

## The audit's checks of odd requests

In `calm`, the checks of P21, P28, P34 and P35 asked whichever node owned their key at the start. If that node was declared dead, they took its redirections for [broken promises](audit.md#the-run-at-5fccc5cf).
Each check now asks the present owner. If that is declared dead during the check, P29 is undecided, and so is the check's promise if it found something. The audit then does not pass, and nothing is tried again.
P29 is broken if a request used over 350 ms of processor time, as in `costly-requests`. A new check asks the proxy whether each refused request has had an effect, and no death excuses that. The check of P21 has a list of its own.

The check of P40 counted two lists 2 s after its clients had left. On a busy machine their moves were still running, and docs/proxy.md says that an element is then in neither list for a moment. It now counts once the lengths have stood still for a second, or after 30 s.

With the master paused during the script, or during the blocked pop, the new checks leave P29 and that check's promise undecided, and keep the rest. Without a pause, they keep all. On `8b5a952` they still break P21, and P40 with 360 of 400 elements.

**Reviewed by someone who did not write it: accepted.** A dead master must redirect, so the old checks were wrong. No death lets the audit pass. With the master paused during the check of P35 and a finding planted there, the audit printed P29 and P35 as `UNDECIDED` with their evidence, and exited with 2.
On `8b5a952` it broke P21, and P40 with 360 of 400, and exited with 1. Lists that stand still without an element still break P40, and so does an error from `LLEN`.

## The script about a drain counted its own delays

`master/drain_stalls_giver` counts a wait as far as the node was running, but the node is busy with other clients throughout. So a delay of the script, which has over a hundred threads, counts too.
Stopping the script for 300 ms at a time failed it in three of three runs, with 180 to 234 ms, while no turn of the node took over 8 ms.

[The copy](../testing/reproductions/master/drain_stalls_giver.py) has the same load and limit. It sends its `PING`s from another process, and takes the time of each reply from the kernel. It behaves with and without those stops of the main process. On 3f21284 it failed in both of two runs, with 518 and 1,571 ms.

**Reviewed by someone who did not write it: accepted.** By reading, the original counts its own delay as a wait whenever the node is busy meanwhile. The copy has the same load, limit and check for a death, and leaves out only the time after the reply had arrived.
It failed on `8b5a952`, with 976 ms, and behaved at 8a363933, with 36 ms. That does not prove what caused the original's one failure.

## The simulator's search, when a value is written twice

The search for a legal order treats all values that nobody has seen as alike, which keeps it short. It did so only if no value at all was written twice, but a retried `SetExpiring` or `SetIfAbsent` repeats its value. So [seed 3000084030552](seeds-after-the-fixes.md) had no verdict.
Now only the values that were seen must be written once. No seed, workload or limit has changed.

That changes no verdict. Without additions, an outcome depends on a value only by showing it, so giving all unseen values one name keeps every order as legal or illegal as it was.
The other shortcuts are that a seen value's write did happen, and that such a value cannot come back. Both need only that value to be written once, which is still checked.

`the_verdict_is_that_of_trying_every_order_if_values_are_written_twice` makes 100,000 small histories, and compares the search with trying every order on those that repeat a value. They are legal and illegal, and the value is seen and unseen. The old search passes it too, so the two agree on all of them.
`a_repeated_value_that_nobody_saw_does_not_slow_the_search` has the seed's shape. The old search had not ended it after most of a minute. A history in which a repeated value was seen still gets the slow search.

**Reviewed by someone who did not write it: accepted.** The argument holds for each shortcut of the search. We also compared it with trying every order on 1,160,129 other histories of up to 11 operations, with repeated and negative values, and with operations removed, copied or given wrong outcomes.
The change applies to 342,353 of them, of which 57,715 are illegal. No verdict differed.

## A flush that goes ahead of a closed client

One case of `nor_a_later_change_of_any_kind_and_its_other_writes_run` demanded that a closed client's writes to other keys still ran after a later `FLUSHALL`. Those would [undo the flush](bugs/write-without-effect.md).
The case has moved to `a_write_that_has_changed_nothing_is_not_undone_by_input_that_takes_over_a_second`, which demands the refusal even for a key that the flush did not find.

**Reviewed by someone who did not write it: accepted.** A write that came before a flush must not leave a key after it. The new case also checks that the key is absent, and the old test's other cases are unchanged.
**Reviewed by someone else, and accepted: the tests are as strict.** Their faults, times and checks are the same, and the copies keep the old messages. Naming the real inquiry is right, since the last coordinator's real pings do.
With nodes that believe every message, both tests lose a write, as do `a_late_ping_does_not_lift_a_fence` and the two new tests of a passed-on move and a min open segment.

## Expected failures about huge members, a returned master and messages below level 4

[Two tests of sorted sets](bugs/largest-elements.md) and [one of scans](bugs/scan-outrun.md) became ordinary tests. [That of messages below level 4](bugs/message-order.md) was renamed, and is still expected to fail.

**Reviewed by someone else, by reading, and accepted.** All four have the same requests, faults, times and seeds as before.

## The changes for release 0.2.0

Each file lists the changes and their verdicts. Their second and third readers are models that had not written the change, and they went by reading unless they say otherwise.

- [late-writes-at-a-node.md](changed-fault-tests/late-writes-at-a-node.md) and [late-writes-at-the-proxy.md](changed-fault-tests/late-writes-at-the-proxy.md), which have changes that were **not approved**
- [restarts.md](changed-fault-tests/restarts.md)
- [leases.md](changed-fault-tests/leases.md)
- [one-clock.md](changed-fault-tests/one-clock.md)
- [audit.md](changed-fault-tests/audit.md)
- [clocks.md](changed-fault-tests/clocks.md) and [time-in-doubt.md](changed-fault-tests/time-in-doubt.md)
- [cold-keys.md](changed-fault-tests/cold-keys.md)
- [losses-and-disks.md](changed-fault-tests/losses-and-disks.md)
- [scans-renames-messages.md](changed-fault-tests/scans-renames-messages.md)
- [promised-key.md](changed-fault-tests/promised-key.md)
- [old-releases.md](changed-fault-tests/old-releases.md) and [older-etcd.md](changed-fault-tests/older-etcd.md)

## The changes for release 0.3.0

[review-0.3.0.md](changed-fault-tests/review-0.3.0.md) has two models' verdicts on these, and lists the tests that are **not as strict** as they were.

- [pulse.md](changed-fault-tests/pulse.md), [jury.md](changed-fault-tests/jury.md), [many-deaths.md](changed-fault-tests/many-deaths.md) and [woken.md](changed-fault-tests/woken.md)
- [order-of-closes.md](changed-fault-tests/order-of-closes.md) and [late-repeats.md](changed-fault-tests/late-repeats.md)
- [jobs.md](changed-fault-tests/jobs.md)

## The changes for release 0.4.0

- [crowded-proxy.md](changed-fault-tests/crowded-proxy.md)
- [cuts.md](changed-fault-tests/cuts.md)

## Restored for release 0.5.0

- [restored.md](changed-fault-tests/restored.md)

## On a noisy machine

- [noisy-machine-proxy.md](changed-fault-tests/noisy-machine-proxy.md)
- [noisy-machine-real.md](changed-fault-tests/noisy-machine-real.md)

## A simulated client that was too hasty

- [hasty-client.md](changed-fault-tests/hasty-client.md)

## Further changes for 0.6.0

- [levels-below-8.md](changed-fault-tests/levels-below-8.md)
- [test-run.md](changed-fault-tests/test-run.md)
- [kept-messages.md](changed-fault-tests/kept-messages.md)
- [node-as-a-door.md](changed-fault-tests/node-as-a-door.md)
- [offers-to-waiters.md](changed-fault-tests/offers-to-waiters.md)
- [the-proxy-as-a-door.md](changed-fault-tests/the-proxy-as-a-door.md)
- [clocks-that-lag.md](changed-fault-tests/clocks-that-lag.md)

## Found by a later check

- [unrecorded.md](changed-fault-tests/unrecorded.md)

## A rate that is now refused

- [least-disk-rate.md](changed-fault-tests/least-disk-rate.md)

## An image on another machine

- [copied-disks.md](changed-fault-tests/copied-disks.md)

## A right login behind many wrong ones

- [shared-checks.md](changed-fault-tests/shared-checks.md)

## Deadlines that are dates

- [dated-deadlines.md](changed-fault-tests/dated-deadlines.md)

## The dates of writes

- [dated-writes.md](changed-fault-tests/dated-writes.md)

## Beats in place of renewals

- [upkeep.md](changed-fault-tests/upkeep.md)

## Refusals after a loss

- [scars.md](changed-fault-tests/scars.md)

## Ends that rightly wait

- [unproven-ends.md](changed-fault-tests/unproven-ends.md)

## Standing heirs

- [standing-heirs.md](changed-fault-tests/standing-heirs.md)
- [jurors-first.md](changed-fault-tests/jurors-first.md)

## A second reading for release 0.6.0

- [review-0.6.0.md](changed-fault-tests/review-0.6.0.md)

## Batches from a whole read

- [gathered-writes.md](changed-fault-tests/gathered-writes.md)

## Links that drop large packets

- [narrow-links.md](changed-fault-tests/narrow-links.md)
- [short-answers.md](changed-fault-tests/short-answers.md)

## Room for what adds no data

- [granting-room.md](changed-fault-tests/granting-room.md)

## Masters that lag

- [lagging-masters.md](changed-fault-tests/lagging-masters.md)

## The proxy's memory and timeouts

- [proxy-limits.md](changed-fault-tests/proxy-limits.md)

## A second reading of the changes for heavy loads

- [review-heavy-loads.md](changed-fault-tests/review-heavy-loads.md)

## Pauses that are complete, and rolls from 0.6.0

- [pauses-and-rolls.md](changed-fault-tests/pauses-and-rolls.md)

## Dates by proof

- [dates-by-proof.md](changed-fault-tests/dates-by-proof.md)
- [margin-for-the-clocks.md](changed-fault-tests/margin-for-the-clocks.md)
- [dead-logs.md](changed-fault-tests/dead-logs.md)
- [messages-and-stalls.md](changed-fault-tests/messages-and-stalls.md)
- [settings-and-watches.md](changed-fault-tests/settings-and-watches.md)

## Wills that fit

- [wills-that-fit.md](changed-fault-tests/wills-that-fit.md)
## The refusals of `follow`

- [follow-refuses.md](changed-fault-tests/follow-refuses.md)

## Deadlines between the bounds

- [waiting-for-the-bounds.md](changed-fault-tests/waiting-for-the-bounds.md)

## Files on slow disks, and a corrected clock

- [files-on-slow-disks.md](changed-fault-tests/files-on-slow-disks.md)
