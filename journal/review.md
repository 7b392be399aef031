# A review by someone who wrote none of it

A fault test that is changed after it failed may have been wrong, or may have been talked round. And the changes
that came last have had the least testing. So both were read again, looking for harm.

## Tests that were changed

| change | verdict |
|---|---|
| The model forbids naming a life that began after the death (e143c00) | **Right.** That life joins after the death is recorded, so any map with it has the death too. The old behaviour stays as a flaw that must be caught. |
| The replica fuzzer exempts moved entries where there is no watermark (e675203) | **A real limit**, now in [guarantees.md](../docs/guarantees.md). But it also skipped two checks that have nothing to do with it. Those are back. |
| It held a head only to the watermark that it had (18e8234) | **Weaker** for a closed head, and it hid a bug. That was fixed, and the check restored, in 525fa51. |
| `check_data_with` reconnects after an error | **As strict.** Errors were retried before, and the first answer must still be right. That client asks for a map only on `MOVED`. |
| The `down` test used two nodes | **Not needed.** It has the default cluster now, and passes. |
| The comparison with Valkey has rebalancing off (a488817) | **Right:** a rightful `MOVED` is no difference in meaning. Its generator avoids only what depends on the instant of asking. |
| No allocation became fewer than 50 (b32f8ab) | **The old test was wrong**, since the list of dead values must grow. It does so 28 times, which is now the bound, and reads must allocate nothing. |
| The faults of `bench chaos` (64095c9, 44976bb) | **Stricter:** faults were added, and the 30 s limit stayed. But seeds now draw other faults, so the two runs that healed too slowly on a saturated disk cannot be repeated. They were never fixed. |
| The client's test that one slot delays no other (a5743e1) | **Stricter** by spacing its reads, but its bound also went from 25 to 33 ms. It is 25 again, and passes. |
| Healing waits for `is_copying()` (2734d7a) | **The same** sum as before. |
| A failed write ends at a sector's edge (1f5a504) | **Right** for a disk with atomic sectors, which is now a stated assumption. |
| Keys whose loss was accepted are not judged (d634443) | **Right.** All that they answered before is judged, and the other keys are read first. |
| A drained node keeps its journal (a14c9fd) | **Right.** It is no replica. |
| Any coordinator may exit while the store has gone back (f6289bb) | **As strict.** Each must still stop, and with an error. |
| Health waits for nodes that are still stopping (2fd9ca2) | **Stricter.** |
| A surplus is counted in nodes, not files (e13487c) | **Stricter** than before, when there was no upper bound. A head and a copy of it on one node go unnoticed until the segment is freed. |
| A bit that flips twice is no damage (927ae2c) | **Right.** The file is as it was written. |
| A script's client no longer strays to a random node | **Right.** The clients of random seeds still do. But the simulated 2 s leave out a client's time to learn the map. |
| The script with a chain of sources restarts its victims | **Right.** Four masters gone for good can take all copies of a segment. It still demands four sources at once. |
| The status test's estimates are 50 ms lower (e4b368a) | **Right.** So is the failure timeout. |
| The budget of two harmed machines | **Right.** It is renewed only after the disks have been audited. |
| The known limit of rule 4 | **Right.** It takes the master and all three backups. It is generous in counting any harm to a disk, whatever file it hit. |
| The known limit of rule 5 (24cd64b, widened in 0049b97) | **Too wide.** See below. |

**Rule 5's excuse** took any two harmed disks, after any moment with fewer than three machines, even one long after the
end was recorded. In a cluster of four, losing two servers is such a moment, so a bug that lost a log to two servers
alone would have passed. Now the moment must come before the replay began, and every machine that could store the
end then must have been harmed. That takes a failure of every machine. Scripts get no excuse at all, and a new one
loses two servers under load. Nothing had been hiding there: 12,000 seeds pass. In them 811 logs met one of the two
limits, so these are not rare once everything restarts and two disks are harmed.

