# A new `follow --replace` overwrote a cluster in use

**State:** fixed in 0.7.0.

**Found by** [the model of the switch](../switchover.md), which then left the case out.

**How it showed.** After a switch, the source restarts, and whatever supervises `follow --replace` starts it again. It deleted all keys of the cluster, and copied the old ones. After `--promote` that needed no restart, only a source that answered again.

**Cause.** The only sign of a finished move was the source's fence, which a restart removes and a promotion never raises.

| option | against |
|---|---|
| A key that says "switched" | It would be in every scan, count and snapshot for good. |
| A hidden mark in the cluster | It needs a new command and a new feature level, and clusters that 0.6.0 has filled have none. |
| Trust a source that has run for longer than the cluster | It leaves the case of `--promote`, which is also the manual's way for a user without the rights to switch. |
| **Begin only in empty slots** | Chosen. Without a mark, the harmful command and the one after a rehearsal are the same words for the same state. So the consent must be an act that no restart repeats. |

**Fix.** `--replace` no longer skips the check that unclaimed slots are empty. It still lets an unfinished copy go, with any other keys in its slots.

**Cost.** A documented use of the flag is gone: to begin in a cluster that has keys, send `FLUSHALL` first, which needs `--allow-flush`. With `--slots`, and other slots in use, the keys must be deleted one by one.

**Tests.** `a_cluster_in_use_is_not_replaced_by_a_source_that_shows_no_fence`, and the model's flaw `TrustsTheSourcesFence`. The model now lets a process begin at any time after a switch, unless the cluster is empty.
