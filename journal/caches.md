# Caches in clients

**Summary.** A node notes a key before a tracked read runs, and calls it back when a write is saved or the slot may have left. A proxy is such a client itself: it has each key noted on a link of its own, and only then passes the read on.
Whatever it does not know to be noted, it calls back at once, so it has no retries. [docs/caches.md](../docs/caches.md) has the behaviour. An earlier version, in 76535c61, had 1,900 lines.

## The problem

Valkey's tracking rests on one connection to one server. Here a master may be replaced while the client's connection to its proxy stays up. Reads take shared links, may be answered by port threads, and may show the last saved value while a newer one is in the log.

## Options

Only the last was built.

| how a proxy learns of changes | against |
|---|---|
| It subscribes to all [notifications](notifications.md), and filters them. | Every write of the cluster would go to every proxy, and rueidis turns tracking on by merely connecting. |
| It subscribes to each key's channel. | A subscription takes 2 kB, and one for events is known to every node. |
| The read names a channel, on which the master publishes. | Every path of a read would have to carry the name. Any node's crash would empty all caches, and `BCAST` would have to wait for new nodes to learn its patterns. |
| **Its own tracked link to each master, with `CLIENT TRACK` before the read** | One more round trip for each miss. |

The read itself is then any read: witnessed, on a port thread, a glance or a trade. Three details make that exact, and the model has a counterexample without each.

- **`CLIENT TRACK` is answered only when its keys' writes are saved.** A key leaves the node's table when it is written. A read just after that could be shown the older, saved value, and nothing would call it back. For the same reason a tracked direct client is never shown [saved values](saved-reads.md).
- **An invalidation waits behind the client's tracked reads.** The proxy already kept published messages behind a script's reply, and uses the same mark.
- **A key that is refused, or whose link is lost, is called back after its read.** During a failover a client therefore just caches nothing of the keys concerned.

A transaction may read a key and then write it, so keys are noted before a request runs, and again before each further run.

## What was seen

With rueidis 1.0.80, node-redis and redis-py 8.2.1, through a proxy and as cluster clients, each of 180 changes of cached keys was read within 40 ms of its acknowledgement, in a development build on a crowded machine. For rueidis a node was killed before the last 60.
While nobody is tracked, a request tests one flag and a write another. No function of tracking shows in the profile of a `GET` or a `SET`.

Valkey's own tests of tracking pass only 23 of 59 through a proxy. They share their connections, so the messages that `NOLOOP` should have suppressed put most later tests out of step.
They showed two faults of ours, both harmless to a cache: one request's keys came in separate messages if two clients listened, and a client could be told to drop everything just after it had turned `BCAST` on.

## What remains

- redis-py insists that the server is Redis 7.4, and needs two constants changed. We do not claim to be that.
- A proxy's connection has one `CLIENT TRACK` under way at a time, which bounds its misses by the round trip.
- A node cannot tell which client of a proxy has written, so `NOLOOP` has no effect there.
- The proxy's half is not in the simulator. It has the model, and a test on real processes in which three caches race with writes through a node's stop and another's crash.
