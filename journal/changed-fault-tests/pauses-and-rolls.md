# Pauses that are complete, and rolls from 0.6.0

| test | change | why |
|---|---|---|
| Every test that pauses a process | It goes on only when all threads have stopped. | [A thread answered behind the signal.](../bugs/pause-returns-early.md) |
| `hide_pause` in `real/witnesses.rs` | It hides all of the time since the stop, where it left out 20 ms. | That allowance was for threads that stopped late. |
| `read` in `real/confirmations.rs` | It measures once, and demands that one master has served every read. The cluster does not rebalance, and the test waits for the restarts' moves. | It repeated its measurement until no slot had moved. |
| Random seeds with mixed builds | Half begin at level 11, and half at level 8 as all did. Both have the same checks. | Clusters roll from 0.6.0. |
| `roll` in `real/upgrades.rs` | An old release's coordinator may name the level as its reason to stop, and not only a record that it cannot read. Every such process must now give the remedy. | The store of level 12 need not hold a record that 0.6.0 cannot read. |
| `a_member_that_restarts_without_a_quorum_is_not_called_silent` | It waits until etcd has started a thread, and then for its port. | It failed in 2 of 43 runs under load. By the logs, it took the closing port of the program that etcd replaces for that of etcd, and asked before etcd listened. |

A second reader, who wrote none of these, found the pauses, `hide_pause` and `read` stricter, and the wait for etcd and `roll` as strict. The mixed seeds have the same checks, but level 8 gets half as many.
