# A new node that had once asked another cluster stopped all coordinators of the right one

**State:** fixed.

**How it showed.** In `control/foreign_counter`, the coordinators said `HAS LOST WRITES`, and no crash was recovered.

**Cause.** A node that belonged to no cluster remembered the version of any map as the store's counter, and brought it
into the cluster that admitted it later.

**Fix.** A node remembers counters only once it belongs to a cluster. A counter in an identity file that names no
cluster is dropped.

**Tests.** `a_counter_from_before_the_node_was_admitted_is_not_brought_into_its_cluster`.

**Cost.** None.

**Attacked.** On real processes, with a node that named both clusters' coordinators, one that had asked the other cluster under a free name, and a member that was restarted with the other's coordinators. After each, all coordinators were restarted and a node was killed. Its keys were back within 1 s.
