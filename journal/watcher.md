# The watcher

When a node's process crashes, its keys used to wait up to 250 ms for its lease to run out, although the dead process could answer
nobody. Now each node starts a small *watcher* process, which proves the exit to the coordinators. The wait is then over 3 to 7 ms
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
Twelve empty nodes on a busy machine of 32 cores, five kills each. Times are ms after the kill. The first version ran at a load
average of 85, and the final one at 50, so not all of the difference between them is the change's.

| | death recorded | new owners may answer | the same in the first version |
|---|---|---|---|
| no watcher | 0.9 to 1.6 | 205 to 248 | 204 to 248 |
| watcher | 1.1 to 1.9 | 2.5 to 3.7 | 3 to 9 |
| watcher, TLS | 1.3 to 3.2 | 2.5 to 4.6 | 6 to 13 |
| watcher, etcd | 1.0 to 2.7 | 4.4 to 7.4 | 15 to 32 |

A watcher has one sleeping thread and about 1 MB of memory: 400 took 381 MB. After a stop and a start of those 400 nodes, all 400 proofs
came from the data folders.

## What we got wrong
- **The watcher is seldom first.** The kernel closes the sockets before the pidfd fires, so the old detection usually wins by 1 to 4 ms.
  The exit then took a write to the store of its own, between those of the death and of the log's end. It now goes with the end.
- **The outage timer.** Before, a coordinator declared nobody dead when all nodes were killed, since no witness answered. Now it
  records every death at once. Its wait for nodes to return to their own slots then ran out long before the first one did, so that
  wait now begins anew with each join (`nodes_that_all_exited_long_ago_get_their_own_slots_back`).
- **A test hung.** It killed a master and waited for `bench witness` to name an outage, but the freeze took 7 ms and did not count as one.
  The test now kills the watcher first.

Under a real systemd, the shipped units let the watcher prove each of four kills ([deployment.md](deployment.md#under-a-real-systemd)).
A test sends it the SIGTERM that systemd would.
