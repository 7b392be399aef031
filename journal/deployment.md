# Deploying 400 machines from one file

**Summary.** The manual used to have a shell function that wrote each machine's settings from five variables. A new user
or certificate meant restarting every node, one at a time, and a node of 60 GB would take over half an hour for that.
Now `scatterback generate` makes every machine's settings, certificates and systemd units from one description, and a
short script, `fleet`, takes them there through `ssh`. Processes reload users and certificates when those files change,
so only other settings need a restart. The manual's procedures ran under a real systemd, on nine containers, and nothing
was wrong or lost. They have not run on 400 machines: at that size we have only generated the files.

## Choices

Only the chosen options were built.

| question | choice | why not otherwise |
|---|---|---|
| Does the program reach the machines? | No. It writes a folder for each, and `fleet` is a hundred lines of shell. | An operator of this size has its own tool for that, and needs only the folders. |
| Names or addresses in the settings? | The description has names, and the settings have addresses. | Debian maps a machine's own name to 127.0.1.1, where a node would then listen. Certificates and the map need addresses anyway. |
| A reload on a signal, or by watching the files? | By watching, twice a second. A change counts once it has been seen twice. | A signal must also reach the node's [watcher](watcher.md) process, and a secret that a container platform replaces sends none. |
| What of a removed user's connections? | They are closed. So are peers' connections whose authority is withdrawn. | Otherwise whoever had stolen a password or a key would keep it by staying connected. |
| How are certificate authorities replaced? | Two fields of the description say who signs and who else is trusted. | Appending to 1,000 files by hand cannot be repeated safely after a host was missed. |
| How are 400 nodes restarted? | A rack at a time, whenever `status` says that one can be lost. | One at a time would take over a week. |

etcd reads its own certificate for each connection, but it reads its authorities only at its start. So replacing the
authorities restarts etcd's members, twice.

## Under a real systemd

Nine `systemd-nspawn` containers of Debian 12 (systemd 252, etcd 3.4) shared a bridge, with real `ssh` and `sudo`. They
had eight nodes in four racks, three coordinators, five members of etcd and a proxy. The code was that of 895607f.
`scatterback-bench witness --size 200MB --rate 3000` sent load during two runs, timed the waits and checked the answers.
Other work kept the machine's 32 cores at a load average of 130 to 210, so the times say little.

| step | what the witness saw |
|---|---|
| four nodes are killed in turn, the last after the authorities were replaced | The watcher proved each exit, 7 to 18 ms after the death was declared. No request waited 50 ms in three, and 201 ms in the last. |
| the authorities are replaced, in three passes | No request waited over 121 ms. |
| `fleet roll`, through four racks, in 126 s | Three racks' longest waits were 236 ms or less. One was **1,380 ms**, which ended just after a stopping node's exit. We did not find its cause. |
| everything is stopped and started | The outage lasted 8.6 s. |
| a rack is killed whole, with a coordinator and two members, and boots again | The longest wait was 355 ms. |
| certificates are renewed, a rack is added, another is drained, and a member gets a new address | No request waited over 206 ms. |
| the verdict, both times | Nothing was wrong or lost. |

We did not run these there: installing etcd, which the containers had already; `fleet program` with a build that
differs; the remedies for a store without a quorum; and the web page, which came later and has a test. The containers
had no memory controller, so the units' `OOMPolicy` is still untried.

## What we got wrong

A node first logged `reloaded the users` when it had read them, up to 250 ms before they were in force. The test
believed the log, and its new user was refused. The node now logs that line afterwards.
