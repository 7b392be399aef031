# Keyspace notifications

**Summary.** A key's owner publishes its events on the bus of messages once their writes are saved, and nothing waits for that. A subscriber gets each event once and in its key's order, or is closed.
The price of that simple rule is that any node's crash closes all subscribers to events. Spring Session 3.4.3 starts unchanged, and heard of all 20 expiries within 210 ms, through a proxy and as a cluster client.
[docs/notifications.md](../docs/notifications.md) has the behaviour. An earlier version, in 76535c61, sent events at most once and promised no order across masters.

## The problem

Valkey publishes an event from inside each command. Here a command may run several times, as a job or a trade, and its write may be lost until it is saved. And one key's writes come from several nodes: its owner, the next one, and the homes of trades.

## Decisions

Only the chosen options were built.

| question | choice | rejected, and why |
|---|---|---|
| Where events come from | The view notes which keys a command writes, and a column of the table names the event. By default that is the command's name, so a new command has one. | A call in each command: hundreds of places. Only fields' deadlines, `XADD`'s trimming and new consumers name their own. |
| A master dies with unsent events | Every node closes its subscribers to events. A node that stops says *farewell* first, so a restart closes nobody elsewhere. | Replies that wait for delivery, as `PUBLISH` does: two more round trips for each write, and it does not cover expiries, or writes that only a recovery finds. Events in receipts: the same holes. Events in the log: that is a feed of changes. |
| Who publishes a trade's events | Each participant, when it learns the outcome. They come with the promise. | The home, as in 76535c61: another write of the key can pass them. Holding the locks until they are delivered: a silent subscriber would stall trades. |
| A `SET` that does not read, behind a promise | It looks at its key first while events are on. It has to anyway, for the `expired` of the value that it replaces. | A hole in the node's queue for each promise: one slow trade would delay all events. |
| A slot moves | The receiver closes the subscribers of an event that an older map has written. The new owner needs a round trip and a sync for its first write, so that is rare. | A move that waits for delivery: the same stall. |
| Finding subscribers | All nodes know them, as they know patterns. | Asking the channel's home: one node would be asked about every `SET` in the cluster. |
| Who hears what | Every subscriber hears of all keys. | Only its node's, as in Valkey Cluster: Spring subscribes at one node, and misses most expiries there. |
| The proxy | One feed, the same for all topics of events. | [Two feeds](two-feeds.md): `set` and `del` are two topics, and their merges do not keep one order. A crash closes the subscribers in any case. |
| Prompt `expired` | An index holds the keys that expire within six sweeps' time. | The sweep alone: it reads 200,000 entries a second. An index of all deadlines: memory for every session. |

One representation covers every way of lacking events. A request's events name the classes for which they are complete. An overflow, a job that began before the setting, and a promise that came with a slot all leave that short of the present classes, and become a *gap*.

## Wrong guesses

- **That a slot's epoch orders its owners.** Slots return to a restarted node with their old epoch, so its first event closed the subscriber. The scripted restart showed that, and neither the model nor twelve storms did, since a needless close breaks no promise. Events now carry the version of the map.
- **That the earlier version's differences from Valkey were all.** It gave an idle `LTRIM` an event. Here that has no write, and so none.

## Checks

The model has 118,960 states, and a counterexample for each of six flaws. In the simulator each write sets a short-lived marker whose name has its place in the key's order, so a subscriber's events can be checked exactly, also across the topics of a proxy.
Two random seeds in 25 tell that story, with trades, convoys and jobs. Five mutants are caught. The differential test compares the events of 10,000 random commands with Valkey's.

## What it costs

While they are off, `scatterback-paths` counts 0.2% more instructions than its baseline over all 36 kinds of request: 0.5% fewer for a `GET`, and 0.6% more for a `SET`.

Their cost while on was timed only on a crowded machine, in a development build, so these figures are rough. Four nodes together spent 15 µs on a pipelined `SET` with events off, 18 with `Egx`, and 19.5 with `KEA` and no subscriber.
The look at the key is probably most of that, and none of it has been tuned.

## What remains

- In a large cluster each crash closes the subscribers, and what expires before they are back is not told.
- All of a subscriber's events pass through one node, which bounds their rate.
