# Lowering `initial-nodes` did nothing once the nodes had asked to join

**State:** fixed.

**How it showed.** In `control/lower_initial_nodes`, the cluster stayed unformed after the coordinators were restarted
with a lower number.

**Cause.** The number was compared only when a node was admitted, and repeated requests are ignored.

**Fix.** The active coordinator also compares it at each tick.

**Tests.** `nodes_that_were_admitted_earlier_form_the_cluster_once_they_are_enough`.

**Cost.** None.

**Attacked.** On real processes, with all coordinators restarted at once, with an admitted node dead, and with the number lowered below that of the nodes. The cluster formed each time. With three nodes it refuses writes, as it must.
