# A master that loses a backup while no coordinator can help serves nothing, and redirected in a circle

**State:** fixed by [the jury](../jury.md) for any two failed nodes among six machines or more. What follows still holds for a master that has fewer than three jurors left.

**How it showed.** In `control/limit_backup_fails_without_coordinator` and the audit's `no-coordinator`, living masters
answered `-MOVED` to nodes that sent the client straight back.

**Cause.** A master without a lease may have been declared dead, so it sends clients to other nodes. Here those know
nothing newer.

**Fix.** While no coordinator can help, such a master asks the nodes to which it would redirect for a newer map. If most
of them answer and have none, it answers `-TRYAGAIN` with the reason. A master that is cut off from them still
redirects.

**Tests.** `a_master_that_needs_a_coordinator_does_not_redirect_in_a_circle` and
`a_master_that_is_cut_off_from_most_nodes_still_redirects`.

**Cost.** Such a master sends 16 small messages every 200 ms.

**What remains.** Its keys are still not served, as
`known_bug_a_master_serves_reads_after_losing_a_backup_without_a_coordinator` shows. The master cannot tell this case
from one in which it is cut off with two of its backups, while a coordinator seals the third and gives its keys to
others. Reads on the word of two backups would then be stale. They would be safe only if every recovery sealed two of a
head's three backups. Then a master that died with two of them could not be recovered, unless its exit was proven. We
did not make that trade, and did not try it.

Knowing that the third backup's process has ended does not help. It may have been sealed, and have proven the log's end,
just before it died.

We also considered making that trade only for heads that a master opens after it has lost the coordinators. That would not help when both fail together, and it would bring back reads only. For writes, the next head would have to count after two closes,
which two old disks could undo. A cluster whose coordinators were stopped first would also need two backups of each head to restart, where one is enough now.

**Attacked.** The first test fails without the fix, and the second if a master never redirects. Eight real nodes lost their coordinator and then a node. Three masters refused reads and writes with `-TRYAGAIN`, no key was redirected in a circle,
and one of them still sent clients to the masters that served. It went back to `-MOVED` once four of its seven neighbours were silent. All 64 keys that we read had their values 0.6 s after a coordinator was started.

**The fix had a fault.** A master asks only the first eight other nodes of the map. If it was cut off from the coordinators together with most of those, it answered `-TRYAGAIN` for all its keys, although the rest of the cluster had declared it dead and served them.
With the first six of sixteen simulated nodes cut off, a client that could reach both sides and began at the old owner read none of 95 keys. Before the fix it read 43, and was redirected in a circle for the others.

A slot's clients are now redirected, as before the fix, unless their own neighbour has answered or has refused a connection. `a_master_that_is_cut_off_with_most_of_its_neighbours_redirects_to_the_others` fails without that.
The cost is that, with no coordinator, the clients of about an eighth of the slots that are unavailable anyway can be sent to a machine that has lost power.

Someone who did not write the redirection to a silent neighbour attacked it, and found no bug. Its test fails without it. The script behaved, and the audit's `no-coordinator` (seed 9931) broke only P5.
In six runs, eight real nodes lost their coordinator and then two nodes, one of which was started again and could not join. No `-MOVED` named either of them. A paused neighbour was named for an eighth of the refused reads, which is the cost above.

The slots whose neighbour was cut off too had [a fix of their own](island-hides-new-owners.md).
