# The chart let machines be replaced before their copies were made again

**State:** fixed.

**Found by** an independent test of what we assume of Kubernetes, `budget_outruns_repair`.

**How it showed.** Two machines were replaced in turn, with empty disks. Each was ready at its first probe, while about 300 segments lacked copies. Two failures then lost up to 12,800 of 28,800 keys.

**The cause.** A budget sees only the probe of readiness, and `/ready` says nothing of other masters' copies.

**The fix.** Each master reports whether its segments have their copies. The coordinator's ping names the last version of the map as of which all did, with no dead log still needed. A node answers `/copied` once that version is from after its own return, and the chart probes that.
The version keeps a report from before the loss of the disk from counting.

The answer then stands until the node joins anew or its disk fails. If it followed the cluster's state, one crash would make all pods unready, and empty any Service in front of them. We left `/ready` alone, since a node that serves should get traffic.

**The cost.** Each eviction waits for the repair after the last, and at least about 2 s. Nodes of 0.4.0 do not report, and are taken to be whole.

**The tests** are `a_node_with_a_new_disk_passes_its_probe_only_once_the_copies_are_back`, and `check_rendering` in `testing/packages/chart.py`.
