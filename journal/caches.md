# Caches in clients, and hot keys

One key has one master, so a hot key is the limit that more nodes do not lift. There are two answers: clients keep copies (114969fc to a061bddf), and the proxy lets equal reads share a request (ba72065b).

## Tracking

Valkey's tracking relies on one connection to one server. Here the master may be replaced while a client's connection to the proxy stays up. The rule is [`copies-are-called-back`](../docs/rules.md#copies-are-called-back).

- A write does not wait for its invalidations, since a silent client would then stall writers. So the promise is a bound in time.
- The proxy registers a key over a link of its own, and reads only when that is confirmed. That costs a round trip for each miss, and leaves the shared links free of pushes.
- Each such link has a beat. A master that is silent, or whose jurors no longer confirm it, has all its keys called back.

The model has 1,124,516 states, and catches each of ten planted flaws. The simulator covers the nodes' part, with three mutants. **The proxy's part is not in the simulator.** It has the model, and a test on real processes, which found that scripts' reads were not hooked up.

Medians in µs, in dev builds on a loaded machine, and without spinning:

| | node | proxy | Valkey |
|---|---|---|---|
| from sending a write to its invalidation | 338 | 434 | 36 |

### Real libraries

We changed a cached key by `SET`, by a trade, by a script with 70,000 writes, and after pausing and after killing its master. Through the proxy, redis-py 8.2, Lettuce 7.9 and rueidis 1.0.80 each had the new value within 20 ms of its acknowledgement. Three guesses were wrong:

- **That every library heeds the message for all keys.** Lettuce kept its copy after a flush. So the proxy also names the keys whenever the cause is not a flush.
- **That the other nodes can speak for a silent master.** As cluster clients, rueidis kept the old value for 10 s, and redis-py for as long as the pause lasted.
- **That redis-py would cache at all.** It insists on the server's name, and needs two constants changed.

Listing every connection as a target for `REDIRECT` broke the limit of 2,500 bytes for an idle one. Now only those that could be one are listed.

## Shared reads

Handing a reply to all who wait for the same key would be stale: the master may have answered before a write that was acknowledged before they arrived. So they wait, and share the *next* request ([`reads-share-only-later-requests`](../docs/rules.md#reads-share-only-later-requests)). That can cost a read one more round trip.

The simulator's ledger did not check reads through proxies, and now does. Ordinary seeds did not catch the mutant in 100 s, so it has a story of its own, with twenty readers of one key.

One key through one proxy:

| clients | depth | the master's requests for 1,000 reads | its CPU time for a read, without and with sharing |
|---|---|---|---|
| 10 | 1 | 222 | 10.5 and 8.4 µs |
| 500 | 1 | 45 | 3.8 and 2.1 µs |
| 500 | 16 | 0.5 | 1.6 and 0.07 µs |

The ten clients got 50,000 reads a second instead of 60,000, because of the extra wait. These are single runs on a loaded machine.

Marking every read cost the proxy 7% on pipelined reads of many keys. Marking one in eight costs 2%, which is within the noise (medians of nine runs: 3.33, 3.55 and 3.40 µs). That alone failed the test of how much is shared, since hot keys lost their marks in each lull, so a read that has been shared is always marked.
