# A cluster whose memory is nearly full

**Summary.** An audit filled seven nodes of 32 MiB to their limit, and killed one or two at a time under load. No answer was wrong,
but living masters held their writes for up to 12 s, and the data outgrew the reserve for two deaths by 7%. About one simulator seed in
2,000 left slots unreplayed for good. Now copies that memory is waiting for go ahead of a replay, the limit counts what clients add,
and an owner that hands slots on gives back what it had replayed (0915282, feea2f9).

## Writes waited for copies, which waited for the replay
A side buffer is copied as it is, so its garbage cannot be cleaned until it has three replicas. On a full recovery master that was nearly all
the slack: 0.75 of 0.81 MB in one case. Its writes and its replay then waited for those copies. But copies
[give way to a replay](repeated-faults.md), and each look-up of a key counted as a sign of one, so the wait kept itself going.

A master now marks its orders *urgent* while such garbage is over a quarter of its slack, or its log on disk is near its bound. An urgent
copy does not give way or rest, and has a replay's share of the disk. Look-ups no longer make other copies give way.

We first let urgent copies rest as repairs do. On a busy machine every sync is slow, so they rested 250 ms after each chunk, and
writes still waited 5 s. Compacting a side buffer during its copy would end the dependency altogether. We did not build that, because each
compaction would restart the copy.

## The limit on growth
The coordinator used to tell each master how much it may *hold*. That leaked in three ways.

| leak | now |
|---|---|
| When slots went home, their old owner filled the room that they left. | The limit is on `grown_bytes`, which only writes change. |
| The coordinator counted tombstones and the master did not, so each heartbeat allowed their size again. | Tombstones count as free memory, of which a full cluster holds back all. Counting them as data refused a master that was replacing its keys. |
| A node that had just returned had no limit for most of a second. | No slots move to it until it has been told one. |

What a replay has yet to bring now counts as held, unless `--absorb` is 0. All limits come from one set of figures, so repeating one
allows nothing more. In the audit's scenario the data had reached 162.9 MiB of a possible 152. In two runs afterwards it had 151.0 and 150.7.

A death can take a cluster over its limit at once, and a client whose write was under way cannot accept `-OOM`, since its first attempt may
have taken effect. So a recovery master takes `ONCE` requests that were first sent before it inherited, up to 0.5% of its memory and 16 MiB
([`overdraft.rs`](../crates/log/src/overdraft.rs)). Beyond that, and on a master that is over its capacity, they still wait for room.

## Slots that fitted, and were never replayed

| cause | change |
|---|---|
| A slot had two sources. The older one's values filled the memory before the newer one's tombstones came. | When memory is short, the newer source is read first. An entry that replaces a larger one is always taken. |
| Tombstones piled up during a long replay, and clients were allowed to grow as if those took no room. | They count while their slot has a source. |
| Each owner that had handed slots on kept what it had replayed, until the last one finished. Those duplicates filled the cluster. | It keeps only what clients wrote ([`shedding.rs`](../crates/log/src/shedding.rs)). |
| The only empty node was a source of the slots and could not take them, and the balancer waited for the recovery. | The balancer does not wait for slots that cannot be handed on. |

Of 18,000 seeds before these changes, 7 failed for lack of memory. Afterwards none failed of 4,000 ordinary seeds and 1,000 that fill a
whole cluster. Any change reshuffles the seeds, so each cause has a test of its own.

## The coordinator under complaints
An owner that was a little too full complained of every assignment, and each complaint made the coordinator go through the whole map.
One audit run had 1,559 handovers, and the coordinators took over from each other nine times. Complaints are now answered once a tick, and
only four of one owner's assignments go at a time, since it may then finish the others. In three more runs, with 25 crashes
in all, there were 9 to 147 handovers and no change of coordinator. The dead masters' keys waited 1.4 s at worst, and the others' 0.8 s.

## What is left
- A replay brings back tombstones that the dead master had dropped, and within one log it can meet old values before new ones. Both have
  only the 2% of memory between the capacity and the replay's limit. Beyond that, slots are handed on.
- The reserve has no margin. After two deaths at the limit every survivor is 100% full, and some handing on is usual.
- The limit counts the free memory of a node that is leaving, which `status` does not.
- All real runs were on a machine with a load of 100 to 400 on 32 cores, where some of them filled the cluster only late.
