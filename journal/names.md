# Names, and addresses that change

Up to release 0.3.0, each name was looked up once, while the command line was parsed. One absent name stopped the start, a proxy never found nodes that had all moved, and etcd's members were known to each other by address. Pods lose their names and their addresses at every restart.

| option | verdict |
|---|---|
| Skip absent names at the start | It cures only the first fault. |
| Look a name up at each connection | Our HTTP library looks up before it takes a pooled connection, so DNS would be part of every commit, and of every freeze. |
| Look up again only when something fails | Each of five callers needs its own idea of failing, and the watcher has no time for it. |
| Give each member of the store a fixed address, by a Service | It works only on Kubernetes, and needs separate flags for listening and publishing. |
| **A thread for each name, whose last answer all callers read** | Chosen. It costs a query every 5 s for each name, or 1,200 a second for a thousand nodes and their watchers. |

Only the last was built. State machines still see only addresses, so the simulator is unchanged.

**A name keeps its last address when it has none,** so an outage of DNS harms nothing. Someone else may have that address by then, but every connection already checks whose cluster it has reached.

**The store's members now join by name.** One that had joined by its address is recognised by that, and takes its name when it next joins anew.

**Certificates cannot name a pod's address.** Peers never needed that. The proxy and the Rust client now also accept a certificate for a name by which they were told to find the cluster. A flag for the name would have been shorter, but wrong by default.

**A CPU quota turns polling off.** It used to allow that from two cores on, but polling then took half of the quota or more, and a throttled node's pulse stops.

**Seen in namespaces, with the chart's command lines and TLS:** a new cluster was ready 7 s after its names appeared, and the store and the coordinators 2 s after all had new addresses. A member that rejoined while another had no name took 31 s, because etcd 3.4 waits for it.
The API server of Kubernetes 1.34 accepted the rendered chart and its secrets under strict validation, in one trial without kubelets.
