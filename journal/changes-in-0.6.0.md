# The changes of release 0.6.0, up to feature level 11

**Summary.** [The changelog](../CHANGELOG.md) sums these up. This is its longer form, with what each change cost. The features of level 12 have their own files.

## New in 0.6.0

- **Moving in and out.** `scatterback follow` copies a live Redis or Valkey, follows it, compares both sides while they are written, and [switches](../docs/moving.md) with a short stop of the writes. `snapshot --for redis` writes fields that expire as Redis stores them.

## Faster in 0.6.0

- **Hot keys across slots.** Such requests wait in line, and from feature level 11 on they travel together, so they no longer collapse under a crowd or after a burst.
- **Idle clients that are blocked across slots cost little.** From feature level 11 on, the proxy is told of writes to their streams and sorted sets, and no longer polls.
- **Recoveries disturb other keys less.** A replay follows its link, and leaves a third of the serving thread to clients. From 20 nodes on, more of its new copies are made at once.
- **Upkeep.** Apart from its pulse, an idle node sends about 55 messages a second where it sent 140, and under 30 in a cluster on one machine. A node with six cores has a thread that confirms reads (`answering-thread`).
- **A dead master's keys no longer wait for its key directories to be loaded,** from feature level 10 on. Each slot's next owner keeps its key directories in memory, at about 7 bytes an entry. That counts against `memory`, and is given up before any write would be refused. `status` and `scatterback_slots_warm` show how many slots are warm.
- **Verdicts stay quick in a large cluster.** A machine that keeps stalling gets more time itself, and no longer makes every verdict wait. A zone's keys come back ten times as soon in the simulator, from feature level 11 on.
- **A busy node uses its cores.** Up to twelve [port threads](../docs/flags.md) serve its clients' sockets, and from feature level 11 on answer plain reads themselves, also of one hot slot. `requests_at_port_threads` in `INFO` counts those.
- **Cheaper writes.** From feature level 11 on, a push, a pop or an `XADD` takes half the instructions, and writes fewer bytes. Large sets and sorted sets, large values, `MGET`, `MSET` and Lua's arithmetic are [faster](cheaper-writes.md) at any level.
- **The proxy serves its clients on up to four threads,** or on as many as `--threads` says. Each that has clients opens its own connections to the nodes.
- **Pipelines through the proxy.** The writes that it reads together share a round trip. From feature level 11 on, so do scripts that [use only `KEYS`](../docs/applications.md#what-the-proxy-promises), which makes a pipeline of them over ten times as fast.
- **Reads through the proxy and from the Rust client take one round trip,** from feature level 10 on, and are as safe as before. Open the nodes' client ports for UDP to get that. A sender that is very busy leaves its reads to the master, as before.

## Fixed in 0.6.0

- **Abandoned writes.** A write counts from when it reached its proxy, node or Rust client. Once its client has closed, it is left out only if it would undo a later write, also after a move or a failover. No job is popped for a worker that had closed before the push. `XADD` trims no newer entry. A client on the proxy's machine that has only ended its input gets no `-LATE`. A closed client holds up other keys for at most 20 ms. A timed-out addition such as `RPUSH` can now land behind a newer one. Entries take 8 or 16 bytes more, and a direct `DEL`, `SREM` or `SADD` that changes nothing waits for the backups, and is refused when writes are.
- **Messages.** A subscriber gets every confirmed message once and in order, or is closed. One node's crash or restart closes no subscriber of a proxy. `PUBLISH` and `PUBSUB` count the subscribers of all proxies, also in scripts. A direct `PUBLISH` now waits for the subscribers' nodes. Scripts and transactions across slots may `SPUBLISH` in any shard.
- **Lifetimes.** No wall clock, restart or change of master shortens a lifetime or a lock. Only dates follow the wall clocks. After a restart of every process, keys no longer wait 0.8 s.
- **Limits on packets.** Where datagrams are lost, masters confirm reads over TCP. So a limit on UDP no longer gets a busy node shunned and declared dead.
- **Networks.** A machine that is switched off no longer silences the pulses of healthy nodes on its subnet. A link between servers that drops only large packets gets small ones within 1.5 s.
- **Full memory.** Writes that add no data are taken through the proxy and across slots too. A pause, a crash or a new coordinator no longer brings `-OOM` at once, and nor do nodes that die one after another. A flood of writes keeps the log on disk within 1.3 times its data.
- **Chores.** From feature level 11 on, masters free replicas while all coordinators are down, and a draining node is a backup while writes need it.
- **Failed syncs.** A node that dies just after one no longer counts that file at its next start.
- **Overload.** Proxies and nodes serve the newest requests first while clients time out, and [leave out](../docs/rules.md#overload-drops-the-given-up) the waiting ones of those that have given up. A proxy counts all that a request takes against `--buffer-memory`. A deep pipeline no longer takes a timeout for each 512 commands.
- **The proxy.** One that stops answers all of a pipeline that has a blocking command. A client that waits across slots waits on while one of its keys has another type.
- **Accepted losses.** `accept-loss` changes no answer. A key that may have lost a write gets `-TORN` until it is written again, and so do scans of its slot. `scatterback torn` lists those keys and ends the refusals, and `restore --torn` brings back just those. From five nodes on, a lost segment stops only its own keys.
- **Identity.** Proxies and Rust clients join only their own cluster. An image of a disk no longer passes for a restart. A user's guesses of passwords are limited on all its connections together.
- **Transactions.** go-redis's `Watch` no longer reports success without running, even with `DisableIdentity`. A redirected `WATCH` fails no later transaction. A refused transaction that is sent again replaces no later write. Setting a field's deadline to what it is breaks a watch.
- **Scripts and functions.** A master that was cut off no longer runs an old function after its replacement was confirmed, with or without keys. A long script no longer sees a time from before the write of one of its keys.
- **Operating.** A crash during a node's start no longer makes its disk count as new. `[[exceptions]]` win over `[settings.node]`. The page and `status` say no more than is known, and the alerts ClusterDown and SlotsAwaitCoordinator are new. `restore` refuses parts of different snapshots, and removes half-built keys after full disks. A drill no longer depends on the coordinators' clocks.
