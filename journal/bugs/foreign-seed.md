# A proxy or Rust client could confirm writes in another cluster

**State:** fixed. The vote below has since been [replaced by a name](../cluster-names.md).

**Found by** a review of the documented limits (K12, W14).

**How it showed.** One of two seeds had gone to another cluster, and ours was down or 500 ms slower. The client joined the other, and said nothing.

**The cause.** Seeds that did not answer had no say, and if none answered within a second, the first to do so later decided.

**The fix.** A cluster is chosen only if most seeds are its own. Those that answer for it count, and so do those that its map lists, up or down, which `CLIENT CLUSTER address ...` tells.
So a proxy still starts while two of its three seeds are dead, and a stranger cannot speak for them. Until then it keeps asking, and names the seeds that are unaccounted for.

| option | why not |
|---|---|
| Wait until most seeds answer. | Two failures would stop every proxy with three seeds from starting. |
| A setting that pins the cluster's id. | It protects only those who set it, and the id does not exist when `generate` runs. That and the chart give each cluster its own authority for TLS, which is such a pin. |
| Believe the only answer after some seconds. | Our nodes may be down for longer. |

**The cost.** A start beside dead seeds takes up to 0.2 s. If half of the seeds are not nodes at all, or are forwarded addresses of dead nodes, the proxy waits until they are taken out.

**What is left.** If most seeds are a stranger's, no fix is possible. A client that is meant for that cluster, and has one dead seed, has the same settings and gets the same answers, and must join. A node of 0.4.0 cannot answer the question, and is believed as before, so that proxies can start during an upgrade.

**The test** is `the_only_seed_that_answers_is_believed_only_if_it_knows_the_others`.
