# `fleet` went on with a roll that the cluster could not spare

**State:** fixed. The scripts are `operator/roll_passes_broken_coordinator` and `operator/roll_without_store`.

**Who found them.** Two independent tests of the operator's tools.

**How they showed.** With a `failure-timeout` of 4 s, `roll-control` stopped all three coordinators although none came back. Under etcd's alarm NOSPACE, `roll-hosts` restarted a node, whose keys then stayed away.

**Causes.** `status` lists a standby for a heartbeat after its death, and `fleet` looked only twice, 2 s apart. It never looked at the store's alarms.

**Fix.** Every wait of every roll now needs its condition to hold for two heartbeats, by the `failure_timeout` that `status` gives, and needs a store that takes writes.
A start time for each standby would be exact, but the active coordinator is still of the old release during an upgrade.

**Cost.** None by default. With 4 s, each step waits 22 s.

**What is left.** The chart's roll and evictions do not look at the store (`known_bug_nodes_are_ready_for_an_eviction_while_the_store_refuses_writes`).

**Tests.** [fleet.rs](../../crates/scatterback/tests/real/fleet.rs).
