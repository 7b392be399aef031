# An audit from outside

**Summary.** Our own tests share our blind spots. So auditors who read only the manuals listed every promise in them,
and wrote a load generator, a fault injector and a checker of their own. They recorded what clients sent and got back
while nodes failed under load, and checked the record against each promise. The audit of the first version found that
rolled-back disks and a wrong clock could lose data. In eight full runs against the present design, which this entry calls
the second version, no acknowledged write was lost and no read was stale, but the audit found that clients could fill
the memory that is kept free for recoveries, that hard disks caused long stalls, and that an expired value could be seen
in one case. Those are fixed. Later runs found that a crash under bulk loaders could take over 2 s, and that a published
message could overtake another. Those are fixed too. That audit kept all its 52 promises at be3bba2, but a review then found about a hundred bugs, and a stricter audit
found 18 of 80 promises broken at 3f21284. **Since the fixes, it has found no illegal history. Its run at f1c3988f kept 79 promises and broke P5, which is a known issue.
Its run at 5fccc5cf kept 76. It also reported P21, P28 and P34 as broken, because its checks kept asking a master that an overloaded machine had got declared dead.
Its run at c973a552 kept 77. It broke P5, P57 beside two hung disks, and P81, since a departed client's write can still replace an acknowledged one.
Its run at 12331f3d kept 79 and broke P5. One of the 79 was checked afterwards, since its scenario could not start.
Its last whole run, at 4315e2bd, also kept 79 and broke P5.
Some earlier runs broke P81 too, and P5 beside a slow disk.**
[The runs for release 0.2.0](#the-runs-for-release-020) have 23 more promises. They found no illegal history that was the product's fault, but seven newer values that a departed client's write had replaced, and P5 is still broken. [The last runs](#the-last-runs-for-release-020) found one more such value.
[The runs for release 0.3.0](#the-runs-for-release-030) kept P5 and found no illegal history, but two more such values and one panic.
[The runs for release 0.4.0](#the-runs-for-release-040) found six bugs, among them a cause of such values. On the last code, they found none.
[The runs for release 0.6.0](#the-runs-for-release-060) found no illegal history, but a lost message, which is fixed, and more such values. **P81 is broken at 113a1cfa**, in one case that 0.5.0 got right.
[The last runs for it](#the-last-runs-for-release-060) did not meet that case again, but **P81 is broken at e3972cf0** in another, once in 62,100 abandoned writes.
[The last run](#the-last-run-at-f31f9046), on a starved machine, **was no pass**. It showed no lost write, but dates that passed up to half a second late, and only 11 of its 22 scenarios were clean.

## The audit in this repository

[testing/audit](../testing/audit/README.md) has the program and its [178 promises](../testing/audit/PROMISES.md). It checks 144 of them, in 136 scenarios. For 29 it names another test, and five are not checked. Before the feed, it checked 132 of 165, in 125. For release 0.4.0, it checked 127 of 137, in 115. For release 0.3.0, it checked 114 of 121, in 100. For release 0.2.0, it checked 100 of 105, in 87. Up to release 0.1.0, it checked 80 of 82, in 70. Up to 954f715, it checked 76 of 80, in 58.
[Some scenarios had to change](changed-fault-tests.md) with the fixes. Every whole run is listed here. The machine had 32 cores. In all but [the run at 6737967](#the-run-at-6737967) it was overloaded with other work, so the audit ran at a
raised priority. Before 6737967, two timed scenarios ran at once, beside untimed ones. No history in these runs was illegal, apart from the losses that a scenario accepts on purpose.

| commit | seed | threads of a node | load | requests | faults | broken |
|---|---|---|---|---|---|---|
| 289b719, with the fixes for failed disks that became 2a739bf | 7101 | 1 | 125 to 300 | 17,565,355 | 371 | P5; P21, P28 and P34; P51; P72. `upgrade` was in error. |
| the same, only `upgrade` | 7101 | 1 | 160 to 300 | 2,380,591 | 51 | none |
| the same, only `calm` and `snapshot`, at a higher priority | 7101 | 1 | 180 | 768,326 | 1 | none |
| 694d1d5 | 7102 | 2 | 80 to 300 | 20,935,050 | 424 | P5; P21, P28 and P34; P37, twice |
| f57d741, only 13 untimed scenarios, with `calm`, `snapshot` and `partitions` | 7103 | 1 | 80 to 110 | 3,623,996 | 61 | none |
| 6737967 | 7104 | 2 | up to 104; mostly 7 to 18 in the timed scenarios | 21,056,791 | 418 | P5 |
| [954f715](#the-run-at-954f715) | 8301 | 1 | 80 to 180 | 21,863,759 | 427 | P5; P21, P28 and P34. P3 was undecided. |
| [decfd94](#the-interrupted-run-at-decfd94), interrupted | 8401 | 2 | high | not known | not known | P5, in `straggler` |
| [24f71d60](#the-run-at-24f71d60) | 8501 | 1 | 77 to 220 | 26,018,433 | 461 | P5; P75, through the audit's fault |
| [be3a1d5](#the-run-at-be3a1d5) | 8601 | 2 | 128 to 297; 35 to 140 in the timed scenarios | 24,371,196 | 469 | P5 |
| [e7282f20](#the-run-at-e7282f20) | 8701 | 1 | 94 to 688; 55 to 121 in the timed scenarios | 26,107,956 | 463 | P5 |
| [f1c3988f](#the-run-at-f1c3988f) | 8801 | 2 | 25 to 243; 25 to 81 in the timed scenarios | 25,196,252 | 481 | P5 |
| [5fccc5cf](#the-run-at-5fccc5cf) | 8802 | 1 | up to 119 | 27,807,327 | 484 | P5; P21, P28 and P34 |
| [c973a552](#the-run-at-c973a552) | 8901 | 1 | 25 to 150 | 27,242,647 | 478 | P5; P57; P81 |
| [12331f3d](#the-run-at-12331f3d) | 8902 | 2 | 39 to 177; 46 to 177 in the timed scenarios | 23,661,464 | 475 | P5. `libraries` was in error. |
| [4315e2bd](#the-run-at-4315e2bd) | 8903 | 1 | 65 to 184; 65 to 133 in the timed scenarios | 27,002,245 | 484 | P5 |

| finding | cause |
|---|---|
| P5, in `no-coordinator`, in every whole run: living masters' keys were still waiting after 8 s. | It is [a known issue](bugs/limit-backup-fails-without-coordinator.md). |
| P37, in `partitions`, in one of the three runs up to f57d741: five plain writes through the proxy got `-INDOUBT` within 3 s. | Partitions in quick succession had eight nodes declared dead, though no process died. The proxy gave a request up once three masters had failed to answer it, in case it was what killed them. That rule came with a fix. This is [partly fixed](bugs/innocent-request-given-up.md): deaths of nodes that never had the request now excuse up to three of those. It remains a known issue if three of the request's own masters die in a row and no other node does, or if six die. |
| P37, in `upgrade`: an `LSET` that was sent again after a crash got `-INDOUBT`, in place of `ERR no such key`. | Some nodes were of release `8b5a952`, which cannot be asked for a receipt. This is [partly fixed](bugs/old-node-cannot-settle.md): the proxy now settles such a write with a script. It remains a known issue for scripts without declared keys, moves between slots, the Rust client, and errors that read like a node's refusals. |
| P21, P28 and P34, in `calm`, in the first two whole runs | [Load, and a fault of the checks](#the-run-at-5fccc5cf). The master was declared dead during an endless script, and the later checks kept asking it. Its thread ran for 55 and 39 ms, and waited 564 and 390 ms for a core. |
| P51, in `chaos`: the cluster had not healed after 90 s. | Probably load. All slots were served, and all segments had three copies, but the audit also waits until no slot moves. The balancer made about a move a second throughout. It is as restless at 3f21284. |
| P72, in `snapshot`: the command had not ended after two minutes. | Probably load, as each job asks for 4,096 slots in turn. At a higher priority it took about 47 s, and 30 s at 3f21284. |
| `upgrade` ran out of its ten minutes. | The new scenario waited for the balancer after each node. It now goes on after a second or two. |

### The run at 6737967

Someone who wrote none of the fixes ran all 58 scenarios once, on the release build of 6737967 and at normal priority. Nothing was repeated. The 43 untimed scenarios ran seven at a time, beside the review's scripts, and
the 15 timed ones then had the machine to themselves. **75 promises were kept, P5 was broken, and none was undecided.** P12, P44, P79 and P80 are not checked. No scenario was in error, and all 1,358 forgeries were caught.

- P5 broke twice in `no-coordinator`: after a crash with the coordinators down, and after one with the store down. Each time a living master's keys were still waiting after 8 s. No history was illegal.
- The longest timed waits within their limits were 0.62 s for a dead master's keys, and 0.66 s for others.
- `calm`, `chaos` and `snapshot` broke nothing, in 24, 70 and 67 s, while the load rose from 8 to about 90. That fits the belief that load broke them before, but does not prove it, and they have still not run on an idle machine.
- `partitions` and `upgrade` kept P37. One clean run does not close either bug, and both remain known issues.

The review's 98 scripts, which all fail on 3f21284, ran once on the same build. 94 behaved, two failed, and two could not set up their fault.

| script | result |
|---|---|
| `loss/torn_transactions` | It fails: after `accept-loss`, 1,739 of 8,000 `MSET`s were half there. That was [a known issue](bugs/torn-transactions.md). |
| `loss/paused_clock` | It fails: the paused master served an old value. That is [a known issue](bugs/paused-clock.md) of the default setting. [The copy](../testing/reproductions/loss/paused_clock.py) that sets `confirm-lease` behaves. |
| `proxy/long_pop`, `proxy/future_watermark` | Both are in error, since their set-up does not see the clock move. Their [corrected copies](changed-fault-tests.md) behave. |
| `control/limit_backup_fails_without_coordinator` | It counts as behaving, because no key is redirected for ever. But the keys of three of five living masters could not be read, which is the breach of P5 above. |
| `control/limit_store_loses_a_commit` | It counts as behaving, because the read gets no answer instead of a wrong one. |

The 13 scripts of the earlier review, of 39f1c40, then ran once, unchanged and five at a time. All behaved.

### The run at 954f715

Someone who wrote none of the fixes ran all 58 scenarios once, on the release build. **71 promises were kept, four were broken, and P3 was undecided.** No scenario was in error, and all 1,360 forgeries were caught.
The longest timed waits within their limits were 0.64 s for a dead master's keys, and 0.62 s for others. The raised priority had no effect in the first 100 s, because the kernel shared the cores out by session.
Up to five scenarios of the further runs below ran beside it, also beside its timed ones.

| finding | cause |
|---|---|
| P5, twice in `no-coordinator` | The system. It is [the known issue](bugs/limit-backup-fails-without-coordinator.md). |
| P21, P28 and P34, in `calm` | Load, in those first 100 s. The master was declared dead during an endless script, in which it ran for 28 ms and waited 571 ms for a core. The later checks kept asking it. |
| P3 was undecided for one list, in `upgrade` | Probably the audit's search, but **that is not proven**. See below. |
| `power-cut-memory` passed without reading a key | [The audit](changed-fault-tests.md#three-checks-that-did-not-know-of-the-confirmation-of-the-store). |
| Six scenarios with bad disks tested dead nodes instead | [The audit](changed-fault-tests.md#the-audits-bad-disks-were-dead-nodes). |

The search gave up at an `LRANGE` of 1,391 elements. The saved history has only the start, the length and a randomly seeded hash of such a reply, so it cannot be checked in full. Without the hashes, its 6,090 requests have a legal order, which takes 0.2 s to find.
An `LSET` had raced an `LPOP` 2.3 s earlier, and either order fits all that was saved. When we made up replies for the less likely order, the search took 4.4 s in place of 0.4 s, and 0.2 s without the writes in doubt. [The audit now tries that](changed-fault-tests.md#the-audits-search), and saves enough.

Of the review's 98 scripts, 93 behaved. `loss/paused_clock` failed, as a known issue. `proxy/long_pop` and `proxy/future_watermark` were in error, as before. `control/store_record_vanishes` and `disk/memory_mode_loses_old_keys` failed
[through faults of their own](changed-fault-tests.md#three-checks-that-did-not-know-of-the-confirmation-of-the-store), and their corrected copies behave. The first copy of the latter failed too, since it looked for the request to confirm on the wrong output.
The six other scripts in [testing/reproductions](../testing/reproductions) behaved, and so did the 13 of the earlier review.

### Nine new scenarios

Each has been seen to fail. P81 is a new promise.

| scenario | what it adds | where it failed |
|---|---|---|
| `gone-clients` | [Clients that time out, close, and write a newer value](bugs/gone-client.md) (P81) | At 3f21284, 145 of 406 newer values were replaced. It also failed at 954f715. |
| `dying-proxy` | [Proxies that die during moves](bugs/stranded-job.md), and [a restore of such lists](bugs/restored-move.md) | At 3f21284, 17 of 300 elements were lost, before the restore and after it. |
| `split-scripts` | [Scripts that publish in a split transaction](bugs/split-script-messages.md) | At 3f21284 it broke P32. |
| `large-slot` | [The drain of a large slot](bugs/large-slot-stays.md) | At 3f21284 the drain had not ended after 90 s. |
| `mounted-over` | [Disks that are mounted over](bugs/folder-mounted-over.md) | At 3f21284 all keys stayed unavailable. |
| `first-clock` | [A wrong clock on the first machine to return](bugs/first-clock-decides.md) | At 3f21284, 42 of 200 keys expired early. That build has no cluster's time, so this was the older bug. |
| `many-subscriptions` | [920,000 subscriptions](bugs/subscriptions-stall-node.md) | Not at 3f21284. At f41b970, just before the fix, the node was declared dead. |
| `libraries` | P44, without the Rust client. The longest wait at 954f715 was 1.09 s. | With the libraries' default settings, redis-py waited 5 s. |
| `monitoring` | P79, without `generate`, `fleet` and the units | At 3f21284 no alert told of a failed disk or a wrong clock. |

**At 954f715, `gone-clients` found acknowledged writes replaced through one and the same proxy**, for 6 of 381 clients. All six had waited under 250 ms. Five had a transaction behind a `WATCH`, which later writes did not wait for.
The sixth was a race. In a variant with lone writes and scripts, 11 of about 970 clients lost their newer value if they reconnected at once, and none of as many that first waited 30 ms. By reading, a new connection can be accepted and read before the old one's close is noticed.
Since 6456aea, a client that closes after 20 ms has given up. On that build no value was replaced, in two runs of the scenario and among 1,953 clients of the variant.

These are the further runs up to 6456aea.

| commit | seed | scenarios | broken |
|---|---|---|---|
| 954f715 | 8302 | the six new untimed ones | P72, because `dying-proxy` took only a part of a snapshot. P79, which showed the fault in the shim. Both were the audit's. |
| 954f715 | 8303 | `dying-proxy` and `monitoring` again, the six with bad disks under the corrected shim, `calm`, and the corrected `power-cut-memory` | none |
| 954f715 | 8303 | the three new timed ones | P81 |
| 954f715 | 8303 | nine unchanged ones in which keys may stay unavailable, to see how many are read | none. `power-cut-memory` read nothing. Nor did `store-goes-back` and its twin, in which the store has lost writes. |
| 954f715 and 6456aea | 8304 | the variant of `gone-clients` | P81 at 954f715 only |
| 3f21284 | 8303 | the nine new ones | as above |
| 3f21284 | 8305 | `gone-clients`, with a deeper pipeline, since the first form had shown nothing at a node | P81, now at nodes too |
| 3f21284 | 8307 | the corrected `power-cut-memory` | P47 |
| f41b970 | 8305 | `many-subscriptions` | P29, P51 |
| 6456aea | 8306 | `gone-clients`, the six new untimed ones, `upgrade`, `calm`, `chaos`, `failing-disks`, `few-machines`, `power-cut-memory` and `accept-loss` | none |
| 6456aea | 8307 | the three new timed ones; then `libraries` with the default settings | none; P44, as expected |

P12 and P80 are still not checked, since 1,000 nodes and the figures for speed need an idle machine. One run of `scatterback-bench compare memory` at 6456aea gave 1.34 bytes for each byte of data, which is within the README's range.
No scenario was added for `flaky-disk-counts`, `journal-replaced-too-soon`, `leaver-loses-its-claim`, `rivals-share-a-disk`, `scrubs-hold-up-writes`, `second-end-outranks` or `slow-handover`.

### Later runs of `gone-clients`

On a very busy machine it broke P81 at a node in three of five runs, which is [partly fixed](bugs/busy-node-misses-a-wait.md). With 379a7fa, it broke P81 at a proxy in one of four runs.
We took that for [the known issue of a write that is on its way](bugs/gone-client.md), but judged only from the times in the logs, and did not trace the requests.

### The interrupted run at decfd94

The machine was busy, and was shut down before the run ended. The logs are lost, and only these facts survive.

- None of the 49 untimed scenarios broke anything. Nor did `silent`, `two-crashes`, `two-machines`, `second-crash`, `bulk`, `hung-disk` and `again-and-again`.
- **`straggler` broke P5.** The disk of n5 was slow, and n4 crashed. 1.75 s after the fault, a write at the living n2 waited 1.36 s, against a limit of 1 s. No history was illegal. We did not put this down to load.
- Nothing is known of the other ten timed scenarios.

### The run at 24f71d60

Someone who wrote none of the fixes ran all 67 scenarios once, on the release build. **77 promises were kept, P5 and P75 were broken, and none was undecided.** P12 and P80 are not checked. No scenario was in error, and all 1,580 forgeries were caught.
The longest timed waits within their limits were 0.71 s for a dead master's keys, and 0.31 s for others. `straggler` and `gone-clients` broke nothing, but one clean run does not undo what they found before.

| finding | cause |
|---|---|
| P5, twice in `no-coordinator` | The system. It is [the known issue](bugs/limit-backup-fails-without-coordinator.md). |
| P75, in `locked`: a read-only user's script got `-MOVED` in place of a refusal, and the key was then reported as changed. | The audit, which looks up the key's master once and follows no redirect. The map changed in the millisecond in which that check began, and its last `GET` asked the node that had just redirected the script. That reply was not saved. |

We sent the same commands to a node that does not own the key, and got the same picture: `-NOPERM` for all but the script, and `-MOVED` for the script and the `GET`. At the owner, the script got `-NOPERM` and the key kept its value.

The review's 98 scripts ran once, at normal priority, beside the untimed scenarios and after the timed ones. Four of them reached up to 15 s into `crash`. 89 behaved. Five misbehaved as [at 954f715](#the-run-at-954f715).
The other four could not set up their fault, at a load of over 200. We ran those again to get their nodes' logs, and all such runs are listed here.

| script | first run | further runs |
|---|---|---|
| `security/mass_hang_up`, `commands/blocked_clients_leave` | A node was declared dead too early. That was probably load, but the nodes' logs were not kept. | Each behaved once at normal priority, and once at a raised one. |
| `commands/needless_refusals` | The slot was not served within 30 s. That was load: five living nodes were declared dead, and four of them logged a wait of 0.3 to 0.6 s for a core at that time. | It behaved twice at a raised priority. |
| `commands/page_garbage` | A node was declared dead. That was probably load, but the nodes' logs were not kept. | It behaved once at a raised priority. **At normal priority it failed**, with `-OOM` after 38 s. |

**That `-OOM` is the system's fault: dead pages pile up while a slot moves.** Clients may write to a slot that is not yet wholly in memory, but [the page sweeper](bugs/page-garbage.md) passes over it, as it did at 3f21284 and in the last release.
We ran a copy of the script that records how full the nodes are, six times at a raised priority, and twice of those with rebalancing off. In the four runs in which the slot stayed, no node was more than 27% full.
In the two in which the balancer moved it, the new owner was 78% and 94% full within about 8 s, with 22 MB of data in 256 MiB. In one of those the slot then moved again with its garbage, and clients got `-OOM` for about 5 s. No node died. We did not try it during a recovery. It has since been [partly fixed](bugs/dead-pages-during-replay.md).

The ten scripts in [testing/reproductions](../testing/reproductions) behaved, and so did 12 of the 13 of the earlier review. **`restart_many_segments` failed**, at a load of about 150, and was not repeated. Five of its 16 logs were still unavailable 153 s after a restart of everything.

- Four of them were damaged by the script. It leaves holes in place of digests until its last writes, but its loaders had stopped halfway on nine nodes, and on these four the last writes did not arrive either. So the last heads had holes. We did not find why the loaders stopped, since the script discards their errors.
- **The fifth log's last heads had no holes, and that is probably the system's fault.** The coordinator had the answers of all 16 backups for logs 10 and 13, and none for logs 14 to 16, although all nodes were up. When we sampled it, it never slept, waited for a core for about 40% of the time, and grew by 3 MB/s to 925 MB.
  By reading, a backup repeats its whole inventory of a log for as long as one replica is damaged, and the coordinator always takes in the lowest log's inventories first, even those that newer ones replace. If the repeats come faster than it takes them in, higher logs never get a turn. A test has since confirmed that. [The bug's file](bugs/inventories-starve-logs.md) has the fix, and says why the loaders stop.

Since then, the [dead pages](bugs/dead-pages-during-replay.md) are partly fixed, [the order of inventories](bugs/inventories-starve-logs.md) is fixed, and [the check of P75](changed-fault-tests.md#the-audits-intruder-follows-redirections) is corrected.

### The run at be3a1d5

After the last fix, someone who wrote none of the fixes ran all 67 scenarios once. The program was built just before that commit, which adds only a test and documents to it. **78 promises were kept, P5 was broken, and none was undecided.** P12 and P80 are not checked.
No scenario was in error, and 1,575 forgeries were caught. The longest timed waits within their limits were 0.61 s for a dead master's keys, and 0.30 s for others. P5 broke twice in `no-coordinator`, which is [the known issue](bugs/limit-backup-fails-without-coordinator.md).

Of the review's 98 scripts, 93 behaved. `loss/paused_clock` failed, which is [a known issue](bugs/paused-clock.md). The other four are those [with faults of their own](#the-run-at-954f715), and their corrected copies behaved.
So did all 12 scripts in [testing/reproductions](../testing/reproductions), and 12 of the earlier review's. Its `restart_many_segments` had behaved one commit earlier, on a quiet machine. Nothing was repeated.

### The run at e7282f20

Someone who wrote none of the fixes ran the 67 scenarios of that commit once, on the release build. **78 promises were kept, P5 was broken, and none was undecided.** P12 and P80 are not checked.
No scenario was in error, and 1,573 forgeries were caught. The longest timed waits within their limits were 1.00 s for a dead master's keys, and 0.66 s for others. P5 broke twice in `no-coordinator`, which is [the known issue](bugs/limit-backup-fails-without-coordinator.md).

The review's 98 scripts ran once, beside the untimed scenarios. 91 behaved. `loss/paused_clock` failed, which is [a known issue](bugs/paused-clock.md). Four are those [with faults of their own](#the-run-at-954f715), and their corrected copies behaved.
The originals of `proxy/long_pop` and `proxy/future_watermark` end with "the clock did not move", because they ask for `TIME` only once. It followed a jump within 0.07 s, in six jumps on this build and six on `be3a1d5`. The copies wait for 2 s.

The other two could not set up their fault, at a load of about 170. All further runs of them are listed here. They ran beside the timed scenarios, at a load of about 100.

| script | first run | further runs |
|---|---|---|
| `master/short_heads_pile_up` | It made 1,185 writes in its 55 s, and needs 1,200. | Side by side, this build made 495 and `be3a1d5` 494, so neither got a verdict. Given 200 s, this build made all 2,500 and behaved. |
| `commands/needless_refusals` | During the recovery, its `ZADD` still got `-TRYAGAIN` after 30 s. The nodes' logs were not kept. | Side by side, this build behaved, and `be3a1d5` ended like the first run. |

`needless_refusals` did the same [at 24f71d60](#the-run-at-24f71d60), and load is not the whole cause. In the two further runs, living nodes were declared dead during that recovery: one on this build, and four on `be3a1d5`.
Their threads waited for a core for about half of each stall, but they also ran for up to 67 and 125 ms in one turn, and one node of `be3a1d5` had 62 turns of over 100 ms. [That work is the `ZADD` itself](bugs/held-request-runs-twice.md), which is run again and again while it is held.

### Three more scenarios

Each broke its promises on `be3a1d5`, and broke nothing in one run on e7282f20 (seed 8702). P82 is a new promise.

| scenario | what it adds | on `be3a1d5` |
|---|---|---|
| `hasty-clients` | Clients that close at once, [at a proxy](bugs/untaken-write.md) or [at a paused node](bugs/precedence.md), and write a newer value (P82) | All 40 newer values at the proxy were replaced. **The part at a node has never failed**, in three forms, so it does not show that bug. |
| `awkward-requests` | [Scripts whose errors read like refusals](bugs/script-error-text.md), [pops of the largest elements](bugs/largest-pop.md), and [`SCRIPT` and `PUBSUB` in a transaction](bugs/one-node-in-transaction.md) | Two scripts ran twice, the pops were refused, and the transactions gave wrong answers. |
| `damaged-store` | [A flipped bit in the embedded store](bugs/embedded-store-bit.md) | 1,914 groups of keys had illegal histories. Saved keys answered nil. |

While writing `awkward-requests`, we saw that both builds take list elements of at most 1,048,571 bytes, although the error and docs/commands.md named 1,048,576 for a value ([since corrected](bugs/largest-elements.md)).
No scenario was added for `counter-reached-again`, `island-hides-new-owners`, `last-journal-record`, `log-id-reused`, `second-end-unchecked`, `transaction-count` or `watch-keeps-login`.

### The run at f1c3988f

After the last fix, someone who wrote none of the fixes ran all 70 scenarios once, on the release build. `upgrade` rolled from `be3a1d5`. **79 promises were kept, P5 was broken, and none was undecided.** P12 and P80 are not checked.
No scenario was in error, and 1,650 forgeries were caught. The longest timed waits within their limits were 0.68 s for a dead master's keys, and 0.41 s for others.
P5 broke twice in `no-coordinator`, which is [the known issue](bugs/limit-backup-fails-without-coordinator.md). Each time, a living master's keys were still waiting after 8 s.

The review's 98 scripts ran once, beside the audit. 93 behaved, three failed, and two could not set up their fault. `master/short_heads_pile_up` and `commands/needless_refusals` behaved this time, which does not explain the long turns that we saw [at e7282f20](#the-run-at-e7282f20).

| script | result |
|---|---|
| `loss/paused_clock` | **It fails with a wrong answer:** the paused master served an old value. That is [a known issue](bugs/paused-clock.md) of the default setting. The copy that sets `confirm-lease` behaved. |
| `control/store_record_vanishes`, `disk/memory_mode_loses_old_keys` | Both fail [through faults of their own](#the-run-at-954f715), with keys that stay unavailable and no wrong answer. Their corrected copies behaved. |
| `proxy/long_pop`, `proxy/future_watermark` | Both end with "the clock did not move", as before. Their corrected copies behaved. |
| `control/limit_backup_fails_without_coordinator`, `control/limit_store_loses_a_commit` | Both count as behaving, as [at 6737967](#the-run-at-6737967). In the first, the keys of three of five living masters could not be read. In the second, the read got no answer. |

All 15 scripts in [testing/reproductions](../testing/reproductions) behaved, those five copies among them, and so did all 13 of the earlier review. They ran beside the timed scenarios. Nothing was repeated.

### The run at 5fccc5cf

All 70 scenarios ran once, on the release build, beside the whole CI and the review's scripts. **76 promises were kept, four were broken, and none was undecided.** P12 and P80 are not checked.
No history was illegal, no scenario was in error, and 1,649 forgeries were caught. The longest timed waits within their limits were 0.65 s for a dead master's keys, and 0.41 s for others.

| finding | cause |
|---|---|
| P5, in `no-coordinator` | The system. It is [the known issue](bugs/limit-backup-fails-without-coordinator.md). |
| P21, P28 and P34, in `calm` | The master was declared dead during a long script, in which it ran for 48 ms and waited 381 ms for a core. That is [now a known issue](bugs/starved-request.md). The three findings themselves are [the audit's fault](changed-fault-tests.md#the-audits-checks-of-odd-requests): it took the old master's redirections for wrong answers. |

The run did not record all those replies, so we paused the master for 410 ms during the same script, in three runs of `calm` on the same build. Each broke the same three promises.
In the run whose replies we read, `EXISTS`, `RPUSH` and `LLEN` all got `-MOVED`. So the element that was said to be popped had never been pushed, and the proxy found that the script had had no effect.
That run also broke P40, with 399 of 400 elements. In the other two we read the lists four times a second: the moves went on for over 3.5 s, and ended with all 400. The check counts after 2 s, when an element can be between the lists.

Of the review's 98 scripts, 92 behaved, four failed, and two could not set up their fault. Five of those six are as [at f1c3988f](#the-run-at-f1c3988f), among them the stale read of `loss/paused_clock`.
The sixth is `master/drain_stalls_giver`, whose `PING` waited 302 ms while the node ran for 232. [That was probably a delay of the script itself](bugs/drain-stalls-giver.md), which is not proven.

### The run at c973a552

All 70 scenarios ran once, on the release build, beside the review's scripts and other work. **77 promises were kept, three were broken, and none was undecided.** P12 and P80 are not checked.
No history was illegal, no scenario was in error, and 1,648 forgeries were caught. The longest timed waits within their limits were 0.82 s for a dead master's keys, and 0.67 s for others.

| finding | cause |
|---|---|
| P81, in `gone-clients`: one of 478 newer values was replaced. Its client had sent a `GET` and a `SET` to one proxy, given up after 320 ms, and gone on at the other. | The system. The close came about 40 ms after the proxy had learnt of the failover. We did not trace that request, but reproduced the case, also on release `be3a1d5`. A reply that came with the close hid the client's wait. That is [partly fixed](bugs/gone-client.md), and the rest is a known issue. |
| P57, in `hung-rack`: a write at a living master waited 1.15 s, against a limit of 1 s. | The system. Two disks of one rack hung. The master left the first after 0.40 s, took the second, and left that 0.73 s later. It is [a known issue](bugs/straggler-holds-writes.md), whose entry had spoken only of a first disk that hangs for a moment. |
| P5, in `no-coordinator` | The system. It is [the known issue](bugs/limit-backup-fails-without-coordinator.md). |

Of the review's 98 scripts, 93 behaved, three failed, and two could not set up their fault. Those five are as [at f1c3988f](#the-run-at-f1c3988f), among them the stale read of `loss/paused_clock`. All six corrected copies behaved.

### The run at 12331f3d

Someone who wrote none of the fixes ran all 70 scenarios once, on the release build, beside the review's scripts and other work. **78 promises were kept, P5 was broken, and none was undecided.** P12 and P80 are not checked, and P44 was not, since `libraries` was in error.
No history was illegal, and 1,642 forgeries were caught. The longest timed waits within their limits were 0.82 s for a dead master's keys, and 0.36 s for others.

| finding | cause |
|---|---|
| P5, twice in `no-coordinator`: a living master's keys were still waiting after 8 s. | The system. It is [the known issue](bugs/limit-backup-fails-without-coordinator.md). |
| `libraries` ended before its first fault. | Our set-up: the checkout lacked the client libraries. A second start ended likewise, since ioredis was still missing. The third, with the same build and seed, made its three faults and **kept P44**. |

P57 and P81 were kept this time. That closes neither: P57's cause is not fixed, and P81's is only [partly fixed](bugs/gone-client.md).

Of the review's 98 scripts, 93 behaved, three failed, and two could not set up their fault. Those five are as [at f1c3988f](#the-run-at-f1c3988f), among them the stale read of `loss/paused_clock`. All six corrected copies behaved.

The fixes cf0fd2ed, 4315e2bd and ddeb6f8d came after this build. The next run covers the first two.
Eight scenarios ran once at ddeb6f8d, with seed 8903 and a load of about 130: `clocks`, `first-clock`, `zombie`, `coordinators`, `stalled-coordinators`, `store`, `old-member` and `store-goes-back`. They broke nothing, in 2,154,225 requests and 98 faults.

### The run at 4315e2bd

Someone who wrote none of the fixes ran all 70 scenarios once, on the release build, beside the review's scripts and other work. **79 promises were kept, P5 was broken, and none was undecided.** P12 and P80 are not checked.
No history was illegal, no scenario was in error, and 1,642 forgeries were caught. The longest timed waits within their limits were 0.63 s for a dead master's keys, and 0.39 s for others.

P5 broke twice in `no-coordinator`, with the coordinators down and then with the store down. Each time, a living master's keys were still waiting after 8 s. It is [the known issue](bugs/limit-backup-fails-without-coordinator.md). P57 and P81 were kept again, which closes neither.

Of the review's 98 scripts, 93 behaved, three failed, and two could not set up their fault. Those five are as [at f1c3988f](#the-run-at-f1c3988f), among them the stale read of `loss/paused_clock`. All six corrected copies behaved.

This build has the fixes cf0fd2ed and 4315e2bd. The fix ddeb6f8d came after it, so only [the eight scenarios above](#the-run-at-12331f3d) cover that.

### The runs for release 0.2.0

A review had found that the list still described the manual of 3f21284, and three of its six bugs lay in the gaps. Someone who wrote none of the product's code added P83 to P105, and 17 scenarios.
The new kinds of client [ride along](../testing/audit/README.md#the-riders) in 16 of those, and do not get a scenario each. So every one meets every fault, and that is how the first two losses below were found. The older scenarios keep their faults, loads and limits.

These runs used optimised development builds, and nodes with one thread. Up to seven scenarios shared five cores, at a load of 47 to 127, so **their times mean little**. No single build got a whole run.

| commit | seed | scenarios | requests | faults | broken |
|---|---|---|---|---|---|
| d41011e2 | 9101 | 32 older ones, untimed. We stopped `upgrade`, which was too slow on those cores. | 10,912,070 | 257 | none |
| d41011e2 | 9102 | 9 new ones, with peers on loopback | 5,738,684 | 126 | **P81**, twice; P83, through our set-up |
| d41011e2 | 9103 | `hidden-pauses`, which we stopped halfway to free the cores | not judged | | |
| d6bad73d | 9104 | 8 new ones, with `pairs` and `upgrade-by-manual` | 5,661,444 | 146 | P99, through our fault |
| d6bad73d | 9105 | `torn` and `restore-again`, both mended | 482,414 | 12 | P25 and P90, through our fault |
| d6bad73d | 9106 | the first `stutter` | 395,744 | 1 | none |
| d6bad73d | 9107 | `stutter`, with more clients | 279,687 | 1 | **P89**, once |
| d39b37f9 | 9108 | `stutter`, with moves too | 516,731 | 1 | **P89**, four times |
| d39b37f9 | 9109 | 14 older ones, untimed, with `upgrade` | 5,872,966 | 90 | none |
| d39b37f9 | 9110 | all 19 timed ones, with `libraries` | 6,184,282 | 90 | P5 |
| 9f9bfffc | 9112 | `stutter`, `stalls`, `hidden-pauses-together`, `restore-again` | 1,488,188 | 51 | none |
| 9f9bfffc | 9113 | `stutter`, `hasty-clients`, `chaos` | 1,239,295 | 29 | none |
| 9f9bfffc | 9114 | the last 5 older ones | 924,722 | 24 | none |

| finding | what is known |
|---|---|
| P81, in `stalls`: a watched `SET` went to a proxy, whose client closed after 30 ms without a reply. Another proxy acknowledged a newer value 49 ms later, and the old one replaced it. | Slots were moving, and the cores were overloaded. It was one of 1,532 such clients in that scenario. The cause is not proven. |
| P81, in `hidden-pauses-together`: a `GET` and a `SET` went to a node, whose client closed after 50 ms. A proxy acknowledged a newer value 68 ms later, and the old one replaced it. | It was one of 3,382, likewise during moves. 9f9bfffc is meant to fix it. Neither case came again, but neither did it in the 8,290 cases of `stutter` before that commit, so the clean runs prove little. |
| P89, in `stutter`: a lone `SET` or script went to a proxy, whose client closed at once. It replaced a value that the same proxy acknowledged 28 to 138 ms later. | It was 1 of 57 such clients, and then 4 of 311. After 34909056, it was none of 645, in two runs that met fewer moves. |
| P5, twice in `no-coordinator`: a living master's keys were still waiting after 8 s. | It is [the known issue](bugs/limit-backup-fails-without-coordinator.md). |
| P83: three stale reads at a proxy that was paused together with its master. | Our set-up. A node whose peer address is on loopback takes the whole cluster to be on its machine, and then believes such a proxy's clock. The new scenarios now give peers other addresses, and the same scenario then kept P83. |
| P99, and then P25 and P90, in `restore-again` | Our faults. We gave `restore` a folder with part of a snapshot, which it rightly refused. Then our scans objected to the keys with `-restoring-` in their names, which the manual describes. |

The first `torn` kept its promise without losing a transfer, which showed nothing. It is now in error in that case. As mended, 338 of its 3,000 ledgers got `-TORN`, 69 were gone, and none was served in half.
The first check of P86 also counted `-OOM` as a refusal that nothing overtakes. It never failed on these builds, and we dropped that case when the manual did.

**The new scenarios can fail.** With seed 9111, we ran some on release 0.1.0:

| scenario | what it found there |
|---|---|
| `hidden-pauses` | stale reads in 72 groups of keys (P83) |
| `stalls`, `slow-replay` | replaced values (P81), commands that overtook a refused one (P86), and a value lost by two `RENAME`s (P92) |
| `minority-clocks` | lifetimes that were two hours out (P85), and illegal histories of keys that expire (P23) |
| `drained-and-dead` | drained nodes with slots again (P87), and then 25,029 groups of keys that could not be read |
| `scans` | a scan within `INSLOTS` that missed keys (P25). It ended in error, since that release has no `CLUSTERSCAN`. |
| `full-disks-crash` | all 11,000 deletes refused for a minute (P93) |
| `spellings` | backups on one machine (P1, P101) |
| `reused-address` | a proxy that took the addresses of two clusters (P95). No write reached the other cluster, so that half of the check has not been seen to fail. |

That release also refuses a client's own `ONCE` at the proxy, which makes the counters' histories illegal in all of those. The checks of P84, P94 and P96 to P99 have not been seen to fail on any build, nor have those of P88, P90 and P91.
Not checked at all are the Rust client, the libraries' own pipelines, and clocks that run at a wrong rate. A hidden pause does not hold back the kernel's timers or the times that it keeps for sockets.

### The last runs for release 0.2.0

All used release builds, on a machine that other tests kept busy. No history was illegal in any of them. 89ef2907 has the same program as the release.

| build | seed | scenarios | requests | faults | result |
|---|---|---|---|---|---|
| 13ed5cd4, with two threads | 9201 | all 87 | 34.3 million | 718 | 98 kept, 5 not checked. P5 is broken, as before. P99 failed because the audit gave a file's name too few digits, and was kept once that was mended. |
| 89ef2907, on three cores | 9203, 9204 | `stutter`, `stalls`, `hidden-pauses-together` | 2.4 million | 80 | Nothing was broken. |
| 89ef2907 | 9202 | 17, among them `pairs` and `upgrade-by-manual` | 11.0 million | 272 | 53 kept. **P81 was broken once.** |

In that case, a client sent `GET` and `SET` to one proxy as a crashed node returned, had no reply for 22 ms, and closed. Another proxy acknowledged its newer value 70 ms later, and the older one stayed.
We have not found the cause. The kernel dates both packets by ticks of 4 ms, so one late tick would make that wait look shorter than 20 ms. Or a move made the write late twice, which gives it 20 ms more. It is in the known issues.

### The runs for release 0.3.0

A model that wrote none of the product's code added P106 to P121, and 13 scenarios for the pulse, the jury, woken masters, gray links, long requests and the upgrade.
All runs used optimised development builds unless they say otherwise. Five scenarios shared 18 cores with other work, the timed ones too, at a load of 80 to 200. So **their times mean little**.

| commit | seed | scenarios | broken |
|---|---|---|---|
| d3938b0e, without the jury | 4801 | 6 older ones. We stopped the rest to free the cores. | none |
| d3938b0e | 4802 | 9 new ones, and `calm` | **P37**. `long-strings` and `calm` were in error, through our faults. |
| ed08881d | 4803 | 6 new ones and 4 older ones | **P81**, **P89** and **P51**; P2 and P108, through our fault. `calm` was in error again. |
| ed08881d | 4804 to 4807 | 101 runs, with 45.0 million requests and 1,090 faults. With the row above, that covers all 100 scenarios. | none |
| 2ece3bbe, with two threads | 4808, 4809 | 8 new ones, `stutter` and `stalls`, with 6.9 million requests and 272 faults | none |
| **9c15a3a7**, the last build, with two threads and six at a time | 4810 | 45 of 100, among them all 13 new ones, with 21.5 million requests and 795 faults | **P29**. `gone-clients` was in error. |

No history was illegal in any of these. **The other 55 scenarios did not finish on the last build**, for lack of time. They include `upgrade` with its rollback, and most of those for the store, damage, full disks and snapshots.

| finding | what is known |
|---|---|
| P29, in `short-hidden-pauses`: a node panicked in `Stopwatch::time` with `overflow when subtracting durations`, just after a hidden pause of 83 ms. | A clock seems to have gone back. The audit's shim may have caused that, but this is not shown. Nothing was lost. It is open. |
| `gone-clients` could not set its scene on the last build. | The paused master's keys answered after about 75 ms, so no client reached its timeout of 100 ms. The scenario needs a longer freeze, and has yet to be adapted. |
| P107 was undecided in every run of `pulse`. | On the last build, at a load of 152, the median freezes were 140 ms for silence and 88 ms for a crash, against 100 and 50 ms. It needs a quiet machine. |
| P37, in `long-requests`: a long write through the proxy got `-INDOUBT` after 1.5 s. | Its master crashed, and the next two paused for about 90 ms each and lived. It is [a known issue](bugs/innocent-request-given-up.md), which the pulse has made much easier to meet. |
| P89 and P81, in `silent-racks`: a departed client's write at a proxy replaced an acknowledged value, for 1 of 136 clients that closed at once and 1 of 2,542 that had waited. | Slots were moving, and writes took 74 ms. **The cause is not known.** The audit may have sent those closes late, as described below. But the second case [came again without a late close](late-repeats.md#two-values-that-the-audit-lost-at-ed08881d), so P81 stays broken. |
| P51, in the same run: slots were still moving 90 s after four of twelve nodes had returned empty. | All slots were served and all segments had three copies. The balancer had only 35 MiB to move, and had made over 600 maps. Other scenarios waited up to 65 s to heal. |
| P2 and P108, in the first `lone-masters`: keys could not be read for 15 s. | Our fault. It left three nodes away as the coordinators returned, which then wait for an operator, as the runbook says. No history was illegal. It now restarts the master, and leaves two away. |
| `long-strings` could not write 64 MiB. | Its client gave up after 5 to 10 s. Beside that load, such a `SET` took 3 s on an otherwise idle cluster, and 6.6 s within `ONCE`. That client now waits the 45 s of P30. |

`calm` was in error because it demanded a forgery of a tally, and has none.

**The audit's closes could be late.** While the audit starts a process, such as `status`, the child has a copy of every socket until its exec, and a close then sends nothing.
In a small program that started a process every 100 ms, 61 of 5,779 closes arrived late, by up to 8 ms. None of 5,778 did after a `shutdown`.
The two values above need delays of 37 and 48 ms, and both fell while `status` was being polled. The value of [release 0.2.0](#the-last-runs-for-release-020) fell as a node was started. That fits, but proves nothing about those runs.

These checks of older scenarios changed. No other fault, load or limit did.

| check | change | why |
|---|---|---|
| P81 and P89 | A departing client shuts its socket down, or resets it if replies are unread, before it closes it. | The promises count from the close's arrival. |
| P28, in `calm` | The string that is too long has 64 MiB and a byte, and a list's element has the former size. The script of a million `SET`s makes a billion. The nodes have a `job-time` of 1 s. | The former requests are now legal, and each endless one would take a minute. |
| P28, in `costly-requests` | It waits for the endless script's error. | That checks the default `job-time`. |

### The runs for release 0.4.0

An auditor who wrote none of the release added 16 promises and 15 scenarios, most of them with [traders](../testing/audit/README.md#the-riders). The traders' groups have keys in several slots, so the old search now checks strict serializability too.
These scenarios were written from the manual, but their author then read some of the code. All builds were of the optimised development profile. Before the last, up to five scenarios ran at once on seven cores, at a load of 30 to 200.

| commit | seed | scenarios | broken |
|---|---|---|---|
| 647cadd8 | 9401 | nine older ones, unchanged | P40 in `upgrade-by-manual`; P72 in `snapshot` |
| 4a8e20a1 | 9402 | `calm-trades`, `torn-trades` | P122; P40 |
| 4a8e20a1 | 9403 | `trades`, `restarts`, and `cuts` until we stopped it. Fields had no deadlines across slots in this run and the next. | P122; P72 |
| 4a8e20a1 | 9404 | eight other new ones | P81; P74. Three were in error. |
| 7bf8c8d9 | 9405 | five new ones, and `accept-loss` | P125; P114. One was in error. |
| 7bf8c8d9 | 9406 | `upgrade-to-trades` | P123 |
| 7bf8c8d9 | 9407 | `cuts`, `torn`, `gone-clients` and two upgrades | P81 |
| 7bf8c8d9 | 9408 | three new ones, and `dying-proxy` | P81; P72. One was in error. |
| 4d298f6c | 9409 | `long-trades`, and 21 older ones | P29 and P114, both in the first |
| 896da2cb | 9410 | three new ones, and `long-requests` | P114 |
| 05e7f821 | 9411 | `trades`, and `long-trades`, which passed before its fix | none |
| 65608b82, with two threads | 9412 | `restarts`, and 16 older ones | none |
| **afbcb20f**, the last code | 9420 | all 115, with 56.6 million requests and 1,491 faults | P7 and P132 in `lost-copyset`, through its own fault. `gone-clients` and `libraries` were in error. |
| the same | 9420 | the corrected `lost-copyset` and `gone-clients` | none |
| the same, with two threads | 9421 | `trades`, `restarts`, `cuts`, `lost-copyset` | none |

**On the last code, 126 promises were kept, and no history was illegal.** P44 was not checked, since the libraries were not installed. Eight scenarios ran at once on 19 cores, and the timed ones on six more, at a load of up to 135.
The longest timed waits were 0.33 s for a dead master's keys, and 0.21 s for others. That build also opened all 1,385 keys that releases 0.1.0 and 0.3.0 had stored, after a clean stop and after a kill.

These findings were the product's.

| finding | cause | outcome |
|---|---|---|
| P29: a healthy node stopped on a `GETRANGE`, since it took a long string for damaged. | It had cached checksums of the entry's blocks, and the cleaner's copy has another header. | Fixed in c3ec9322. |
| P122: across slots, a field's deadline was refused as needing level 7, at level 7. | A trade's view was not told the level. | Fixed in 6486438a. |
| P122: a proxy that started together with all nodes refused requests across slots. | Nodes without a map had named level 0. By reading, it would also have cut an `MGET` into parts for up to a second. | Fixed in df28e67b. |
| P123: a client sent one `SET` of 195 kB 1,273 times in 32 s, and was redirected to the end. | The first read of a large retry made its connection seem backed up, so the retry counted as pipelined behind the last refusal. Release 0.3.0 does the same. We noticed only because the load took 20 s to stop. | Fixed in fd1d6cc3. |
| P114: beside other load, a long script across slots was refused as late until the proxy gave up, though nobody had written its keys. | Its stamp was judged only after its run, and a wait of 20 ms began it anew. | Fixed in 5acda674. |
| P81: four newer values were replaced, each after a timeout of 22 ms at a proxy. | The kernel dates packets by ticks, and here those lagged by 10 to 16 ms in 1.4% of samples. The fourth client's wait of 22.7 ms took 12 ms of ticks, and no other client's in that run took under 20. The first three were not measured. | Narrowed in 32753254. A wait of under 8 ms of ticks remains a limit. |

These were the audit's or the machine's.

| finding | cause |
|---|---|
| P72: three snapshots had not ended after two minutes. | Each of four jobs asks for 4,096 slots in turn, and on our overloaded cores an answer took 30 to 60 ms. With 48 jobs, which we then gave `cuts`, the next ten took 5 to 48 s. `snapshot` and `dying-proxy` are unchanged. |
| P125: a restored snapshot had a write to one key, and lacked an earlier one to a key of another slot. | That is true, but was never promised: only each slot is of one instant. `cuts` now demands one instant of groups whose every write has all their keys. |
| P74, in the first `upgrade-to-trades` | It sent new commands to old proxies. |
| P3 and others, when `long-trades` could not load | The last read of a tally that was never made has no place in the model. |
| `crowded-proxy` was once in error. | The send threads had run for 9 ticks, and it demands 10. |
| P7 and P132, in `lost-copyset` on the last code | It demanded the riders' last values, although they may be in the slots whose segment it had destroyed. It now reads them one by one, and leaves out only those that get `-UNAVAILABLE`. That also showed that a request across slots is refused for any key of such a slot. |
| Three errors with seed 9404 | `lost-copyset` looked for a node's name in the wrong field. The forgery of a second delivery could pick a read of pending entries, which may repeat. |

The audit missed two bugs that others found meanwhile: a guessed leaf from another slot could damage a sorted set (46262e79), and a read across slots trusted a slot that was moving (5acda674).

#### The checks that changed for release 0.4.0

No other fault, load or limit of an older scenario changed. A second reader read the first four rows, but not the code, and found that each change follows the manual, and that the first two are weaker by design.

| check | change | why |
|---|---|---|
| P40, in the upgrades | A new proxy may refuse an `MSET` across slots until 2 s after the level is raised. It must then have no effect. | The changelog says so, and has an order of steps that avoids it. `upgrade-to-trades` takes that order, and allows no refusal. |
| P40 and P71, after `accept-loss` | A healthy key may get `-TORN` if an `MSET` has written it together with one that was given up. Its history must still be legal. | Such an `MSET` is now a transaction. |
| P81 and P89 | A departing client shuts down both sides of its socket. | Until its close, it would acknowledge a reply, as a client that still reads does. |
| all but the upgrades | The proxies no longer have `--split-writes`. | The default now allows those writes. |
| P81, in `gone-clients` | UDP is blocked, so a verdict takes 350 ms, as when the scenario was written. | With pulses, the freeze ended before any client gave up. The riders cover short freezes. |

### The runs for release 0.6.0

A model that wrote none of the release brought the promises up to date, made the checks as strict as those, and added four scenarios. It read some of the code of publishing after it had found the lost message.
All builds were release builds, and the old program was add62693. Two to five scenarios shared 11 cores with other work, at a load of 50 to 185. So **no timed scenario ran**, and nothing here checks P5 or P6.

| commit | seed | scenarios | requests | faults | kept | broken | undecided | not checked |
|---|---|---|---|---|---|---|---|---|
| 3ec9243f, with the former checks | 60109 | 4, and two that starved. We stopped the rest, to use the stricter checks. | 1.2 million | 70 | | P51 in those two, and **P81 and P124** in one of them | | |
| 3ec9243f | 60113 | 8, one of them in error | 3,659,783 | 130 | 39 | **P33, P81, P89**; P3, P23, P60 and P183 through our fault | 0 | 98 |
| 3ec9243f | 60121 | 20, with three upgrades | 10,907,134 | 350 | 53 | **P81, P89**; the same four through our fault | 0 | 91 |
| 3ec9243f | 60126 | `stepped-dates`, mended | 679,774 | 27 | 29 | none | 0 | 121 |
| 3ec9243f | 60132 | 8 | 7,386,731 | 136 | 54 | **P81, P89** | 0 | 94 |
| **113a1cfa**, after the fixes | 60138 | 22, in two commands | 12,666,940 | 328 | 65 | **P81** | 0 | 84 |

The last run had `subscribers`, `messages`, `hasty-clients`, `stalls`, `stutter`, `hidden-pauses`, `upgrade-by-manual`, `trades`, `cuts`, `snapshot`, `accept-loss`, `refused-end`, `refused-segments`, `stepped-dates`, `steady-clocks`, `minority-clocks`, `reused-address`, `spellings`, `failing-disks`, `lost-tail`, `blackout` and `chaos`.
No history was illegal, and all 567 forgeries were caught. The rollback in `upgrade` ran only on 3ec9243f. Nothing from b284ee95 on was audited.
A separate script had 0.5.0 store 1,385 keys of every type, stopped it cleanly and by a kill, and opened its folder with 113a1cfa. No key differed, nor did any after the level was raised, all were changed, and the cluster was killed.

| finding | what is known |
|---|---|
| **P81: a script's undeclared key, at a proxy that hides a pause.** During the pause a client sends `MULTI`, a script without keys that sets `k`, and `EXEC`. It waits 80 ms, closes, and sends `SET k` to the same proxy. That is confirmed, and the script's value stays. | **Open at 113a1cfa, and new.** The audit met it there once. Alone, with pauses of 0.25 s and no other fault, it undid 28 of 80 values, where 0.5.0 undid none. A plain `SET` undid none, and nor did a visible pause. We have not found the cause. The same request was undone once on 3ec9243f, 0.7 s after such a pause. |
| P81 and P89: a watched transaction at a proxy, whose client closed within 20 ms, undid a newer write at another door. | It happened 17 times on 3ec9243f. Alone and with no fault, it undid 106 of 300 values there, and **3 of 300 at 113a1cfa**. The guarantees now admit it in case B. The audit does not excuse it, and did not meet it in the last run. |
| P81 and P124, in the starved `trades`, a minute after one crash and with no hidden pause: two such scripts and one watched transaction across slots undid newer writes at the same proxy. Their clients had waited 22 to 80 ms, and the newer writes took 1 to 4 s. | That was on 3ec9243f, and we noticed it only afterwards. So a stalled cluster may do what the hidden pause does. We did not starve 113a1cfa or 0.5.0, and **know of no fix**. |
| P89: a plain `SET` and a plain transaction, each once, whose clients closed at once. | Both were on 3ec9243f, and neither is explained. The first met a master whose wall clock the shim had moved, which does not move the kernel's dates of packets. The second was in `stutter`. Neither came again in the last run, which proves little. |
| P33: one confirmed message of about 40,000 never reached three subscribers, which stayed open. | Slots were returning to a restarted node, and the later ones skipped the roll call. 15a83ef6 fixed it. `subscribers` passed afterwards, but it also passed once without the fix. We first blamed the 150 ms after which a silent node is given up. |
| A key that gets a right date during a brief step back of most clocks outlives it by the step. | It is open, and 0.5.0 got it right. [The second reading](changed-fault-tests/one-clock.md#a-second-reading) has the figures. |
| P51: two clusters did not settle within 90 s, one before any fault and one after a crash. | The load was 180, and the one whose logs we read waited over 100 ms for a core at each turn. Both scenarios settled in later runs. |
| P3, P23, P60 and P183 in the new `stepped-dates`, twice. | Our faults. The model first assumed that dates pass in their order, and then masked them only from the first step on. |
| The new `refused-end` was in error. | It gave the acceptance and all the copies 40 s together, and the starved copies took 45 s. The copies now have the 90 s of every other scenario. |

The undone values have since been [explained and fixed](clocks-that-lag.md).

| check | change |
|---|---|
| P33, P41 | A subscriber must get every confirmed message or be closed. Before, any fault of its node or the publisher's excused a gap. Sharded channels and scripts through the proxy are new. |
| P23, P85 | At level 9, wrong clocks and one node's hidden pause no longer excuse 2 s and 15 s. A client also times short lifetimes. |
| P81, P89 | At level 9, some riders wait only 0 to 5 ms, and write the newer value at any door. They met 20 of the 24 undone values. |
| P40 | No `MSET` may be refused during an upgrade, and its proxies have default settings. |

### The last runs for release 0.6.0

A model that wrote none of the product added 15 promises, of which the audit checks only P185, and [read the changed fault tests](changed-fault-tests/review-0.6.0.md). It read the code of witnessed reads to write `witnessed-pauses`.
All builds were optimised ones with debug assertions, and the old program was add62693. Two or three scenarios shared ten cores with other work, at a load of up to 147. So **no timed scenario ran**, and nothing here checks P5 or P6.

| commit | seed | scenarios | requests | faults | broken |
|---|---|---|---|---|---|
| 672c0b40 | 60201 | 10 | 5,620,255 | 294 | **P51** |
| 672c0b40, 042f4dbf, f959eb69 | 60202, 60203, 60213 | `witnessed-pauses` while it was written. The first was in error, and we stopped a fourth run. | 1,226,613 | 29 | none |
| f959eb69 | 60211 | 8 | 9,726,220 | 297 | none |
| f68fd527 | 60221 | 2 | 2,227,311 | 49 | none |
| **e3972cf0**, after the last fixes | 60231 | 15 | 7,914,181 | 386 | **P81** |

We stopped the runs with seeds 60201, 60211 and 60221 early, and they count only the scenarios that had ended. No history in any run was illegal.
The last run kept 59 promises, left none undecided and 105 unchecked, and caught all 421 forgeries. It had `upgrade-by-manual`, `hidden-pauses`, `short-hidden-pauses`, `witnessed-pauses`, `short-pauses`, `stalls`, `stutter`, `trades-stutter`, `hasty-clients`, `clocks`, `drained-and-dead`, `scans`, `slow-replay`, `zombie` and `chaos`.
Of the README's short list, `trades`, `restarts`, `patches`, `cuts`, `split-juries`, `long-requests`, `pairs` and `minority-clocks` ran only on earlier commits, and `verdict-pairs`, `full-disks-crash` and `reused-address` on none.
A separate script had 0.5.0 and 15ff7d8e each store 1,385 keys, stopped them cleanly and by a kill, and opened their folders with e3972cf0. No key differed, nor did any after the level was raised, all were changed, and the cluster was killed.

| finding | what is known |
|---|---|
| **P81, in `short-hidden-pauses`.** A master hid a pause of 92 ms. During it a client sent `GET` and `SET` to a proxy, closed after 50 ms, and sent a newer `SET` straight to that master. That was confirmed 79 ms after the pause. Soon the master hid another pause and was declared dead, and the older value stayed. | **Open then.** It fits [the bug](lagging-masters.md#a-masters-own-hidden-pause) of a direct write just after a master's hidden pause, but no log shows when the older write ran. The master logged no correction of its clock for the first pause, and no wait for a core. |
| P51, in the same scenario on 672c0b40: five masters could not reach three backups 90 s after the last fault. | We take it for starvation. The recoveries had ended after 15 s. In the stalls that the nodes logged, they waited 290 s for a core and ran for 5 s. All keys could be read and written once the load was off. The cluster healed in both later runs. |
| The audit hardly tested witnessed reads. On 672c0b40, a scenario's nodes counted under 60, and even a proxy with one reader hardly asked. | From 042f4dbf on proxies ask on a slow machine too, and the last run counted 49,301. In `witnessed-pauses`, a deposed master left reads to witnesses in three rounds of three, and no client saw an old value. Its count includes other proxies' reads, and we have not run the scenario on a build with a planted flaw. |

### Events, the feed, users, caches and copies

An auditor who wrote none of them added [the tellers](../testing/audit/README.md#the-riders), `held-writes` and `copies`. **No answer, event, change, right or cached copy was wrong.** Every run had four cores that other work shared, at a load of 70 to 190, so three of the four findings below are about time.

| scenario | seed | requests | result |
|---|---|---|---|
| `held-writes` | 12001, 12008 | 1,155,095 in the first | Passed. Of 1,088 unread writes, 964 were judged. The others were held for over 10 s. |
| `told-moves` | 12002 | 742,183 | Passed: 97,903 events, 19,738 changes for each reader, 4,924 uses of revoked rights and 14,290 cached copies. |
| `told-trades` | 12003 | 1,542,479 | P51 ended it after 20 of 30 rounds. All else held: 226,298 events, 46,103 changes, 13,978 uses and 42,013 copies. |
| `revocations` | 12003, 12004 | | P51 ended both before the first fault. |
| `revocations-in-place` | 12006 | 189,691 | Passed: 2,369 uses of revoked rights, of which only 24 were at a node under a fault, and 23 at such a proxy. |
| `copies` | 12003 | 1,323,926 | The mirror's Valkey and two restored times fitted every history. P230 was reported, as below. |
| `copies` | 12007 | 710,294 | P51 ended it, before the copies were read. |

`told-restarts`, `told-pauses`, `told-juries`, `told-long-requests` and `told-chaos` have not run yet.

| finding | cause |
|---|---|
| A client that is blocked at a proxy gets `-INDOUBT` when its user loses its login, where the manual promises `-NOPERM`. | The product. Nothing was popped in three tries by hand. The audit takes any refusal, so this showed only in `rights.txt`, 59 times. |
| P51, four times: not healed after 90 s. Each time, all segments had three copies, and some slots were moving. | In three, the balancer kept moving slots, probably because single values of 250 kB are 6% of a node's data. Our first guess was that it chased the feed's memory, but it moved as often with no feed, and in a build from before the feed. In the fourth, nodes got about a tenth of a core, and copying took 77 s. The limit stays. `revocations-in-place` was added beside `revocations`. |
| P230: `mirror --compare` had done 42% under load when the audit ended it after two minutes. At rest it takes seconds. | The audit's, since the manual names no time. The load now rests after 30 s of a comparison. That version has not got so far yet. |
| The archive lacked the first minute. | Its first copy was not finished, and `restore` said so. The faults now wait for it. |

**The undecided list.** An `LSET` that races a pop may have replaced either of two elements, and only a later read tells which. With *k* such races, the search tried 2^*k* orders. Each element is written once, so it now drops an order as soon as an `LSET` destroys an element that a later read shows.
That excuses nothing: on 100,000 small histories of lists it agrees with trying every order. A made-up history with 60 races was undecided after 5 s, and is now decided, as is a forgery of it. The history that first timed out was not kept, so it could not be tried.

### The last run, at f31f9046

An auditor who wrote none of the code or of the audit ran 22 scenarios once, on the release build, with seed 47413 and 0.5.0 as the old program. Nothing was repeated, and no limit was changed.
**It is no pass. 68 promises were kept, nine were broken, none was undecided, 29 are left to other tests, and 72 were not checked.** It judged 6,252,936 requests and 242 faults, and caught all 586 forgeries.
No history showed a lost write. But dates passed late in one scenario, and in three most keys could not be read at the end, so **those three say nothing about loss**.

Five scenarios at a time shared 16 cores with the project's other tests, at a load of 75 to 135. For some five minutes the load reached 220, and a simulator at a raised priority was among it. The two timed scenarios ran at 45 to 80.

| result | scenarios |
|---|---|
| nothing broken | `told-chaos`, `told-long-requests`, `told-moves`, `held-writes`, `revocations-in-place`, `upgrade-by-manual`, `minority-clocks`, `drained-and-dead`, `witnessed-pauses`, `crash`, `two-machines` |
| broken | `scans` (P3, P25, P85), `blackout` (P45, P51), `lost-tail` (P7, P8, P51), `stalls` (P51, P53), `refused-end` (P51), `told-juries` (P51), `full-disks-crash` (P73) |
| in error | `told-trades`, `told-restarts`, `copies`, `few-machines` |

The longest timed waits were 0.31 s for a dead master's keys, and 0.23 s for others. `told-pauses` has still not run. The times below that nodes *waited* for a core and *ran* are the sums of the stalls that they logged.

| finding | cause |
|---|---|
| **P3, P25 and P85, in `scans`.** Keys were still read after their dates, in 24 groups. Five lifetimes of an hour showed an `EXPIRETIME` that was 60 to 200 ms too early. | **The product's, and open.** The cluster's date ran behind the wall clock, and still did 70 s after all nodes had crashed and restarted at the worst load (waited 1,321 s, ran 10 s). That restart began an era with the basis `Estimated`, while the three later ones were `Carried`. Two corrections of nodes' clocks followed, by 217 and 117 ms. We did not find which of those made the lag. The 20 histories that were saved are all of expiring keys. Each is legal if dates may pass 500 ms late, and none with 250 ms. So they show no lost write and no early expiry. This breaks P23, which allows 5 ms. P25 is named only as the scenario's own promise, and no scan was wrong. |
| P51 in `blackout`, `lost-tail` and `stalls`, and with it P45, P7, P8 and P53: 18,000 to 22,000 groups could not be read at the end. | Probably starvation, but **that is not proven**. All three stopped healing in the same minute of the worst load, with five or six nodes silent and syncs of 0.4 s to disks in memory. Their nodes waited 915 to 1,405 s and ran 5 to 11 s. No answer was wrong. The disks are gone, so we cannot show that the keys were there. |
| P51 in `refused-end`, before its first fault. `few-machines` could not load its data. | The same minutes, and no fault had been made. Their nodes waited 413 and 491 s, and ran 3 and 2 s. |
| P51 in `told-juries`, after 8 of 16 rounds. | Probably load. All recoveries had their copies after 26 s, and the balancer then hardly rested. At the limit two masters served nothing, and one of them logged stalls of 100 to 220 ms just then. All keys were read afterwards, and all histories, events, changes, rights and caches were right. |
| P73 in `full-disks-crash`: `status` exited with 3 and not 4. | The audit's, under load. It takes one sample, and just then a master served none of its slots, for which 3 is the right code. The deletes and all histories were right. |
| `told-trades` and `told-restarts` were ended after ten minutes, **so their records were never judged**. | The audit's limit, under load. They spent 455 and 388 s in waits for healing. `told-restarts` had also reported P51, after 10 of 16 restarts. After a crash of everything, all keys were in memory within 7 s, but their copies took 87 to 97 s. Its nodes waited only 40 s in that time, so load may not be the whole cause. |
| `copies` made no fault, since the archiver had copied only 57% of the slots after two minutes. | Load, and a first copy that is slow under it. It kept advancing, and the mirror was about as slow. So P230 and P231 were not checked, and [the changed scenario](changed-fault-tests/review-backends.md#a-further-reading-up-to-f31f9046) has yet to run to its end. |

The eleven scenarios that did not pass need a run on a quiet machine. A clean one would not close the lag of the date.

## The audit of the second version

That auditor's program was in Go, and has been lost. About 90 clients use every data type, pipelines,
transactions, scripts, `WATCH`, blocking pops and expiry, on clusters of up to 12 real nodes. Some talk to the nodes
directly, some wrap their writes in `ONCE`, and some go through the proxy.

Each of 30 scenarios makes its own faults: kills, pauses, partitions, old, empty and damaged disks, lost racks, and lost
members of etcd. It cuts power by shutting down a file system without a flush. The program records every request and
reply, and reads every key at the end. It then searches each key's history for an order in which a single Redis could
have given those replies.

**The checker can fail.** In every run it caught a real loss that was caused with `accept-loss`, and about 30 doctored
records. At 52733cd it missed one doctored record, a pop whose reply had been changed to nil. A second auditor proved
that record legal, by finding an order for all its 2,231 operations, and now doctors only pops whose loss is illegal.

That second auditor listed the promises afresh from the rewritten manuals, again without sight of the code. Of 72, it
checks 52 in 40 scenarios, which add bulk loaders, full and failing disks, jumping clocks, drains, TLS and roles. The
other 20 need real reboots, systemd or client libraries, or are about speed, or have no scenario yet, such as hung disks
and damaged memory.

| commit | requests | faults | what failed, among 33 promises, or 52 from 5e7efd5 on |
|---|---|---|---|
| 49dd5f0 | 8,365,910 | 440 | full memory, hard disks, the list of a master's present backups, and a check that was itself wrong |
| f9f6c03 | 7,702,821 | 387 | full memory, hard disks, the order of messages, expiry |
| 7c457c7 | 9,437,021 | 461 | the limit of 2 s on a dead master's keys, the waits of other keys, the order of messages |
| 4746727 | 12,880,767 | 700 | expiry, once |
| 8b5a952 | 13,726,081 | 706 | the 2 s limit, twice in one scenario |
| 52733cd | 12,298,771 | 683 | none |
| 5e7efd5 | 15,415,931 | 864 | the order of messages, once |
| be3bba2 | 16,127,671 | 877 | none |

The first three runs were on a machine with a load of 100 to 550 on 32 cores. In the last run, a crashed master's keys
were unavailable for 1.0 s at most. Where faults come on top of each other at random, which is not timed against a
promise, requests waited up to 2.8 s.

### What it found

| finding | what became of it |
|---|---|
| With full memory, growth overran the reserve for two deaths. Slots went unserved, and living masters held writes for up to 21 s. | [Fixed](full-memory.md). |
| On disks with seeks, writes stalled for 1 to 3 s during a replay. | The stalls were [halved](under-stress.md#disks-with-seeks). |
| With starved processors, masters replaced their backups again and again, and saved little for 7 s. | [Two causes](under-stress.md#starved-processors) were removed. |
| A transaction saw a value that had expired before the transaction took effect. | [Fixed](saved-reads.md#a-hole-that-the-audit-found). |
| Slots that moved to a node just as it was cut off from the coordinators were unavailable for 2.1 s, until it asked its neighbours for the map. | Fixed: the two sides of a move now tell each other (52733cd, 2d0b04c). |
| A node that returned with an empty disk did not end [the delay of repairs](fewer-bytes.md). | Fixed. |
| A node that woke after its declared death delivered an old published message after later ones. | Fixed (eb9b58d). |
| Through the proxy, a published message overtook the one before it, probably while its channel's slot moved. | **Not fixed.** [docs/applications.md](../docs/applications.md#through-the-proxy) now allows it. |
| A message overtook the one before it although no slot had moved. | [Fixed](publishing.md#the-details-that-matter) (65a2782). The finding above may have had this cause too. |
| A member of etcd with a damaged database stops once before it rejoins. | **Not fixed.** Its second start succeeds. |

Two of the auditor's checks flagged behaviour that the manuals allow, and were replaced. [A
reviewer](changed-fault-tests.md) found both replacements too loose, and tightened them.

### Two deaths under bulk loaders

A later scenario has seven nodes with disks of 50 MB/s, which loaders of 100 kB to 1 MB fill, and it kills a master
together with a backup of its head. In one run, on a machine with a load of 40 to 75 on 32 cores, the dead masters' keys
waited 2.9 s and other keys 2.6 s. Nothing was lost. We found three faults of our own, and each now has a simulated test
that fails without its fix.

**Writes were refused for 1.4 s although five machines were up.** Two living nodes had been declared dead, which left
three, so the survivors opened heads that take no writes. Both nodes rejoined within 0.2 s. But a master spaces out its
changes of head by twenty times what a change takes, up to 1.6 s, and it applied that to those heads too. One survivor's
last refusal came 1.60 s after its change of head. The spacing exists to protect writes, so a head that takes none is now
left as soon as three backups can be had.

**The copy of a log's end got a tenth of the disk.** We found this one by running the scenario again, when the dead
master's keys waited 2.8 s with no false death, and 2.7 s of that went to recording the end. The head had lost a backup,
so it had to be copied before anything was served. That copy had the priority of a look-up, and writes to heads leave
all other work a tenth of a full disk, which is 1.6 s for a head of 8 MB. The copy now shares the disk equally with those
writes, and its chunks no longer wait out each of their batches. In twelve simulated runs with full disks, the time from
the deaths to the manifest went from 0.48–3.29 s to under 1.25 s. With real processes, the dead masters' keys waited
1.6 and 2.8 s in two runs before the change, and 0.55 and 0.56 s in two runs with a first version of it, which gave the copy up to
two thirds of the heads' time.

**Nodes that had run all along did not count as survivors.** The coordinator took the two false deaths, and a moment's
doubt about other nodes, for [an outage](racks.md#what-we-got-wrong). That cost about 0.3 s at most, since both nodes
returned at once, but the log showed no end of it. Had all four deaths come together, the slots of the two killed nodes
would have waited 4.8 s, and in the simulator they did. A node that rejoins with the same watcher now counts as a
survivor, which ends the wait. A node without a watcher still cannot be told from one that has restarted.

**We could not establish why the living nodes fell silent.** Both were answering clients just before the verdict, while
other masters found them silent as backups. That points to their replication threads, which also carry the coordinator's
pings. The disks were in memory, so no write was throttled. In a profile of another run, the eight longest stretches
for which each of a node's two threads went without sleeping took 65 to 178 ms, of which it ran for 45 ms at most and waited for a
core for the rest. So the busy machine is the likely cause, but the false deaths did not recur in four runs. A process
now logs each time that a thread is held for 100 ms, with the time that it ran and the time that it waited for a core.

The audit saw two other freezes of 1.6 s after a single kill. One was at feature level 1, where no key directories are
stored, so some keys had to wait until nearly all of a log of 112 MB was read. In the other, the machine itself lagged by 0.3 s
and every key could be answered after 0.6 s, and we did not find what the rest went to. The run with the false deaths
also needed 32 s until no segment lacked a copy or waited for one, after two wiped disks and three false deaths. Its
logs do not say how much of that was [deliberate delay](fewer-bytes.md). The same step took 4 to 6 s in our four runs.

### What it missed, and did not try

Four of these runs passed over a bug that could lose acknowledged writes after a restart of the whole cluster. [The
simulator found it](head-journal.md#a-restart-could-undo-a-close).

This audit did not try clocks that drift, disks that hang, damaged memory, upgrades from a release, RESP3, more than 12
nodes, real networks, the web page or `generate`. The project's own tests cover most of those.

## The audit of the first version

That audit had its own Go program, which spoke raw RESP to clusters of 4 to 12 real nodes. The machine was shared, and
the disks were in memory. A preloaded library moved each process's wall clock, counted its disk traffic, and kept track
of what it had synced, so that power could be cut. Every scenario had the same load:

- There were 96 contended keys. Some of their clients kept asking one node, whatever the map said.
- There were 3,600 keys that were written, deleted and expired in pipelines, or left alone after loading.
- Other clients made `WATCH` transfers, repeated old `ONCE` increments, and wrote large hashes two fields at a time.

Every value was unique. In the search for a linear order, a refused write had no place, and an unanswered one might
have. Some scenarios added *ledgers* (transactions whose sums must be 0, under thirteen kinds of read), *reprieves* (an
expiry that is cancelled at the last moment) and *floods* (deep pipelines, with every byte compared).

**The last run, at e530daf, took eight minutes. All 88 scenarios passed, and none of 12,935,321 answers was wrong.**
Each scenario also planted faults in copies of its record, such as a stale read or a key that returns, and all 653 were
caught. The run before, at 109db1a, had failed two scenarios that 9c362b3 had passed by luck. One could not set up its
fault. The other found that after `accept-loss`, a large hash that had lost a page could not be read at all, which
e530daf fixes.

[data/audit.txt](data/audit.txt) lists the promises, with the results of the run at 9c362b3. In that run 85 of 86
scenarios passed, the other was [replaced](changed-fault-tests.md), and all 639 planted faults were caught.

The scenarios for most of the fixes below fail on a build without them. Those for power cuts, scrubbing, the time to
recover and cascades of deaths fail, in that order, with `--durability memory`, the default `scrub-interval`, a
`failure-timeout` of 3 s, and a healthy master paused. Some have never failed on any build: those for crashes in a
partition, for `drain`, for coordinators that die during a move, for files that are cut under running backups, and for
clocks that jump while writes are taken.

### What it found

The first four findings were wrong answers or lost data. The others left keys unavailable.

| finding | what became of it |
|---|---|
| Two or three disks that were 0.5 s old passed for the whole log. They still did after the first fix, if the coordinator had just changed. | Fixed by [durable marks](old-disks.md), and f22bcdb. |
| So did three disks whose files were cut short. | [Fixed](old-disks.md#files-that-are-cut-short) (7ad8d1d). |
| One machine's clock was a day fast for a second, while writes were refused. All 139 keys with an expiry on *other* machines were gone, and no new key expired. The fix for unreadable expired keys, below, had brought this in. | [Fixed](expiry-watermark.md) (8abf569). |
| After `accept-loss`, a large hash showed half of one `HSET`. | We only added a warning (6c1238a). |
| Moves began across a partition, or between masters that could save nothing, and their keys waited until the link was mended. | [Fixed](partial-partitions.md) (42de44f, dfff05a). |
| A master that was cut off together with one other node was declared dead, but not recovered. If most were cut off, it served no reads. | [Fixed](partial-partitions.md) (117cbf9, 9b22b72). |
| With no coordinator, or no store, one crash stopped masters that had other backups. | [Fixed](without-a-coordinator.md) (a622ecb, 42de44f). |
| Expired keys could not be read while writes were refused. | [Fixed](expiry-watermark.md) (dcce667). |
| Two wiped members of etcd waited for an operator. | [Fixed](etcd.md#two-empty-members) (5c9d3f9), unless a coordinator failed too. |
| A slot's new owner could not reach an earlier owner. A nearly full disk stopped writes while no coordinator was up. A move's old owner waited for other slots' writes. | Fixed (f22bcdb, 370b32e). |

It also found that TLS 1.2 was accepted (f5f86f3), and that `drain --cancel` hung beside another `drain` (d6c91aa). Four
texts promised more than the system does, and we changed them. They were about `ONCE` from a wrong clock, full disks,
`--start-empty`, and two servers that both run etcd.

That audit missed two bugs which reviews found. [A `ONCE` request could run twice](exactly-once.md#what-went-wrong)
(25de71e), and [the send thread could hold up leases](send-thread.md#bugs-that-a-review-found) behind 10,000 clients
(6673177).

## The release 0.6.0

We ran three scenarios on a development build of ca122795 with seed 58121, beside the full tests, at a load of about 40. They had 1,403,000 requests and 14 faults. **32 promises were kept, and P3, P7, P8 and P23 were broken.**

`island` and `refused-end` broke nothing. In `lost-tail`, 15 groups had illegal histories. We read five, and in each a key had expired before the date that `PXAT` or `PEXPIREAT` had given it. The first came before any fault.
So the cluster's date was probably ahead of the machine's clock. We did not find the cause, or whether an earlier build does the same. The change that makes a new cluster wait for most clocks is the first suspect.