**`TrustHeadAfterReboot` had begun to escape.** Its script waited 2 s for earlier segments to be synced, but that takes
up to 2.4 s. The log was then incomplete with or without the mutant, and its keys were not judged. My first guess,
bad luck with the dice, was wrong: six times as many power cuts caught nothing. The script now waits four heartbeats,
and in every other world the disks keep nothing unsynced.

## Late changes

**`ONCE ... @tenure` could run a write twice.** It takes a receipt that is not final for absent, trusting that any
receipt of its own tenure is final. That fails in a move. When the lender dies, its log is replayed from disk, and that
log has gone on to higher numbers than the borrower's writes, which therefore stop being final. A repeated `SET` then
overwrote a later one. Now the request looks at whatever receipt the log has, final or not: an old one does no harm,
and one of this tenure is always the newest. Capping the lender's numbers in the master would have done too, but the
rule would then rest on two crates. No random client quotes a tenure, so two scripts do, with the mutants
`OverlookOwnReceipt` (the bug) and `QuoteAnyTenure`.

In the rest I found nothing. This was by reading, and these are the things that it rests on:

- **Batches and fusing.** A slot is in a batch once, and a batch is in one log, so rule 12, `WATCH` and `ONCE` can go by
  it. A master that misses the map in which a lent slot left, and sees it return, is saved by `Log::adopt` dropping
  what has another batch. The highest id is stored by itself, so fusing it away frees no id.
- **The journal.** A file's creation and its blank blocks are always in one batch, which is never journalled. A head's
  name is never used twice. A half is released only by a job that syncs every file named so far.
- **Head writes on the serving thread.** A batch with a sync never goes that way, and the second poll of a turn reads the
  clock again.
- **The undertaker** starts before any socket or lock. The folder's lock is released only when the last thread has ended,
  so no write of a dead process can land after its successor's.
- **Moves.** Only tenures without sources move. On a lent slot the log expires nothing and keeps its tombstones, and the
  sweeper of receipts and pieces touches only open slots. The stand-in for an absent key has number 1, and could tie
  with a real write only if the lender had no entries, and then its first answer ends the loan.
- **A close writes the watermark too** (525fa51). Both blocks are in one sector, and such a write is never split. A
  late settling can put an older watermark back, but without its closing block the file is only a copy, which is used
  only if it matches a digest. Taking version 255 for damage (340acca) costs only that number.
- **Reads of replayed keys** (d4dd059) tell an unsaved entry by its place. That holds because an unsaved buffer is never
  compacted.

## A second review

### Tests that were changed

Where a verdict says that a test still fails, the system was broken by hand for that run.

| change | verdict |
|---|---|
| A second log may wait for the master that the test keeps down (357eae1) | **The old test was wrong, but the new one was weaker.** It excused any unproven log while that node was down, and passed with a coordinator that waits for every node. Now only a log whose head was on the dead nodes is excused, and that coordinator fails it. 40 runs of 40 pass, three of them with such a log. |
| Tests that pin a key to a node run without the balancer (40067c1) | **Right**, and the assertions are the same. With a master that ignores its lease, the paused master's test fails 3 times of 3. With an unproven log taken for empty, the lost tail's test fails. `bench chaos` still has faults with the balancer on. |
| Tests with a time limit have the machine alone (d4b75e4) | **As strict:** the same limits, loads and faults. They no longer meet other tests' load, which was never part of them. |
| The wire's golden bytes (7921ca2) | **Right.** Only the version changed, and on purpose. |
| `bench recovery` does not wait for side segments (c74abb8) | **Right.** It still waits until the dead log's sources are dropped, which needs the heirs' side segments, and until no segment lacks a copy. |
| Unexpected errors fail two checks (6af47e9) | **Stricter.** |
| The nemesis's odds saturate (c0017c4) | **The same** draws, short of the overflow. |
| `bench witness --patience` (6035778) | **The same** 60 s, unless asked. No test asks. |

