# The hunt for bugs before 0.5.0

**Summary.** Three independent tests of 0.4.0, of under an hour each, made 24 finds. Further tests then attacked the fixes, and found that several had caused new bugs. [One table](bugs/README.md#every-report-against-040) accounts for the reports.

| part | finds | what held |
|---|---|---|
| The core, by a record of clients' requests | 6 | In eight records with about 600 faults, five of them on 21 to 26 nodes, 1.5 million requests fitted one order, and none of 318,456 acknowledged writes was lost. So did 61 trials with old disks or an old store, and eight power cuts on ext4. |
| The clients | 12 | 125,884 writes of the Rust client through 84 faults, and 137,160 calls over TLS and RESP3 through 81. |
| The operator's tools | 6 | 967,000 requests in mixed releases, 57 snapshots under faults, and 31 accepted losses. |

The record was checked against 187 promises: 101 held, 14 were broken, and 72 are unchecked. About 30 of those that held rest on one short probe.

## The second hunt, at ef12d6f9

Three more independent tests made 12 finds. Three came from our own fixes, and one of those [lost data during an upgrade](bugs/keyless-function-twice.md).

| part | finds | what held |
|---|---|---|
| The core, by a record | 2 | On 8 to 21 nodes with replication threads, 368,099 requests fitted one order, and none of 55,917 acknowledged writes was lost. Of the 187 promises, 89 held, 4 were broken and 94 are unchecked. |
| The clients | 5 | 880,000 commands matched Valkey through 116 faults. |
| The operator's tools | 5 | Data stored by 0.3.0 and 0.4.0 opened whole. `fleet` upgraded and rolled back through 22 kills, and 1.1 million requests in mixed releases matched Valkey. |

Of the 130 scripts for older bugs, 122 behaved on ef12d6f9, none failed, and eight could not set their scenes. Three of those were known, and `bullmq_stalled` could not start its worker.
`long_pop` and `future_watermark` need the cluster to follow a step of the clocks unasked. `poison_long_key` could not tell on a busy machine. `drain_forgotten` had a write fail there, which we did not trace, and behaved in a second run.

**Each of eight independent tests of the next fixes found a regression.** The worst [lost 3,340 of 4,000 confirmed keys](bugs/promised-keys-unreadable.md), after 2,000 seeds and a model had passed: only the model called the guard that the design needed. We withdrew that fix, [and another](bugs/second-cut-off-master-stays.md).

## The third hunt, at 2ae0add6

Three more independent tests made 17 finds. No node lost a write that it had confirmed, but [our examples did](bugs/examples-trust-their-libraries.md). Three finds came from our own fixes.

| part | finds | what held |
|---|---|---|
| The core, by a record | 3 | On 5 to 24 nodes, with late, repeated and lost packets and one-way cuts, 747,000 requests fitted one order, and none of 182,200 acknowledged writes was lost. |
| Stock libraries and the manual's recipes | 6 | The recipes stayed exact at the proxy through about 300 faults, but for its restarts. 650,000 commands matched Valkey, with one small difference. |
| The operator's tools | 8 | The runbook's procedures under 278,000 checked steps, most on etcd 3.4 and 3.6. 28 snapshots and 27 restores under faults. |

The three shared out the 112 promises that the first record of 0.4.0 had left unchecked. Most got one short probe.

| verdict | promises |
|---|---|
| broken by the finds | P36, P44, P64, P69, P72, P74, P78, P79, P103, P112, P116, P137, N32, N33 and N43, and perhaps P41 |
| broken in a detail, as the leads below say | P17, P28, P37, P43, P59, N26 and N49 |
| checked by none of the three | P12 and P80, which need a quiet machine; P84, whose flag is gone; N37, which needs a newer build |
| kept | all others |

### Fixes that had to wait

Most fixes of this hunt were at first kept out of the tree, since each combination of them failed a seed of the simulator. We had run the seeds on the merged code too late. They came in with 5dc5e647, and the seeds were then traced.

| commit | seed | cause |
|---|---|---|
| 8d5603f1 and 72be7a1d | 1072 and 2000000000116 | [A late report of the time](bugs/late-report-of-time.md), which is fixed. |
| 66e8a607 | 1754 | [The simulator's own client](bugs/hasty-client-of-a-job.md). |
| 87fcd747 and 72be7a1d | 1872 and 1623 | [A log's end stays unproven](bugs/ends-needlessly-unproven.md). The first is fixed. The second's disks cannot be told from a loss, and it passes today only because it is dealt differently. |

The last of those fixes were these.

- Partial cuts: an heir that is cut off during its replay, a second cut-off master, links that drop large packets, rejoining behind a cut, and K64.
- Answers: paused scans, a hidden `PUBLISH`, a script's time, K29, and timeouts in turn.
- After a loss, the older value that is read before the check. Also K30, and about 15 expected failures.

Two fixes were undone within it. ab557011 guarded `ONCE` from fast clocks after a loss, and gave false nils. 96363ae8 made a direct `PUBLISH` wait for longer than the manual's timeouts.

Independent tests of the merged fixes left these open, without tests:

- About one in a thousand unread writes vanished while nodes restarted cleanly on overloaded cores, also in 2ae0add6.
- At a node, a closed client's `BLPOP` behind a long unread pipeline now pops an element that is there. That came from our fix for unread pipelines, and [is mended](bugs/unread-pop-takes-element.md).
- Pipelined patches at a very small master are not dropped while writes are refused.
- Two changed fault tests are weaker: that of the unread flush waits 200 ms before the newer write, and `nor_does_it_run_a_write_that_may_be_abandoned` accepts a closed connection. [Both have since been tightened](changed-fault-tests/noisy-machine-proxy.md).

## The fourth hunt, at 5dc5e647

Three more independent tests made 14 finds. Two of them replaced confirmed values, and both are fixed: [a close that TCP sends twice](bugs/close-sent-twice.md), and [a master's slow clock](bugs/slow-master-clock.md).

| part | finds | what held |
|---|---|---|
| The core, by a record | 4 | Through 1,073 faults, 1,356,598 requests fitted one order, and none of 353,100 confirmed appends was lost. The checker caught 26 of 26 forgeries. |
| The clients | 7 | The Rust client, BullMQ, RQ and the examples stayed exact under faults. 1,792 random pipelines matched Valkey, but for two known differences. |
| The operator's tools | 3 | Rolls from 0.4.0 and back under faults, 33 snapshots, 68 drains and six accepted losses. |

The record also covered the promises that had been left. P84 and N37 held, and so did the freezes of P80. P12 is broken in part, since 200 nodes saturate four cores.

**Each of five independent tests of the next fixes found a regression.** Two of those lost writes, both through [a wider proof of a log's end](bugs/ends-needlessly-unproven.md#a-third-case), and both are mended. That last mend got only reruns and one reading. A few small regressions are open, as known issues or in their fixes' files.
Sweeps of 12,000 seeds found [a wrong answer](bugs/trade-age-drifts.md) and [a stalled recovery](bugs/slot-fills-a-node.md) that CI's 2,000 do not reach.

Of the 130 scripts for older bugs, 124 behaved on a development build of 48347cc2, and none failed. Six could not set their scenes: `bullmq_stalled`, `rename_overwrites`, `long_pop`, `future_watermark`, `tls_evicted_client_crash` and `hard_numbers`.

## The fifth hunt, at 69f307b3

Three more independent tests made 11 finds, and none lost a confirmed write on the new programs. Two let [a replaced master answer beside the new owner](bugs/namesake-fences-nothing.md), and one came from [our own fixes](bugs/batch-apart-at-a-lock.md).

| part | finds | what held |
|---|---|---|
| The core, by a record | 3 | Through about 1,000 faults, 2,338,712 requests fitted one order, and none of 644,932 confirmed writes was lost. The checker caught 26 of 26 forgeries. |
| The clients | 5 | About 318,000 commands matched Valkey but for known differences. Five direct libraries made 387,000 writes through restarts and drains, none twice. |
| The operator's tools | 3 | 677,820 operations matched Valkey through 244 procedures. Two alarms were put down to the harness. |

The tests of the next fixes found two older lost writes. That [after giving way](bugs/giving-way-dates-too-late.md) is fixed, and we undid our fix for that [on a Unix socket](bugs/unix-close-in-a-pause.md). The other fixes had seven regressions: waits, refusals, and unanswered writes that are dropped. Three are mended. What is left of the others is in the known issues: [a wait after an upgrade](bugs/namesake-fences-nothing.md), that fix's dropped writes, and [a crowd of loaders](bugs/starved-proxy-refuses-loaders.md).

## What we learnt

- **The fixes needed their own hunt.** In five of the first six groups of fixes, half an hour of independent testing found a bug that 0.4.0 did not have. Most were refusals or stalls, and one was a wrong answer.
- **A harness can be blind.** One that harms disks by wrapping the C library never reached reads, since nodes make that system call directly.
- **Any change of timing deals the simulator's seeds anew.** After the fixes, 7 of 2,000 failed. Four came from [one fix](bugs/leaver-waits-wrongly.md), and three from [older gaps](bugs/ends-needlessly-unproven.md).

## The checks of 2ba96468

These used a development build on a busy machine.

- **The audit failed one promise.** It ran 16 of its scenarios with seed 10935: 8.7 million requests and 252 faults, with no lost write and no illegal history. It found 58 promises kept, and left 78 unchecked.
  P37 broke in `accept-loss`, where a write that was in flight got `-INDOUBT` from the proxy after 7 s. That comes from [a fix](bugs/once-after-a-loss.md): its receipt may be lost, so it is no longer repeated. We did not change the audit.
- All 21 scripts that had shown lost data or a wrong answer in 0.4.0 behave in their default variants, and so do ten older ones. The other older scripts were not run as a whole.

## The checks of e56211ad

These also used a development build on a busy machine.

- **The audit failed** with seed 21417, in the new scenario `refused-writes`: with three machines, keys that were being written [cannot be read](bugs/promised-keys-unreadable.md). It found no lost write and no illegal history. `store-goes-back` [did not end](changed-fault-tests/restored.md#the-independent-check).
- Of the 55 scripts that were run for lost data, wrong answers, hangs and stops, 53 behave in their default variants. The other two show that same bug.

## The checks of 9bffc81b

These used a release build, and the first three ran beside all tests.

- **The audit passed** with seed 30109: 23 untimed scenarios, 16.1 million requests and 434 faults. It found 65 promises kept and none broken, and left 72 unchecked.
- **The independent record passed** with seed 90127, in all its 56 checks, through 47 rounds of faults.
- **A cluster rolled from 0.4.0 under checked load**, with no error or wrong answer in 13,213 steps. Data that 0.4.0 had stored opened whole, after a clean stop and after a kill.
- **Four timed scenarios of the audit passed** on a quiet machine, where a dead master's keys waited at most 0.31 s. Most of its scenarios were not run.
- **`thousand-promise` [failed all three runs](bugs/thousand-on-one-machine.md).**
- Of the 2,520 tests, [one failed](changed-fault-tests/noisy-machine-real.md#too-many-clients), by a race of its own.

## The checks of b67f143a

The product code is still the same. These used a release build on a busy machine.

- **The audit passed** with seed 50923: 23 untimed scenarios, 14.6 million requests and 430 faults. It found 65 promises kept and none broken, and left 72 unchecked.
- **The independent record passed** with seed 77031.
- **A cluster rolled from 0.4.0 under checked load**, with no error or wrong answer in 11,064 steps. Data that 0.4.0 had stored opened whole, after a clean stop and after a kill.

## Leads that nobody has followed

- A client that is blocked across slots usually gets a later element of a pipelined `LPUSH`, `ZADD` or `XADD`, and not the first.
- One of 9,144 unread writes vanished at a cut link and a failover. It was a script with an undeclared key, and did not repeat.
- Three times, a half-closed loader that was still reading had its `SET` run after a later one at the same busy proxy. The two overlapped, but the rules put the loader's first.
- 22 retries of clients' own `ONCE` got `-FORGOTTEN` early, perhaps by the limit on replies' bytes. Replicas took up to 3.69 times the data, where 3.6 is promised (P59).
- After a replacement, `status` names no backup for an incomplete log, so nothing tells the operator to keep the old disks.
- `SCRIPT FLUSH` leaves other proxies' scripts. `status > /dev/full` exits with 0, and `SCATTERBACK_NO_SPIN` is an error beside `--spin`. With one master, a flush just after its crash can be in doubt and partly done. `accept-loss` warns of a loss even where it gives nothing up.
- A master of 0.4.0 frees a damaged head's file early, so a running juror could lack a file that it had confirmed.
- Two old disks, an empty one and a hung spare served old values after `confirm-disks`, in 12 of 12 runs of `two_old_one_empty`.
- A `Watching` that takes a detour has no postmark. A step of the wall clock during a coordinator's pause counts as drift, up to an eleventh of the pause.
- 239 writes got `-OOM` just after two kills of all nodes, in a cluster that ended 16% full.
- A false death restarts a node's wait of 10 minutes before it drops receipts, so frequent ones might fill its memory.
- A node with no free file descriptors once froze keys for 4.3 s after a short pause.
- At 4 MB/s, six runs of `accept-loss` took 158 s, and two failed.
- In one of 16 soaks of `accept-loss`, 9 lost keys had their values in surviving replicas, perhaps of an earlier owner.
- After an upgrade, containers on one host count apart until they restart, and `status` does not say so. A watched `EXEC` at a proxy with a fast clock can abort needlessly.
- The Rust client seems to report a function change's `-INDOUBT` as a plain error.
- Three `-FORGOTTEN` replies came early and are untraced. Beside lasting cuts, six requests timed out with "slot is not ready yet".
- A node once exited without a log line just after a SIGSTOP. The test's own shell may have ended it.
- A write does not wait for a long script that has set its key without reading it, although the manual says so.
- By reading, a pipeline that has queued beyond `--timeout` may be refused at its first `-MOVED`, and a node may take a new, identical write for a retry.
- Seven collections that should have lain outside a missing segment once refused writes.
- On overloaded cores, the proxy answered pipelines after up to 67 s (P37), and one `XREADGROUP` loop took 10.8 s beside 0.4.0. Once, a new subscriber got an unexpected first frame.
- A proxy took 114 MiB with `--buffer-memory 32MiB` (P43). Under steady overwrites, disks held 5.8 times the data (P59).
- After a restart of all nodes, the slowest half of the clocks set the time at once (N26).
- `HELLO 3` does not abort a watch across slots (P17), and nor does setting a field's deadline to its present value. Two errors for large requests name no limit, and one the wrong limit (P28).
- The chart's defaults leave a warning about racks on.
- A `fleet push` that is cut off between a key and its certificate may leave a process that cannot restart.
