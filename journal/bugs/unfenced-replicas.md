# A switch succeeded with replicas of the source unfenced

**State:** fixed in 0.7.0.

**Found by** an independent test of [the new switch](../switchover.md) (`named_replica_is_not_fenced`, `syncing_replica_is_not_fenced`), and by reading.

**How it showed.** A replica that was made a master after the switch confirmed writes that the cluster never got.

| the replica | cause | now |
|---|---|---|
| announces a host name | Its line of `INFO` was parsed as an address, and dropped. | The name is looked up. |
| awaits its first snapshot | It has a history of its own, and passed for a stranger. | It counts if a server of the source names it and its stream is not running. |
| is a replica's replica | Only the master was asked. | Each replica is asked for its own. |
| joins during the switch | The list was from before the rounds. | The proof fails if a server names a new one. |
| cannot be reached, or refuses the login or a command | That was a warning, in the log of another process than `--switch`. | The switch fails, and says why. |
| announces the address of another server | It passed for one that had left. | The switch fails. The other server is not touched. |

A server is passed over, with a warning, only if its address refuses connections and the source is not connected to it. It has no process then, and no fence would outlast its start.

**Cost.** A switch needs its rights at the replicas. A former replica whose address is silent holds it up until `follow` is restarted, or a cluster has forgotten it. A cluster's proof has one more question for each master.

**Tests.** All of `following::heirs`.
