# A proxy is told which cluster is meant

**Summary.** A proxy or Rust client joined the cluster that had most of its seeds, so two reused addresses out of three made it confirm writes in a stranger's cluster.
A cluster can now have a name, which `generate` and the chart hand out, and a client with that name joins no other. A client without one needs all its seeds to be the cluster's. Nothing here was timed, since it happens once in a process's life.

## How we knew

[The earlier fix](bugs/foreign-seed.md) left an expected failure: two seeds of another cluster, and one dead seed of ours. We had argued that no fix was possible, because a client that is meant for the other cluster, and has one stale seed, sees the same.
That shows only that one of the two must be told more. We had let the wrong one pay: it is better that the second waits, with a message that names the stale seed, than that the first writes.

## Without a name

| rule | the known case | a node that is down or drained | a seed that was never a node |
|---|---|---|---|
| Most seeds are the cluster's (before). | writes to the stranger | starts | starts |
| A name is demanded beyond loopback. | safe | needs a new setting | needs a new setting |
| **Every seed is the cluster's.** | waits | starts, since the map lists it | waits, and says why |

A host name with several addresses counts as one seed, which is the cluster's if most of them are. Otherwise one pod that has an address and cannot join would keep every new sidecar from starting.
A host name without an address has no say, as before.

## Where the name lives

| place | verdict |
|---|---|
| The cluster's id | It does not exist when `generate` runs. |
| A flag of each node | A new node that has joined the wrong coordinators would vouch for them. Joins would have to be checked too. |
| A record of its own in the store, set once | It needs a new kind of change, and an edit of the name would stop every coordinator. |
| **The map's entry for the active coordinator** | Chosen. Each takeover writes that anyway, and release 0.5.0 skips the new field. A coordinator without the setting keeps the name that it finds. |

`generate` draws the name and keeps it beside the passwords. We first meant to demand one in the description, but descriptions are copied, and each existing one would have been refused.
If that file was lost, it first drew another in silence, and the next push made the proxies refuse their cluster. It now refuses if its register of certificates shows an earlier run, and says when it draws a name.
A hash of an authority would need no file, but changes when the authorities are replaced. `local up` gives no name: it starts its proxy with its own nodes, and its command lines must also run under the last release.

## During an upgrade

`helm upgrade` restarts the sidecars before any server, so a proxy with a name must join a cluster that cannot tell its own. At feature level 8, a node without a name therefore counts as if none had been asked for. At level 9 it is refused.

## What is left

A client without a name, all of whose seeds are another cluster's, has in effect been told to use that one.

**The tests** are `a_cluster_that_has_most_of_a_clients_seeds_is_not_joined`, `a_client_that_names_its_cluster_joins_that_alone_whatever_its_seeds` and `a_node_without_the_name_counts_only_during_an_upgrade`.
