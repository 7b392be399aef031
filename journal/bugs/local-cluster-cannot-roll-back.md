# A local cluster could not roll back to 0.6.0

**Found by** an independent test of [the budget of cores](../budget-of-cores.md), before any release had it.

**How it showed.** After `local up --feature-level-max 11`, `local restart` of release 0.6.0 left the first node down with "unexpected argument '--cores'", 3 times of 3.

**Cause.** `local up` saves each node's command line, and a restart uses it with another program.

**Fix.** A cluster that is held below level 12 gets the older flags for its threads. We did not pass the budget as a variable, since anyone may restart a node from its saved line.

**Cost.** Such a cluster's nodes count the whole machine's cores when they add port threads, as in 0.6.0.

**Test.** `a_cluster_that_can_roll_back_gets_no_budget_of_cores`.
