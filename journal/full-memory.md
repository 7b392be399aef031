# Recovery in a cluster whose memory is nearly full

**Summary.** A cluster refuses growth at a limit that should leave room for the data of two dead masters. An audit
filled seven nodes of 32 MiB to that limit, and killed one or two at a time under load. No answer was wrong, but living
masters held their writes for up to 12 s, and the data outgrew the limit by 7%. About one simulator seed in 2,000 also
left slots unrecovered for good. We made three changes (0915282, feea2f9): background copies go first when freeing
memory depends on them, the limit counts what clients add rather than what a master holds, and a master that hands slots
on frees what it had recovered of them. In the same scenario the data then stayed within the limit, and other masters'
keys waited 0.8 s at worst.

## Writes waited for copies, which waited for the replay

A *recovery master* (a master that takes over a dead one's slots) replays entries into *side buffers*, and later copies
those to three backups. A side buffer is copied as it is, so its garbage cannot be cleaned until it has its three
replicas. On a full recovery master, that garbage was nearly all of the memory that could be freed: 0.75 of 0.81 MB in
one case. The master's writes and its replay then waited for those copies. But copies [give way to a
replay](repeated-faults.md), and each look-up of a key counted as a sign of a replay, so the wait kept itself going.

A master now marks its orders for copies as *urgent* while such garbage is over a quarter of its spare memory, or while
its log on disk is near its bound. An urgent copy neither gives way nor rests, and it has a replay's share of the disk.
Look-ups no longer make other copies give way.

We first let urgent copies rest after a slow sync, as repairs do. On a busy machine every sync is slow, so they rested
250 ms after each chunk, and writes still waited 5 s. Compacting a side buffer during its copy would end the dependency
altogether. We did not build that, because each compaction would restart the copy.

## The limit on growth

The coordinator used to tell each master how much it may *hold* (rule: room-for-failures). That limit leaked in three
ways.

| leak | fix |
|---|---|
| When slots went back to a node that had returned, their interim owner filled the room that they left. | The limit is now on `grown_bytes`, which only clients' writes change. |
| The coordinator counted tombstones and the master did not, so each heartbeat allowed their size again. | Tombstones count as free memory, and a full cluster holds all free memory back. (Counting them as data refused the writes of a master that was only replacing its keys.) |
| A node that had just returned had no limit for most of a second. | No slots move to a node until it has been told its limit. |

What a replay has yet to bring now counts as held, unless `--absorb` is 0. All masters' limits come from one set of
figures, so a repeated message allows nothing more. In the audit's scenario the data had reached 162.9 MiB, where 152
were allowed. In two runs afterwards it reached 151.0 and 150.7 MiB.

A death can take a cluster over its limit at once. A client whose write was under way at that moment cannot accept
`-OOM`, which means "no effect", since its first attempt may have taken effect. So a recovery master still takes
[`ONCE`](exactly-once.md) requests that were first sent before it took the slot over, up to 0.5% of its memory and at
most 16 MiB ([`budget.rs`](../crates/log/src/memory/budget.rs)). Beyond that, and on a master that is over its capacity,
such requests still wait for room.

## Slots that fitted, and were never replayed

A slot's *sources* are the logs of its earlier owners that still hold some of its data. An owner that cannot finish a
replay [hands the slots on](handing-slots-on.md), and becomes one more source.

| why a replay never ended | change |
|---|---|
| A slot had two sources. The older one's values filled the memory before the newer one's tombstones came. | When memory is short, the newer source is read first. An entry that replaces a larger one is always taken. |
| Tombstones piled up during a long replay, and clients were allowed to grow as if those took no room. | They count while their slot has a source. |
| Each owner that had handed slots on kept what it had replayed, until the last one finished. Those duplicates filled the cluster. | It keeps only what clients wrote ([`shedder.rs`](../crates/log/src/replay/shedder.rs)). |
| The only empty node was a source of the slots and could not take them, and the balancer waited for the recovery. | The balancer does not wait for slots that cannot be handed on. |

Of 18,000 simulator seeds before these changes, 7 failed for lack of memory. Afterwards none failed, of 4,000 ordinary
seeds and 1,000 that fill a whole cluster. Any change reshuffles the seeds, so each cause also has a test of its own.

A sweep of 204,000 seeds on 8b5a952 found one more cause, in seed 3002680. One slot took 124,713 bytes of a master whose
replays may use 127,468. Segments were replayed in the order in which they arrived, and three newer ones with
tombstones came last. The values that those delete filled the memory first, the replay stopped at the next entry, and no
other node had more room. With a higher limit, the same replay peaked at 129,520 bytes and ended at 125,931.

| option | verdict |
|---|---|
| let a replay use more of the memory | The seed passes, but the cleaner loses its room to work, and a few more deletions would fail again. |
| skip the entries that do not fit, and read their segments again later | An owner that really is too small would read the log twice. Not built. |
| **replay from the newest segment to the oldest, once memory might not hold both the rest and all that has been replayed so far** | chosen. The seed passes on 8b5a952 with this change alone. |

