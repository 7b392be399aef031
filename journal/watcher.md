# The watcher

When a node's process crashes, its keys used to wait up to 250 ms for its lease to run out, although the dead process could answer
nobody. Now each node starts a small *watcher* process, which proves the exit to the coordinators. The wait is then over 3 to 8 ms
after the kill, on a busy machine. Without a watcher, or if the whole machine fails, the lease is waited out as before.

## The problem
A refused connection already got a killed master declared dead within 1 to 4 ms. But it proves nothing: a firewall can refuse
connections for a master that still answers its clients. So the new owners waited for the lease, and once a recovery no longer
has to replay first, that wait is nearly all of the freeze.

## The design
The watcher draws a secret, and the node joins with its hash. The watcher holds a pidfd of the node. When that becomes readable,
it sends the secret to every coordinator, and writes it to the node's data folder.

| question | choice | why not otherwise |
|---|---|---|
| What is the proof? | a secret for each process | A report that names the node could arrive late, and end its successor's lease. A secret also needs no cluster id, and cannot be sent by mistake. |
| How is the exit seen? | a pidfd, which the node opens of itself | A pid can be reused. A pipe can be closed by a bug while the node serves. |
| Can the exit helper do it? | no | It shares the node's memory, so the OOM killer ends it too. It is still needed, or the kernel would free gigabytes before the pidfd fires. |
| When does it connect? | after the exit | A thousand watchers would keep 3,000 idle connections open, to save two round trips. |
| What if the active coordinator dies too? | standbys remember the last 4,096 reports | The watcher would have to keep calling, and systemd restarts a node only after its watcher has ended. |
| What if no coordinator runs? | the node's next process brings the secret from the data folder | The same. A copied or old folder is harmless, because the secret is written only after the exit. |

Only the chosen options were built. After a power cut there is no proof: a new boot id does not show that the old boot has ended,
since the machine may be a clone.

## Measurements
Twelve empty nodes on a machine with a load average of 85 on 32 cores, five kills each. Times are ms after the kill.

| | death recorded | wait for the lease over | end of the log recorded |
|---|---|---|---|
| no watcher | 1.6 to 4.3 | 204 to 248 | 3 to 6 |
| watcher | 0.8 to 5.8 | 2.5 to 8.4 | 3 to 9 |
| watcher, TLS | 3.1 to 9.9 | 5.1 to 10.8 | 6 to 13 |
| watcher, etcd | 3.8 to 14.1 | 6.6 to 24.5 | 15 to 32 |

A watcher has 0.8 MB of memory of its own, 0.9 MB with TLS, and one sleeping thread. A thousand take under 1 GB.

## What we got wrong
- **The watcher is seldom first.** The kernel closes the sockets before the pidfd fires, so the old detection usually wins by 1 to 4 ms.
  The exit then took a write to the store of its own, between those of the death and of the log's end. It now goes with the end.
  The table is from before that change.
- **The outage timer.** Before, a coordinator declared nobody dead when all nodes were killed, since no witness answered. Now it
  records every death at once. Its wait for nodes to return to their own slots then ran out long before the first one did, so that
  wait now begins anew with each join (`nodes_that_all_exited_long_ago_get_their_own_slots_back`).
- **A test hung.** It killed a master and waited for `bench witness` to name an outage, but the freeze took 7 ms and did not count as one.
  The test now kills the watcher first.

The units have not been run under a real systemd with the watcher. A test sends it the SIGTERM that systemd would.
