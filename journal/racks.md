# Surviving the loss of a rack

**Summary.** A master copies each segment of its log to three other nodes, its backups. If it draws them at random, the
loss of a whole rack takes every copy of some segments. So a node may name its rack, and a master then keeps itself and
each segment's three backups in as many racks as it can. With 60 nodes in six racks under load, we killed a rack of ten
together with the active coordinator. Nothing was lost in any run, and after a kill every probed key had answered within
2 s, or within 504 ms on a quiet machine. When the rack fell silent instead, one run of three on an overloaded machine
took longer than 2 s, which is our aim for any failure.

## The problem

By a model, among 400 nodes that draw backups at random, a dead rack of 20 takes every copy of about 16 of its own
segments. The only remedy was to give a whole rack one `--machine` name. That needs five racks, and one slow disk then
makes masters avoid its whole rack.

## Choices

Only the chosen options were built.

| question | choice | why not otherwise |
|---|---|---|
| Are four different racks required, as four different machines are? | No. They are a preference, which yields only to a rack that is out of reach. | With exactly four racks, the loss of one would stop every write. |
| What does "as widely as possible" mean? | Among a master and its backups, the fewest pairs share a rack. | Counting racks cannot tell a split of three and one from a split of two and two. |
| What happens to segments that were written while a rack was away? | The master moves one replica at a time, when it has nothing to repair. It frees the old replica last. | Cold segments are never rewritten, so `status` would say for ever that a rack cannot be lost. |
| What if a master cannot reach a rack that the coordinator can? | After two failures in a row there, it prefers the other racks for 6 s. | With four racks it would try that rack's nodes one by one, and save nothing meanwhile. |
| Who takes over a dead node's slots? | Nodes of other racks do, if they have room. | The first death in a rack is declared before the second is noticed. Slots that go to a dead neighbour need two recoveries. |
| When over an eighth of the machines fall silent together, the coordinator doubts its own view for 2.4 s. Does a silent rack count? | No. The rack with the most silent machines is left out of that count. | Ten of 60 are over an eighth. |
| How does `status` learn the racks of etcd's members? | It goes by their addresses, from the nodes' racks or from `--host-racks`. | A member is etcd itself, and has nowhere to say it. |

## Runs

We ran `scatterback-bench recovery --nodes 60 --racks 6 --size 100MB` with 20,000 requests a second, on one machine of
32 cores that other work shared. The rack held 1 GB. *Every key* is the time until a cold key, an absent key and a write
had answered in each of its 2,730 slots. Times are ms after the fault, and every run is listed. In each run all 2.6
million values were right afterwards, no request failed, and no living node was declared dead.

| fault | code | load average | deaths declared | a sample answers | every key | worst wait of other keys | all in memory |
|---|---|---|---|---|---|---|---|
| kill | before e7c1d89, with an earlier probe | 48 | 47 | | 1,796 | 825 | 2,300 |
| kill | 895607f | 214 | 99 | 365 | 1,769 | 752 | 1,925 |
| kill | e50a221 | 128 | 62 | 247 | 1,051 | 264 | 1,365 |
| kill | e50a221 | 132 | 52 | 256 | 1,528 | 556 | 1,747 |
| silent | 895607f | 148 | 578 | 1,078 | **2,733** | 1,167 | 2,648 |
| silent | e50a221 | 111 | 513 | 678 | 1,510 | 359 | 2,896 |
| silent | e50a221 | 121 | 514 | 655 | 1,640 | 458 | 2,623 |

In the run that missed, the benchmark's own sender was up to 895 ms late. We made one more run, of a kill, on a quiet
machine (dd9e0f3). There the sample answered after 158 ms and every key after 504 ms, other keys waited 162 ms, and all
was in memory after 1,472 ms.

## What we got wrong

When most of a cluster goes down, the coordinator calls it an *outage*, and waits 4.8 s for the nodes to return to their
own slots. The simulator's scenario with racks failed in 6 of its first 320 seeds, each time because a lost rack was
taken for such an outage.

- **An outage outlived its end.** After a restart of the whole cluster, nodes that died within 4.8 s of the last one's
  return were waited for too. That had been so without racks as well. An outage now ends when every slot has an owner
  that answers.
- **The larger of two racks passed for the whole cluster.** Deaths within one rack are now no outage while most other
  nodes answer.
- **A moment's doubt passed for an outage, for all of its 4.8 s.** After a rack's loss the survivors report each other
  as silent, and each is in doubt until it has answered a ping. If most were in doubt at the same moment, the dead were
  waited for (seed 105 at 4746727, and three more in long sweeps). The coordinator now weighs the evidence again in
  every turn, and its wait ends once most of the nodes that were up at its start are well.

## Limits

- When there are only four or five racks, racks of very different sizes fill their disks unevenly.
- When `status` says whether the copies would survive a rack, it counts the segments of live masters. It does not count
  a dead master's log that is still being recovered.
- The full-size simulation has no racks, so our figures for a rack of 1.2 TB are
  [arithmetic](../docs/racks.md#racks).