No other limit, timing, workload or seed was loosened in the tests, the simulator or the benchmarks' checks since 258e71f.

### The courier could fall behind by a whole lease

Its queue held one parcel for each socket, and that was taken for a bound. But a turn's limits on writes exist so that
renewals and confirmations never wait long, and those now queued behind a reply for every client. Since 6673177 the courier
may be 4 MB or about 250 sends behind, and the rest are made on the spot.

10,000 clients read one key from one master for 9 s, twice for each row. The machine was busy, so the courier was forced on.

| value | backlog | longest wait of a parcel | heads given up | requests served |
|---|---|---|---|---|
| 100 B | unbounded | 139, 159 ms | 14, 5 | 179,000, 60,000 |
| 100 B | bounded | 26, 31 ms | 0, 0 | 462,000, 438,000 |
| 32 kB | unbounded | 165, 213 ms | 5, 6 | 32,000, 32,000 |
| 32 kB | bounded | 14, 19 ms | 0, 0 | 255,000, 374,000 |

Two smaller faults went with it. A socket tells its error only once, so when the courier made a dial's first write, a
refusal looked like a close, and a witness would wait out its deadline. And two payloads that overlap in memory would have
been a panic, though no message has such yet. Each of the three has a test that failed first.

One race is left: if the courier's write is what learns that a connection timed out, the peer is reported as having closed
it. That is only a hint, and the simulator gives false ones.

### A hot node was never relieved

`bench operations`, with the flags of its test, failed once in five runs on a busy machine: after 120 s a node still had 4.75 times the
mean of requests. The store showed that it had given away all but 24 slots, all of them busy. Memory comes first as a reason to give,
but busy slots never move for memory. So a node that was still above its share gave nothing, and was never asked about its requests.
Now it is (d74d365). A script builds that state and fails without the fix. Afterwards 16 runs of 16 passed, in 14 to 28 s. That alone
says little, since eight more runs without the fix had passed too. This may also be some of what [flaky-tests.md](flaky-tests.md) put down to a saturated disk.

### Where I found nothing

- **The courier's bytes.** A receipt is set before the socket is reported, so no wake-up is lost. What an owner offers can
  only grow until it has its count, and an evicted client never writes again. A TLS session's own messages go out directly
  only when no parcel is under way. A parcel that is lost at exit is a closed connection, which rule 8 allows.
- **Keeping a head's backups** (3d6c8ac). A dead or restarted backup is trouble, and after trouble backups are drawn anew.
  The price is that what a master writes meanwhile lies on three disks, so its recovery would be slower.
- **Pages and the index, made ready for a replay.** A manifest's numbers only steer growth. An insertion splits one table at
  most and enlarges one about sixfold at most, and the stock is at most 32 MiB. Peak resident memory rose a little: from 268-270 to 272-273 MiB in
  `bench churn --live 80` with 256 MiB, and from 586-598 to 601-613 MiB for four heirs with 600 MiB, filled to 91% by a recovery.
- **Slots going home.** A claim ends when its move is recorded, so moves end too. While one of them is stuck (limit 9),
  memory is not balanced anywhere.
- **Handing slots on more than once** (f22bcdb). A tenure with a live source after its first never thaws early, however many it has,
  and no source can be its heir. The old-disk script gave half of its odd seeds to a new case, and keeps the old one in the rest.

### The last changes

Two more readers, who wrote none of it, read the last changes to tests without running them.

