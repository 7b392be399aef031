# A master that reached too few backups kept its slots for about 3 s

**State:** fixed.

**How it showed.** In the simulator, a master that reached the coordinators and only two other nodes made a write wait 2.9 s.

**Cause.** It answers every ping, so the failure timeout does not apply. It was declared dead only after it had been [cut off](../handing-slots-on.md) for 2.4 s, while most other masters were not.
That wait is long because a master can also be cut off for a while by avoiding backups that were merely slow.

**Fix.** A master that is cut off probes up to 32 other nodes every 200 ms. If fewer than three machines answer, it is *isolated*, and tells the coordinator at once. The verdict then waits for only 0.8 s,
which is the time in which every other master reports. A master whose probes are answered keeps the longer wait.

**Tests.** `a_master_that_reaches_too_few_backups_freezes_its_keys_for_under_2_s`, and `only_a_master_whose_probes_go_unanswered_dies_sooner`.

**Cost.** A fault of one master's links that lasts from about 1 s to 3 s now costs a recovery. A node's health has one more optional field. While the node or the coordinator is of release `8b5a952`, the wait is as long as before.

**Attacked,** in the simulator. A fault of 1 s was enough for the verdict, where this file said 1.3 s. Faults of one master's links for up to 0.8 s, and of all links between nodes for 1.5 or 5 s, cost no recovery
(`no_master_is_declared_dead_for_links_that_return_in_time`).