In that order, a value that was replaced or deleted takes memory only if its successor is in the same segment. The price is that one slow
backup then holds up the whole replay, though not the answers to single keys. We have not measured that. It happens only at an owner
whose memory will be left with less room than the replay has brought. The test is
`a_slot_that_fits_is_replayed_although_its_deleted_values_come_first`.

A sweep of 36,000 seeds on 469a75e found yet another, in seed 50004460. A slot that filled its master had four sources. The
newer source goes first only when memory is short, and the owner judged that by the manifests that it had. The manifest of
the log with the deletions came 290 ms after the oldest log's. By then all of the oldest log was in memory, and the newer
one stopped at 127,154 bytes, before its tombstones.

An older log's replay now waits until the manifests of the slots' newer sources have come, unless the coordinator has said that
such a log is incomplete. Those slots are frozen for that time anyway. Other slots of the older log answer on demand meanwhile,
since key directories are loaded regardless, but their replay starts that much later. The seed passes on 469a75e with this
change alone, under the same faults. The test is `a_slot_that_fits_is_replayed_although_its_newer_source_is_found_late`.

Reading that code showed the same hole for a slot whose new owner dies during a move. The older source is then alive, and was always
replayed first. It now waits for the newer sources whether or not memory is short, because nothing says how large a live source is.
No seed had shown this, but a script does (`a_slot_that_fits_is_replayed_although_its_older_source_is_alive`).

## A loan for tombstones

A replay brings back the tombstones that the dead master had dropped, and must keep every tombstone while its slot has a source.
They had to fit in the 2% of memory between a master's capacity and the replay's limit. Beyond that, slots are handed on, which does
not help a single slot that fills a node. Seeds 65003182 and 65004523 ended so, on a build just before a2b0947. In the first, the replay held
4,286 bytes of tombstones where the dead master had reported 1,104. In the second, tombstones were 31,779 of 126,938 bytes.

| option | verdict |
|---|---|
| leave out a tombstone whose key is neither in memory nor in the directory of any segment still to come | It needs no more memory, but a mistake would bring deleted keys back, and live sources have no directories. Not built. |
| **let a replay go beyond its limit by as much as its tombstones take** | chosen. It changes no entry, so it cannot give a wrong answer. |

The loan is taken only when the replay would otherwise stop, and it is repaid as the sweeper drops the tombstones
([`budget.rs`](../crates/log/src/memory/budget.rs)). Values and the index stay within the old limit, and clients get no more room to grow.
The price is memory beyond `--memory`. So the loan is at most an eighth of that, and at most 512 MiB, which fits in
[the RAM that operators allow](../docs/deploying.md#sizing). The two seeds pass with loans of 1.0 and 1.4% of the memory. The largest among 7,983
crowded seeds was 2.9%. The test is `a_slot_that_fits_is_replayed_although_its_tombstones_do_not`.

## Each new owner filled the same room

One of those crowded seeds, 66066060, failed with a single tombstone in memory. A recovery master keeps room for what its replay will
bring, and took that from the digest. But a digest gives the slots' sizes as they were when the head was opened. The first
master's head held about 1,700 bytes more, so the next owner let clients fill room that was not free. It died with those writes in its own head, and the third
owner gave the same room away again. The slot was then larger than any node.

An owner now also keeps room for the whole length of each dead log's head. So a master that is within a segment of being full refuses
growth in the slots that it is replaying a little sooner. The seed passes, but its faults change once a write is refused, so the evidence is
the test `a_slot_does_not_outgrow_its_masters_while_they_die_one_after_another`.

We had suspected the replay from the newest segment (f2b79bd) of making such failures likelier. Of the same 7,983 crowded seeds, before
the loan, two failed with that order and none without it. That is too few to tell a difference, and the order changes neither the tombstones
that a finished replay holds nor the size of a slot. With the loan alone, 1 of 27,987 crowded seeds failed, which was the one above.

## The coordinator was flooded with complaints

An owner that was a little too full complained about every range of slots that it was taking over, and each complaint
made the coordinator go through the whole map. One audit run had 1,559 handovers, and the coordinators took over from
each other nine times. Complaints are now answered once in each tick. Only four of one owner's ranges are handed on at a
time, since it may then be able to finish the others.

In three more runs, with 25 crashes in all, there were 9 to 147 handovers and no change of coordinator. The dead
masters' keys waited 1.4 s at worst, and the others' 0.8 s.

## What is left

- Tombstones beyond the loan still stop a replay, and a single slot that fills a node is then not restored. On a node of 64 GiB
  the loan is under 1% of the memory, where the simulator's small nodes may borrow an eighth. So the sweeps do not speak for a slot of that size.
- The reserve has no margin. After two deaths at the limit every survivor is 100% full, and some handing on is usual.
- The limit counts the free memory of a node that is leaving, which `status` does not.
- All runs on real processes were on a machine with a load of 100 to 400 on 32 cores, and some of them filled the
  cluster only late.