| change | verdict |
|---|---|
| 6ca254e, the unreachable tail | Accepted. |
| giving the test of operations the machine to itself | **Turned down**, and never landed: it hides what a saturated disk does to the balancer. |
| f22bcdb, three old disks | Weaker, since it took worlds from the old script. 0375130 gives them back. |
| 13322e2 | A bug: a host that took no writes held up all balancing of memory. Fixed in 0375130. Neither has a test of its own. |
| 452c9f5, the simulator's transfers | The old client was wrong: in seed 44957 it left a `WATCH` behind, and `-CROSSSLOT` was the right answer. The new one is stricter. We first blamed `EXEC`, changed it (cc72f12), and found that the seed still failed. |
| the audit's own corrections | Sound, but one had dropped a wait, which is back. `drain-cancelled` does not confirm that the drain is still waiting. |

### After the horizon, the prompt watermark and the knocks

| change | verdict |
|---|---|
| `await_whole` (eb8b853) | **The old test was wrong:** it wanted every cleaner idle at once under load, which nothing promises. The new one has the same patience, and every copy that was under way must end within it. Without load all copying must stop, which is new. |
| `a_slow_disk_does_not_hold_up_recent_keys` allows for a segment that is only on slow disks | **Right:** no reader can beat a second then. But nothing kept the excuse from covering every seed. Now it may cover one segment in all. |
| The audit's `headless` | **The old one was wrong:** it demanded what limit 7 rules out. The new one keeps the crash just after the coordinators', adds writes, and also fails if a master without a lease answers. |
| The audit's `balance-empty` was removed | **It was wrong**, since the balancer leaves such nodes out on purpose. But nothing replaced it, and the new help was untrue too: a drain gives them nothing. `nodes_that_start_empty_get_slots_from_a_death_and_not_from_a_drain` now tests that. |
| A read ahead of the horizon is refused, not held (5370860) | **The old test was not wrong; the behaviour was changed**, and is a stated limit. The new one is as strict: exactly `-TRYAGAIN`, then "not found" within 0.5 s, where a second was allowed. |
| A crash without coordinators; a master that reaches no backup | **Stricter.** The crash comes after 10 ms, not 2 s, silent coordinators are added, and the old partition is kept as it was. |
| `urgent_work_goes_first_but_nothing_starves` looks at the seventh second | **Weaker for a recovery's first five seconds, on purpose.** Its bounds are the same after them, and a new test demands that nothing starves before. |
| `bench witness --allow-unavailable` (47459ca) | **As strict by default.** With it, that answer counts as waiting, so the patience still bounds it and every value is still checked. But it excuses `-UNAVAILABLE` for the whole run, so use it only for a restart of everything. The run that failed stays failed. |
| The script for a master that has just lost its backups (0a12d6b) | **Stricter:** it cuts the links at the moment that matters. |
| The journal's size in tests, and the wire's version | **The same** sizes as before. |

Two bugs, each shown by a script before it was fixed:

- **A lone backup passed for all that could be expected** once only three machines were left. With a link down too, its master went
  back to the silent one, and lost its reads for five seconds at a time. My first fix, to keep a lone backup once it had one, failed the same
  script: the two that reached each other still counted as well connected, so the third was declared dead, and its next life was tried anew.
- **Nodes that left together all knocked on the same sixteen takers**, which the first two used up. The rest waited 800 ms for
  each further try, and a clean stop gives up after three.

In the rest I found nothing, by reading. A watermark follows the sync that covers it, and the journal is restored before any file is
judged. An older open head on a sealed backup shows that no later one counted, so its lease is the last. `EXEC` looks at
each watched key, so an expiry without a write still fails it. An heir's window always holds the newest segment that it lacks.

### The audit's last changes

Read by one more who wrote none of them, with the records of their runs. What was tightened here was built, but not run by that reader.

