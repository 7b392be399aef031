# Proving that a process has exited

**Summary.** A master may answer reads while it holds a lease, so its successors must wait until that lease has ended.
When a node's process crashed, its keys therefore waited up to 250 ms, although the dead process could answer nobody.
Now each node starts a small *watcher* process, which proves the node's exit to the coordinators by revealing a secret.
The wait is then over 3 to 7 ms after the kill, on a busy machine. Without a watcher, or if the whole machine fails, the
lease is waited out as before.

## The problem

A refused connection already got a killed master declared dead within 1 to 4 ms. But a refusal proves nothing, because a
firewall can refuse connections for a master that still answers its clients. So the new owners waited for the lease
(rule: wait-out-the-lease). Once a recovery [no longer had to replay first](on-demand.md), that wait was nearly all of
the time for which keys were unavailable.

## The design

The watcher draws a secret, and the node joins the cluster with that secret's hash. The watcher holds a pidfd of the
node, which is a Linux file descriptor that becomes readable when the process exits. When it does, the watcher sends the
secret to every coordinator, and writes it to the node's data folder.

| question | choice | why not otherwise |
|---|---|---|
| What is the proof? | a secret for each process | A report that names the node could arrive late, and end its successor's lease. A secret also needs no cluster id, and cannot be sent by mistake. |
| How is the exit seen? | a pidfd, which the node opens of itself | A pid can be reused. A pipe can be closed by a bug while the node serves. |
| Can the [exit helper](freeze-first-version.md#the-bottlenecks-that-came-next), which delays the freeing of a dead node's memory, do it? | no | It shares the node's memory, so the OOM killer ends it too. It is still needed, or the kernel would free gigabytes before the pidfd fires. |
| When does it connect? | after the exit | A thousand watchers would keep 3,000 idle connections open, to save two round trips. |
| What if the active coordinator dies too? | standby coordinators remember the last 4,096 reports | The watcher would have to keep calling, and systemd restarts a node only after its watcher has ended. |
| What if no coordinator runs? | the node's next process brings the secret from the data folder | The watcher would again have to keep calling. A copied or old folder is harmless, because the secret is written only after the exit. |

Only the chosen options were built. After a power cut there is no proof. A new boot id does not show that the old boot
has ended, since the machine may be a clone.

## Measurements

Twelve empty nodes ran on a busy machine of 32 cores, and each row has five kills. Times are ms after the kill. Our
first attempt ran at a load average of 85, and the final code at 50, so not all of the difference between them is due to
the code.

| | death recorded | new owners may answer | the same in the first attempt |
|---|---|---|---|
| no watcher | 0.9 to 1.6 | 205 to 248 | 204 to 248 |
| watcher | 1.1 to 1.9 | 2.5 to 3.7 | 3 to 9 |
| watcher, TLS | 1.3 to 3.2 | 2.5 to 4.6 | 6 to 13 |
| watcher, etcd | 1.0 to 2.7 | 4.4 to 7.4 | 15 to 32 |

A watcher has one sleeping thread and about 1 MB of memory: 400 of them took 381 MB. After a stop and a start of those
400 nodes, all 400 proofs came from the data folders.

## What we got wrong

- **The watcher is seldom the first to report.** The kernel closes a process's sockets before its pidfd fires, so the
  old detection usually wins by 1 to 4 ms. In the first attempt the proof of exit then took a write to the coordinators'
  store of its own, between the write of the death and that of the log's end. It now goes with the end.
- **The timer for an outage started too early.** Before, a coordinator declared nobody dead when all nodes were killed,
  since no other node answered it. Now it records every death at once. Its wait for nodes to return to their own slots
  then ran out long before the first node was back. That wait now begins anew whenever a node joins
  (`nodes_that_all_exited_long_ago_get_their_own_slots_back`).
- **A test hung.** It killed a master and waited for `bench witness` to report an outage, but the keys were back in
  7 ms, which did not count as one. The test now kills the watcher first.

Under a real systemd, the shipped units let the watcher prove each of four kills
([deployment.md](deployment.md#under-a-real-systemd)). A test sends the watcher the SIGTERM that systemd would send.
