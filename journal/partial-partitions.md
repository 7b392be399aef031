# Nodes that reach the coordinator, but not each other

**Summary.** In a partial partition every node answers the coordinator, so nobody looks dead, but some nodes cannot
reach each other. An audit cut clusters into some twenty such shapes under load. No answer was wrong, and no healthy
master was declared dead, but four bugs kept keys unavailable until the links were mended. All four are fixed. The worst
was that the balancer moved slots across the gap, so a master now probes the possible new owners before it gives slots
away. That costs one round trip for each move.

## The four bugs

A master needs three backups for the segment that it is appending to, its *head*, and it serves reads under a lease from
those backups. The last column names the simulator's script for each bug. See also [the audit](audit.md).

| what happened | what we did | script |
|---|---|---|
| A master that reached only two other nodes kept its slots, and refused every write. | Such a master counts as cut off, and is declared dead if most others are not cut off. | `a_master_that_reaches_only_two_backups_loses_its_slots_for_good` |
| Two nodes reached only each other. The newest head of one was open on the other alone. It was taken for the end of the log, and could then not be copied to three backups. | Any proven end will do, so after 350 ms the coordinator takes the one with the most copies. | `two_masters_that_reach_only_each_other_are_recovered` |
| When most masters reached fewer than three nodes, a master that reached one served nothing. A master that reached two tried the silent nodes with a new head every 1.6 s, at the risk of its lease. | After 5 s one backup will do for reads (rule: lease-without-writes). A silent node is tried only once it answers a probe. | `reads_go_on_without_a_break_when_no_master_reaches_three_backups` |
| In a cluster that was split four and four, **the balancer moved slots across the gap**, and they stayed frozen. | The old owner first probes the nodes that might take its slots. | `no_slots_are_moved_between_nodes_that_do_not_reach_each_other` |

## The options for moves

We weighed three designs, and built only the last.

- **Give the slots back.** The failed new owner may have accepted writes, so its log is still needed, and the old owner
  cannot reach that log either.
- **Move nothing while any master finds a backup silent.** An idle cluster would not notice the gap. An overloaded
  cluster, which needs moves most, finds backups silent all the time.
- **Probe first.** This costs a round trip for each move, and 200 ms if a node is silent.

## What we got wrong

- Our first script for the two nodes passed without the fix. Both nodes died together, so neither was there to answer
  for the other's log. The bug needs one of them to have rejoined already.
- A reviewer found that **a master did not settle for a lone backup** once only three machines were left. With a link
  down too, it went back to the silent node, and lost its reads for five seconds at a time. The first fix, to keep a
  lone backup once the master had one, failed the same script. The two nodes that reached each other still counted as
  well connected, so the third was declared dead, rejoined, and was tried anew.
- The reviewer also found that **nodes which left together all probed the same sixteen candidates**, and the first two
  nodes used those up. The rest waited 800 ms for each further try, and a clean stop gives up after three. A script
  showed each of these two bugs before it was fixed.

## What is left

If a link breaks while a move is under way, the slots are [handed on](handing-slots-on.md) to another master. That
master needs the logs of all earlier owners, so across a clean split no new owner can succeed, and the slots wait until
the link is mended. [The guarantees](../docs/limits.md#no-room-to-take-over) state this limit.