| change | verdict |
|---|---|
| `lender-link` | **The old one was wrong:** it waited for a move that rightly no longer begins. The new one is **as strict**: only the setup differs. Neither confirms that the heir was held up. It was in four of the new one's five runs. |
| `recent` gives the oldest keys 30 s | **The old 10 s were not promised, but the new one was weaker.** That the load took the disks' time was not measured, and the newest keys' bound, half of the oldest's, had grown from 5 s to 15. It is 5 again, and `recent-quiet` demands the 10 s while the load rests. |
| `etcd-wiped` follows limit 8 | **The old one was wrong:** it wanted no restart after a coordinator had failed too. **The new one was weaker** by two faults. Both are back: the active coordinator dies with a second wipe, and in `etcd-behind` all die before the wiped members return to one that is behind. The store must also stay down after the coordinators restart. |
| `scrub` sets its interval | **Right, and as strict.** With the default it fails. It judges only that the data survive: 58 of 205 rotten files were still on disk after 2.5 intervals, probably because a backup scrubs at most 20 files a second. |
| The planted expiry fault | **Right.** A key whose reprieve got no answer may be found late, so that fault was none. Real reads are judged as before. |
| `split` in two halves | **The old one was not wrong.** It was slow because the system failed it, and the second half lost its draws and its history. It is whole again, and the half runs too. |
| Only an owner's clock may expire a key | **Stricter:** an excuse was removed, and none added. |
| The test in place of `balance-empty` | **Right for what the flag's help now says**, but for its last clause, which has no test. `balance` keeps the bounds without the flag. The manual's "every node's memory" still names no exception. |
| `no_slots_are_moved_off_a_master_that_has_just_lost_its_backups` | **Stricter.** It was changed because it passed without the fix. A move that is stuck shows in the map, and one that ended shows in the read. No mutant keeps it honest. |

## Answers on demand, five members of etcd, and the first release

Read by one who wrote none of it, up to the first [release](releases.md).

| change | verdict |
|---|---|
| `ONCE` no longer quotes an assignment, and three tests and two mutants went with that (683b11c) | **Right**, and both scripts now demand an answer to the repeat. But no mutant was left to show that they reach a second run. `each_script_notices_a_write_that_runs_again` does that now. |
| The scripts that stall a replay lose `Read`s in place of `Split`s (683b11c) | **As strict.** They now catch a node's requests to its own backup too. |
| The segment that becomes unreadable is the newest, not the oldest (683b11c) | **Right.** A key that is newer than a lost segment is now served, and `on_demand.rs` has two scripts for the older segment. |
| The receipt's script waits until its slots are copied (3a3f423) | **It lost a case:** slots that go home uncopied, which is now the usual way. Both run now. |
| The witness's test kills the watcher too (4f954e1) | **Right.** It tests the tool, which needs an outage to name. |
| Coordinators wait on an old store, and no longer stop (92519b6) | **Weaker:** they were watched for 16 heartbeats, a third of the 100 timeouts before. It is 100 again. That they write nothing is the stricter demand. |
| The tests of etcd have five members (92519b6) | **As strict** for each number of failures. An old disk is harmless only if the others return in time, but it now takes three failures to lose a commit, and limit 8 says so. The intruders' test must stop three to end the quorum. |
| A third excuse: a head's backup is gone for good, and the other two have restarted (e73781e) | **Right.** It is the last sentence of limit 4, and it needs a machine that is gone, so no older seed or script can use it. Two deaths alone do not meet it. |
| A quarter of the seeds mix builds (bf812eb) | **Stricter:** they have two storms, of which the second is at the highest level. |
| The model's lease may span heads (eada5cb) | **Right** for the new rule 7. Every old flaw still has its counterexample, and the new way to get it wrong has one. |
| A look-up reads half the closed bytes, not 200 kB (9ae23d7) | **Right.** That line only shows that blocks were read. Each disk's charge must still be exact. |
| The search for expensive requests makes no random tries in the suite (a01c321) | **Less, but right.** It is steered by measured time, so a failure could not be repeated. The obvious cases remain. |
| The full-size model was rebuilt (683b11c, d65d92b) | **Looser** in one figure: the time until keys answer may be off by four fifths. The replay must still be within a fifth. It tests the model, not a fault. |
| 384319d, fa96136, e763205, 7c8761e, a0b368d, a8b2524, d29118e, d898f54 | **As strict or stricter.** They move tests, follow formats, or add faults. |

