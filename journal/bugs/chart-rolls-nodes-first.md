# The chart's upgrade from 0.4.0 never ended

**State:** fixed.

**Found by** an independent test of the operator's tools, `chart_upgrade_never_ends`, with a real API server.

**The cause** was [our own fix](budget-outruns-repair.md). A new node is ready only when a coordinator says that all is copied, which one of 0.4.0 never does. `roll` took the nodes first.

**The fix.** It takes the coordinators first, as `fleet` does. A node that is evicted before that serves, and becomes ready when they have been replaced. That costs nothing.

**The test** is `check_order_of_roll` in `testing/packages/chart.py`.
