# A dead master that was cut off with other nodes did not lead its clients to the new owners

**State:** partly fixed.

**How it showed.** In the simulator, the first six of sixteen nodes were cut off together. A client that could reach both sides, and had the old map, got `-TRYAGAIN` for some of their keys, or was redirected in a circle. No answer was wrong.

**Cause.** A master without a lease [sent each slot's clients to one fixed neighbour](limit-backup-fails-without-coordinator.md) among the map's first eight nodes, even if that one had shown that it was on the same side.

**Fix.** If the cluster goes on elsewhere, it does so on nodes that are silent to this master. So while no coordinator can help, the master also asks two nodes from the rest of the map in each round, at random, and goes on asking up to eight that do not answer.
Once two nodes have been silent for a round, it sends all its clients to the silent ones. One is not enough, since a node alone can hold no lease. Only the target of a redirection changes, and nothing is served that was not before.

**Tests.** `a_master_that_is_cut_off_with_most_of_its_neighbours_redirects_every_client` was the expected failure. `a_master_that_is_cut_off_with_all_its_neighbours_leads_its_clients_to_the_other_side` also checks where the clients are sent. Both fail without the fix.

**Cost.** Such a master sends up to 32 small messages every 200 ms instead of 16, and may open two connections in that time. It cannot tell a partition from machines that have lost power.
So if two or more do while no coordinator can help, the clients of keys that are unavailable anyway are sent to those machines, and time out instead of getting `-TRYAGAIN`. No message has changed.

**Attacked,** in the simulator, with clients that follow redirections. Both tests fail without the fix. Two faults were found and mended:

- A restarted node that could not join answered no probe, and so passed for one beyond a partition. With two of them and no coordinator, all clients of a master without a lease were sent there, and got no reply.
  Such a node now answers with the log id 0, which no log has and earlier releases ignore. Their nodes still stay silent. The test is `clients_are_not_sent_to_restarted_nodes_that_cannot_join`.
- Each slot had a fixed silent node, so two islands passed 30 of 248 reads back and forth while a third side served their keys. The node is now drawn anew each time, and one read in 248 needed more than eight requests. The test is `two_islands_do_not_pass_clients_back_and_forth`.

When two nodes lost power together with the active coordinator, as many clients were sent to them as without the fix.

**The log id 0 was attacked** with seven real nodes of `be3a1d5`, and then of `8b5a952`. While the coordinator was down, two were restarted with the new program, and `strace` showed them sending that answer dozens of times.
No old node stopped, and all 100 keys were right and writable once the coordinator was back. Both releases only look the id up among those that they await. So their masters still send clients to such nodes, as they did before.

**What is left.** If no coordinator can help on either side of a partition, each side sends the other its clients, in a circle. That now holds for all keys of a master without a lease, where it held for about a fifth (`known_bug_a_partition_without_a_coordinator_redirects_in_a_circle`).
A master sees the same as when the cluster goes on beyond the partition. We kept the fix, since these keys are unavailable anyway, while those of the first bug were being served.