**A cluster could still not come back at new addresses** (e4210f9). That fix is safe, since a wrong verdict only costs a
recovery, but its test had one coordinator. With three, the active one heard no answers to its pings, so a standby took over
and began the wait again, until the nodes gave up. And where nodes got each other's addresses, each answered the pings for the
other. Both are fixed (301c64d), and tested with real processes.

## Racks, the web page and full memory

Read by one who wrote none of it. The first two rows are about the audit's checker.

| change | verdict |
|---|---|
| In a full cluster, a write that was in flight at a crash is not held to the 2 s | **The old check was wrong:** [the proxy](../docs/proxy.md) must keep such a write waiting, since `-OOM` means "no effect". **The new one was weaker.** It excused the wait whether or not anything was being refused, and timed the fresh requests from 50 ms after the crash. Now such a write has 2 s from the last `-OOM` for one of the dead master's keys, and the fresh requests are timed from the crash. A doctored record shows that this can fail. Eight recorded runs keep their verdicts, with freezes up to 440 ms longer. |
| Slots that the map gives to the victim within 0.35 s of a fault count as its own | **The old check was wrong:** promise 3 says so, and the move that failed it began before the victim could be declared dead. **The new one was weaker** for a victim that restarts at once, because slots going home to the living process got 2 s in place of 1. The excuse now ends with the first map that takes all of the victim's slots away. The scenario that had failed and the one with such a restart pass, in one run each. |
| `chaos` no longer wants a second without any staged segment (48decfa) | **Right, and as strict** about the faults: a busy cleaner always has such a segment. Each one that is seen in the calm second must leave the queue within the same 30 s. The slowest healing that the tool prints now leaves that wait out. |
| An old build must stop within 1 s, not 20 (70ea78f); coordinators are watched for 100 timeouts (5a1857c) | **Stricter.** |
| The receipt's script runs with and without copied slots (5a1857c) | **Stricter:** the old case remains, and a mutant shows that all three scripts reach a second run. Only its timing makes the new case uncopied; nothing asserts it. |
| A release's store is archived once it is closed (0ab980b) | **As strict.** The nodes' disks are still those of a crash. The store's write-ahead log got into the archive only by winning a race. |
| Two tests wait for a line of the log (f9ba0f5) | **As strict.** They demand the same lines, and still exactly one for a recovery. |
| The test of the metrics reads the addresses from the cluster, and has racks (c2d5e2e, f36feef) | **As strict** in its faults and assertions. It no longer sets the metrics' address through a variable. |
| A pipeline's replies are compared, and no longer its bytes in the log (2c9ed2b) | **Less, but right.** Nothing promises equal bytes, and it is no fault test. |
| b14e905, e3379d3, 3f7015c | **As strict.** They follow a new feature level and the new names in two reports. |
| Two seeds in five give nodes a replication thread, and half of their pauses stall one thread alone (d322fe9) | **As strict.** No limit changed. A fifth of the pauses of whole nodes became a new kind of fault, and all other faults remain. The scripted races still run only with one thread. |
| The simulated disk zeroes and counts the rest of a journal record's last sector (b9a83c7) | **Stricter.** It does what the real driver does, and each disk's charge must still be exact. |
| The new check that a close lasts got two excuses (c014266) | **Both are right, but were too wide.** Each now needs a loss of power, and only a rotten journal counts as harm before the close. |
| A new test of a lost rack holds packets from the last death, where its draft did from the first (b92ca56) | **Right.** The draft also delayed the verdicts, which the test is not about. The limit is the same, and without the fix the keys freeze for 5 s. |
| The slow migration writes 30 more large values (dd9e0f3) | **Stricter.** Its migration had shrunk to one chunk, so a mutant escaped. No limit or assertion changed, and more keys are read. |
