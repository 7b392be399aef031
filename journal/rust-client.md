# The Rust client: where a request waits during a recovery

**Summary.** Replies on a Redis connection come in order. When a node holds a request for a key that is still being
recovered, every request behind it waits too, including those for healthy keys. Our Rust client therefore asks the node
to refuse such a request at once, and retries it by itself. In the first version the worst wait of other keys was then
35 to 42 ms, against 105 to 112 ms when the node held requests. This entry also records how the client makes writes and
`WATCH` transactions happen exactly once, and why it was slow to reconnect after a partition.

## The measurements

All figures are from `bench recovery --nodes 9 --size 100MB --disk-rate 8MB --segment-size 512KiB --rate 4000
--recent-seconds 2`, in three alternating runs each. The data was on tmpfs, and the machine was busy (a load of 60 or
more). The disks needed 1566 ms to read the dead master's log. The two losers were one-line changes to the client of
a5743e1. The runs are from [the first version](freeze-first-version.md), in which only recently written keys were served
before the replay ended.

| client | recent keys back, ms | worst wait of other keys, ms |
|---|---|---|
| as built | 330, 325, 299 | 35, 42, 36 |
| lets the node hold requests (sends `NO-HOLD OFF`) | 1806, 582, 602 | 105, 112, 109 |
| never quotes an assignment (see below) | 1908, 1825, 1809 | 29, 18, 31 |

## Wait in the client, not in the pipeline

The client sends `CLIENT NO-HOLD ON`. It then gets `-TRYAGAIN` at once for a key that is not back, and each request
retries by itself. We considered a second connection for recovering slots, and did not build it. A client that starts
during a recovery cannot know which slots those are, and a key that is not back would still delay one that is.

The price is polling. A request pauses for an eighth of the time that it has waited, from 2 to 25 ms, and a new owner in
the map wakes it at once. With over 500 requests waiting, the longest pause grows, to keep retries near 20,000 a second.
We added that bound (b388c20) because other keys slowed down as a freeze went on, and we blamed the retries. That guess
was mostly wrong: the sending threads were short of a core on a busy machine. With the bound, retries add about 5% of a
core to each thread.

## Exactly-once writes had to wait for the whole replay

*[Answering on demand](on-demand.md) has since removed this problem, and the shortcut that is described here.*

The client wraps each write in [`ONCE`](exactly-once.md), which looks up the sender's *receipt* (its saved reply) before
the write runs. If the receipt was old or absent, the node could be sure of it only when the whole slot was replayed. So
a write to a key that was back after 0.3 s waited 1.8 s, as the table's last row shows. No test failed; we found this by
reading the server's code.

The client knows something that the server does not: that every attempt so far was refused. But a bare "this is new"
flag is unsafe, since the flagged request can be delayed past a retry and another recovery. So the refusal named the
slot's *assignment* (its present term of ownership), the client quoted that, and the quote counted only during that
assignment (53bbd6a). The node named it only once the old master could save nothing more.

One case stayed slow. A write that had been sent to the dying master, and had got no answer, had to see its receipt.
Unless the receipt was recent, the write waited for its whole slot. With a silent master, that was every write sent
before the map changed.

## One write for each sender id

RIFL, RAMCloud's design for exactly-once requests, gives a client one window of sequence numbers, which one stuck write
blocks. Our client instead has as many sender ids on a slot as it has writes under way there. So there is no window, and
a receipt holds one reply.

## Two ways in which it gave up too soon

Both turned slow writes into writes of unknown outcome, and we found both on an overloaded disk.

- The client abandoned an overdue write as soon as the slot seemed to have moved. But a master that is briefly without a
  lease redirects new requests, and still answers old ones. Now the node must have left the map first (d79f931).
- The client closed a connection after 3 s of silence. Now it waits as long as its caller does (b388c20).

## The wait after a healed partition

On [separate machines](separate-machines.md#what-went-wrong), the client three times waited about 1.1 s after a
partition had healed. Linux repeats a lost SYN after 1 s, and the client gave an attempt to connect just that long.
(Nodes give up after 175 ms.)

**Our first try at showing this failed**: in 24 partitions, nothing waited over 27 ms. Two conditions were missing.
Slots move back to a returning node only if there is data to even out. And a client connects to a node that has left
only to ask it for the map, which it does while any request is slow, as was often so on those machines.

So we ran six local nodes with 40 MB, and a client with 200 callers that asks for maps all the time. Each node in turn
was cut off in one direction with `nft`, for 2 to 4 s. With one attempt to connect at a time, 9 of 24 healings were
followed by a wait of 123 to 780 ms. The client now starts another attempt every 100 ms, beside the first (76201c9), and
the longest wait in 24 healings was 20 ms ([data/rust-client.txt](data/rust-client.txt)). That is a cause which fits. In
eight later partitions between machines, no such wait was seen.

## `WATCH`

A watch lives in one connection, so a commit whose answer is lost cannot be sent again: on another connection it would
run unguarded. Our examples for stock clients start over under the same `ONCE` name, and the application has to send a
transaction even when it would refuse the trade ([stock-clients.md](stock-clients.md)).

The Rust client instead sends `EXISTS` under the lost commit's name. That returns the commit's saved reply, or else
takes the commit's place so that it can never run. So the application's function only ever decides, and it is called
again when the commit is known to have had no effect. Reads go on the shared connections. Only `WATCH` and the commit
need a connection of their own, and up to 32 of those are kept for each node. The test sells 600 items to eight traders
through a kill and a pause. Without the `WATCH` it sold 2,258.

## A test that could not fail

The first test that a recovering slot delays no other slot passed with `NO-HOLD OFF` too. Its reads came back to back,
and slipped through between two holds. When they are spaced out, they wait 93 ms without `NO-HOLD`, and the test fails
as it should.

## Two bugs that a reader found

- A transaction across two nodes' slots followed `MOVED` to and fro until its timeout. The client now refuses it
  (030c89b).
- The client parsed an unfinished reply anew after each read from the socket. `HGETALL` of 100,000 fields (11 MB) took
  63 to 279 ms, and takes 38 to 94 ms now that the parser remembers its place. Those are ten calls each, in alternating
  runs on a busy machine.
