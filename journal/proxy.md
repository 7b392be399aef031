# The proxy

**Summary.** With their default settings, stock cluster clients take from 5 s to over a minute to leave a silent master,
if they leave it at all, and they repeat writes whose replies were lost. Our sidecar proxy shows the cluster as one
plain Redis server, and sends each write inside `ONCE`, our wrapper for exactly-once requests, until it has the reply.
Behind it, five stock clients with every default waited at most 33 ms for a killed master and 410 ms for a paused or
silent one, with no error and with exact counts. The proxy adds 1.2 to 1.4 loopback round trips to a lone `GET`, and its
one thread passes as many pipelined `GET`s as a node serves. Writes cost more: `SET`s that are spread over many slots
reach half of a node's direct rate, and take 1.6 to 1.8 times the log bytes. The main decision was how to keep a
pipeline's order through retries. Each client has one request under way for each slot, and the writes that queue behind
it go together as a transaction.

[stock-clients.md](stock-clients.md) has the clients' behaviour without the proxy. Much software has no cluster client
at all. [docs/applications.md](../docs/applications.md#through-the-proxy) says what the proxy promises.

## Keeping order through retries

A node keeps the order of a connection, but it may refuse one command and run the next. During a recovery, for example,
one key is back and another is not. If the proxy simply sent the first command again, the two would change places. We
weighed three designs, and built only the last. A *receipt* is the reply that a node saves with a
[`ONCE`](exactly-once.md) write.

| design | verdict |
|---|---|
| one command at a time for each client and slot | A pipeline to one leaderboard would wait for the backups once for each command. |
| a node refuses the rest of a slot's commands after one refusal | It needs state in the node for each of a proxy's clients, since they share a connection. A lost connection would still leave a whole window of writes in doubt, with all their replies in each receipt. |
| one request at a time, and the writes behind it go as one transaction | Chosen. The node needs no change. The writes share one record, one receipt and one wait. |

A transaction can be refused where its commands would not be. It may be too large, or it may hold a `DEL` beside a `SET`
that gets `-OOM`. The proxy then sends its commands one by one, but only once it is certain that the transaction never
ran. Reads need none of this. They go side by side, and if one is refused, the proxy drops the replies behind it and
makes those reads again.

## Lists in several slots

Celery waits with one `BRPOP` on four lists, and RQ moves each job to a second list, both without hash tags. At first
neither would start.

- **Waiting on several lists.** A blocking pop at each slot could take two elements. So the proxy waits with `BLMOVE
  list list LEFT LEFT`, which changes nothing and can be dropped at any time, and then pops from one list. The price is
  that one element wakes all waiting workers, and each waking is a small write.
- **Moving an element between slots.** A pop and then a push would destroy the element if the proxy died between them. A
  push and then a pop would let two workers take the same job. So the element is first moved to a list of its own in the
  source's slot, and that list is deleted last.

## Learning of a new map

The Rust client polls `CLUSTER SLOTS` every 10 ms while a request is in trouble. A thousand proxies that did so would
ask 100,000 times a second, just when the cluster is busiest. So each proxy leaves a `CLUSTER NEXTMAP` request with
three random nodes, which answer when the map changes. With three, the news of any two failures arrives at once. A
`MOVED` reply never changes the proxy's map, or a node with an old map could send later requests to a dead one.

We started 1,000 proxies in front of 12 nodes, all with the same one seed node, on a machine that was busy with other
work. This is one run:

| measure | result |
|---|---|
| connections to each node | 245 to 296 |
| idle: requests a second to the whole cluster | 1,513 |
| idle: CPU of a node | 0.35% of a core, and 0.07% without proxies |
| the second after the seed is killed: requests to the survivors | 6,050 |
| the last proxy has the new map after | 209 ms, with a median of 139 |
| an idle proxy's own memory | 1.1 MB |

## What it costs

We ran `scatterback-bench sidecar speed --seconds 1.5` at 8129636, three times, on a quiet machine of 32 cores. There
were four nodes with `--durability memory`, values of 100 bytes, and all keys on one master. The pipelined rows have 16
connections with pipelines of 64.

| | directly, without `ONCE` | through the proxy |
|---|---|---|
| a lone `GET`, median µs | 28, 36, 39 | 65, 66, 72 |
| the same, p99 | 77, 87, 101 | 145, 166, 146 |
| added, in bare round trips of 26 µs | | 1.37, 1.16, 1.24 |
| the same with `--no-spin` | | 2.06, 1.28, 1.96 |
| a lone `SET`, median µs | 98, 101, 93 | 113, 122, 112 |
| pipelined `GET`s, thousands a second | 1,156, 1,231, 1,208 | 1,355, 1,410, 1,270 |
| pipelined `SET`s to random slots, thousands a second | 659, 690, 680 | 310, 365, 342 |
| log bytes for each | 157, 156, 156 | 281, 247, 287 |
| pipelined `SET`s, each connection to one slot | 770, 730, 771 | 521, 537, 551 |
| log bytes for each | 159, 159, 159 | 99, 95, 98 |

- **Exactly-once costs about 90 to 130 bytes of log for each request**, for its receipt. The rate of scattered writes
  halves. That figure includes the proxy's own work and its extra hop, which we did not measure apart from the receipts.
- Writes to one slot take fewer bytes than they do directly. They share a record, and in this benchmark a transaction
  often writes one of its 32 keys twice, which is logged once. With distinct keys, expect about the direct figure.
- `GET`s are faster through the proxy, probably because the node then reads one connection in large batches.
- The log bytes are what the backups wrote, divided by three. Our first measure was the growth of the master's log,
  which came out negative because the cleaner was at work.

**The first proxy** (e0dbe20) slept between requests, and ran each write as an async task with a timer. On a busy
machine, where the bare round trip was 6 µs, it added 2.3 and 3.5 round trips, and passed 0.44 and 0.52 of a node's
`GET`s and 0.25 to 0.3 of its `SET`s. Those runs do not compare with the table. A profile of its writes was mostly
allocation and cache misses on tasks, so a write's first attempt is now a callback. A sleeping proxy is also woken twice
for each request, so the proxy now [busy-polls](busy-polling.md) by the same rule as the nodes. That takes a core while
it is busy, and on a machine without spare cores the row with `--no-spin` applies.

## How it is checked

- `scatterback-bench chaos --proxy` runs twelve plain clients behind a proxy while nodes are killed, paused, cut off and
  given bad disks. Each client predicts every reply of its pipelines, which include commands that span slots,
  transactions and scripts. Shared counters are checked for linearizability, watched commits for their sum, and queues
  for each item being popped once. Seeds 11 to 16 with `--partitions` were clean, at a minute each and two of them under
  TLS. They had 1.4 million predicted replies, 45,000 pops, and no error of any kind.
- [Scripted answers](../crates/proxy/tests/proxy/outcomes.rs) cover what random faults seldom reach, such as `-OOM` after a
  lost attempt.
- The simulator does not run the proxy, which does real I/O.

## Traps

- **A node's `SCAN` cursor is good only at that node**, since each log seeds its own hash. After a move, the same cursor
  would skip keys. So the proxy's cursor names the node and its present log, and the scan starts the slot again at any
  other.
- **The name of a `ONCE` request is good for one slot**, because each slot numbers its own writes. A script without keys
  may end up in any slot, so it draws its number from a separate series.
- **A blocking pop that times out needs a receipt too.** Otherwise an earlier attempt, still blocked on a half-dead
  connection, could pop an item that nobody would get.
- **Our first benchmark of the five clients was wrong.** It reported 16 ms for a paused master, because four clients had
  finished before the JVM had started and the fault was made. They now all wait for a signal.
