# After a power cut, the page said that the nodes go on serving

**State:** fixed.

**Found by** a trial of the product as a game studio would use it (`adoption/page_after_power_cut`).

**How it showed.** No key was served, and the page said "The nodes go on serving". The only alert was NoActiveCoordinator, whose entry in the runbook began "Clients are served".

**The cause.** Both texts were written for one way to lose the coordinators, and all alerts about keys came from the active one.

**The fix.** Without a coordinator the page says that it does not know which keys are served, or how many nodes have rebooted and serve none. Two new alerts add up the nodes' own figures: ClusterDown, and SlotsAwaitCoordinator for a part of the slots.
A coordinator's word silences both, so that a firewall before the nodes' metrics does not pass for an outage. To let a standby export the figure was no option, since the standbys may be down too.

**More of the kind,** found by reading each sentence for what it rests on:

| state | what was said | now |
|---|---|---|
| Nodes are silent, but too few witnesses are left to declare them dead. | "6 up, 6 taking writes", from their last answers | They are counted as silent. |
| The same, or a coordinator has only just taken over. | "all 0 segments have three copies" | "UNKNOWN" |
| Part of a dead log has not been found. | The page: "all have three" | "not all are accounted for" |
| Too few machines are up for a repair. | "being copied" | "to be copied" |
| Logs await `confirm-disks`. | "Each recovers by itself" | It names the command. |
| The cluster's time is unknown. | "Memory is full" | "Some writes are refused", with the cause |
| The store has lost all its disks. | "The cluster has not formed yet" | It names both cases, as `status` does. |

**The tests** are `without_a_coordinator_nothing_is_said_to_be_served`, `the_last_figures_of_silent_nodes_are_not_taken_for_the_present`, and the first two cases of `deploy/alerts-test.yml`.
