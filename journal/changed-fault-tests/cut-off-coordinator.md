# A coordinator that is cut off with a few nodes

`known_bug_a_coordinator_that_stays_cut_off_with_a_few_nodes_condemns_the_rest` is now `a_coordinator_that_stays_cut_off_with_a_few_nodes_condemns_no_others`, since [the bug is fixed](../cut-off-coordinator.md).
It keeps its seeds, its fault and its check after 10 s. It also checks after 20 and 30 s, and with pulses, and with a standby in place of the active coordinator.

The port's `a_client_may_ask_not_to_be_held` makes no fault. It now expects the refusal [after 20 ms](../where-requests-wait.md), and an answer if the slot is served sooner.
