# After a reboot, `local up` and `confirm-disks` left no proxy

**State:** fixed.

**Who found it.** An independent test of the operator's tools, with `local_up_without_proxy.py`.

**How it showed.** Port 6379 refused connections, nothing said why, and a second `local up` said that the cluster was running.

**Cause.** `local up` started the proxy only if every slot came to be served. It leaves the cluster running in two other cases: when the disks await a confirmation, and when a log is incomplete.

**Fix.** It starts the proxy, and writes the settings for Prometheus, whenever it leaves the cluster running.

**Cost.** None.

**Test.** `after_a_power_cut_local_up_names_the_command_that_ends_the_wait` now also reads through the proxy.
