# How clients hear of a new owner

**Summary.** A freeze of 100 ms is worth nothing to a client that finds out later. The Rust client now has the map pushed to it by the proxy's code, both add informants
while a request is overdue, and nodes push a notice to stock clients that ask for one. With its defaults, redis-py then usually sends no further request to a silent master.

## The problem

- The Rust client began to poll `CLUSTER SLOTS` once a request had waited 20 ms, every 10 ms, and lost 20 ms on each silent node that it asked.
  With 1,000 nodes that reply has about 100 kB, so each troubled client would pull 10 MB a second from the survivors (computed).
- The proxy had the map pushed by three random nodes, its *informants*. When a zone of three fails, one proxy in 27 has all of its informants there, and hears nothing for up to 3 s (computed, and shown by a unit test).
- A stock client gets no `-MOVED` from a silent master, so it keeps sending there for [5 s to over a minute](stock-clients.md).

## Informants

| option | why not |
|---|---|
| Draw the informants from different racks. | It needs racks in the pushed map, and misses a failure that the operator's racks do not describe. |
| Let the reply to each stamp carry the map's version. | A client whose only request is at the dead master hears nothing. |
| Keep more informants at all times. | Every change costs every node that many more replies. |
| **Add one informant for each 20 ms that a request is overdue**, up to eight, and drop each when it has no news. | Chosen. |

Only the last was built. While any of the three lives, no timer is involved. A hiccup of a node costs each client that was waiting for it a few connections, spread over the cluster.
The proxy's requests have no timers, so it looks at its links every 20 ms for one that has not moved.

The client still polls Redis and Valkey. Polling had also hidden a hazard: a node whose map is behind can redirect a request to the dead master *after* the last map has arrived.
So the client now ignores a redirection to a node that its map lacks.

## Stock clients

No library that we read can be made to abandon a request that is already at a silent node. But two understand `SMIGRATED`, a push that makes them read the map again.
A node sends it ahead of a connection's next reply, so a failure costs no system call for idle connections. It is sent only for deaths, since a living owner redirects its clients itself.

We paused one of ten nodes, and sent an `INCR` every 10 ms, each from a thread of its own. These are the requests, of the 300 from 1 s to 4 s after the pause, that failed or took over 250 ms. Each row has six runs, with another victim in each.

| client | 0.2.0 | with the push |
|---|---|---|
| redis-py 8.2.1, defaults | 23 to 37, which is all for that node | 0 |
| go-redis 9.24.1, defaults | the same | 23 to 37 |
| go-redis with a `MaintNotificationsConfig` | not run | 0 |

We had guessed that go-redis would follow by default, since it asks for the notices by default. Its cluster client acts on them only if that option is set, and only if the push names its sender as an old owner.
A library may still choose the silent node to read the map from. That did not happen in these twelve runs. We did not try Lettuce, and ioredis does not ask.

## The first push sold a sword twice

In 84d4fc12 the push named the true old owner, and the sender as well for go-redis. The redis-py example then failed its test with a stock of -1.
That library replaces every connection to an old owner between two commands, without an error, and the example's `WATCH` went with it. We had read that code, and taken the reconnection for harmless.
The push now names an address that is nobody's, and the sender only to a client that calls itself go-redis.
In six more runs each, go-redis again had no such request. redis-py had 23 in one run, probably because it asked the silent node for the map, and none in the others.
