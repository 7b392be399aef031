# Keyspace notifications

Landed in 44e4dc3d. [docs/commands.md](../docs/commands.md#keyspace-notifications) has the behaviour.

## The problem

Valkey publishes an event from inside each command. Here a command may run several times, as a job or a trade, and its write may be lost until it is saved. An event must describe only what was saved.

## Decisions

| question | choice | rejected, and why |
|---|---|---|
| Where events come from | The view of the keys takes notes, and a table derives the events from the command and the keys that it wrote or deleted. | A call in each command: hundreds of places, and trades and jobs would each need more. [Tracking](caches.md) uses the same notes. |
| Where the setting lives | In the map, so the store keeps it. | In each node: a failover would turn events off. |
| Who hears what | A node's subscriber hears of its keys, and a proxy's of all. | All everywhere: cluster clients subscribe at each master, and would get each event many times. |
| Slow subscribers | No write waits for one. | Waiting: a subscriber could then stall a master. |
| Prompt `expired` | While anyone listens, an index of up to 32 MB holds the next deadlines. | The sweep alone: its delay grows with the log. |

An event comes at most once. It is lost if its master dies between saving and publishing, or while a proxy subscribes anew. The feed of changes is for those who need every one.

## Wrong guesses

- The proxy first spread its subscriptions over the nodes, as for other channels. Valkey's test of `MSETEX` showed events out of order, so one node now has them all.
- The first sweep after listening begins must still read the log, so `expired` can be late until it has.

## Figures

A differential test compares the events with Valkey 9.1's. They differ only in `new` for a replaced key, a key that `MSET` names twice, and `MSETEX` with a time in the past.

CPU time for a pipelined `SET`, in dev builds on a heavily loaded machine, with a subscriber to `expired` only:

| | off | `EA` |
|---|---|---|
| a master | 3.7 µs | 6.6 µs |
| Valkey | 2.2 µs | 2.3 µs |

So events cost much more here than in Valkey, and that has not been tuned. With events and tracking off, their functions have about 0.1% of a node's profile, not counting inlined tests of a flag.
