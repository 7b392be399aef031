# The Rust client: where a request waits

**Problem.** Replies on a connection come in order. A node holds a request for a key that is not back yet, so
every request behind it waits too, healthy ones included. Stock clients share one connection and suffer this.

All figures are from `bench recovery --nodes 9 --size 100MB --disk-rate 8MB --segment-size 512KiB --rate 4000
--recent-seconds 2`, three alternating runs each, with data on tmpfs and the machine busy (load 60 or more).
The floor is 1566 ms. The losers were one-line changes to the client of a5743e1, given below.

| client | recent keys back, ms | worst wait of other keys, ms |
|---|---|---|
| as built | 330, 325, 299 | 35, 42, 36 |
| lets the node hold requests (sends `NO-HOLD OFF`) | 1806, 582, 602 | 105, 112, 109 |
| never quotes a tenure (`note_tenure` finds none) | 1908, 1825, 1809 | 29, 18, 31 |

## Wait in the client, not in the pipeline
The client sends `CLIENT NO-HOLD ON`, gets `-TRYAGAIN` at once, and each request retries by itself. A second
connection for recovering slots was considered and not built: a client that starts mid-recovery cannot know
which slots those are, and a cold key would still delay a live one.

The price is polling. A request pauses for an eighth of the time it has waited, from 2 to 25 ms, and a new
owner in the map wakes it at once. With over 500 waiting the bound rises, to keep retries near 20,000 a second.
I added that (b388c20) because other keys slowed down as a freeze went on. That guess was mostly wrong: the
sending threads were short of a core on a busy machine. With the bound, retries add about 5% of a core to each.

## Exactly once undid newest first
`ONCE` looks up the sender's receipt before it runs. If that is old or absent, it is certain only when the
whole slot is replayed. So a write to a key that was back after 0.3 s waited 1.8 s: the table's last row.
Nothing failed; it was found by reading the server's code.

The client knows something that the server does not: that every sending so far was refused. But a bare "this is
new" flag is unsafe, since the flagged request can be delayed past a retry and another recovery. So the refusal
names the slot's tenure, the client quotes it, and it counts only in that tenure (53bbd6a). It is named only
once the old master can save nothing more.

**Still slow:** a write that was sent to the dying master and got no answer must see its receipt. Unless that
is recent, it waits for its whole slot. With a silent master, that is every write sent before the map changed.

## One write for each sender
RIFL gives a client one window of sequence numbers, which one stuck write blocks. Here a client has as many
sender ids on a slot as it has writes under way there. There is no window, and a receipt holds one reply.

## Two ways in which it gave up too soon
Both turned slow writes into unknown outcomes, and both were found on an overloaded disk.
- It abandoned an overdue write as soon as the slot seemed to have moved. But a master that is briefly without
  a lease redirects new requests and still answers old ones. Now the node must have left the map (d79f931).
- It closed a connection after 3 s of silence. Now it waits as long as the caller does (b388c20).

## A test that could not fail
The first test that a recovering slot delays no other passed with `NO-HOLD OFF` too: its reads came back to back,
and slipped through between two holds. Spaced out, they wait 93 ms without the switch, and the test fails.

## `WATCH`
A watch lives in one connection, so a commit whose answer is lost cannot be sent again: elsewhere it would run
unguarded. The stock clients' examples start over under the same name, and the application has to send a transaction
even when it would refuse ([stock-clients.md](stock-clients.md)). Ours sends `EXISTS` under the commit's name instead.
That returns the commit's saved reply, or else takes its place so that it can never run. So the application's function
only ever decides, and is called again when the commit is known to have had no effect. Reads go on the shared
connections; only `WATCH` and the commit need one of their own, and up to 32 of those are kept for each node.
Its test sells 600 items to eight traders through a kill and a pause. Without the `WATCH` it sold 2,258.
