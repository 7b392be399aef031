# A node let newer writes overtake those of a client that it could not tell had gone

**State:** fixed, as far as a server can. [One rule](../late-writes.md) has replaced the fix that is described here, and [the order of closes](../order-of-closes.md) is kept in another way.

**How it showed.** A client sent a pipeline to a paused or backlogged node, closed, and wrote a newer value over another connection. The older value came back if the close was [stuck on the client's machine](half-closed-client.md) for under a second,
or if [the kernel could not tell](busy-node-misses-a-wait.md) that the client had waited. So it did if the client had closed at once.

**Cause.** Such a client looks like a loader whose requests must run. The earlier fixes chose only between running and refusing them, and ran them by turns with everybody else's.

**Fix.** A node need not tell the two apart, since both are served rightly if the older writes run first (`precedence.rs`).

- A write waits until the node has run all the input of the clients that hung up before it arrived. The driver tells of all hang-ups before it reads anything, and looks for one when it accepts a connection.
- A close may be hidden if a connection has had over 64 kB waiting and no reply for 100 ms, or has 32 kB waiting after a pause of the node. Its first write then runs ahead of later ones to its slot.
  The rest wait until a reply has had 100 ms to bring a reset. Before, that took a silence of a second.
- Neither wait counts toward giving up, and neither refuses a request.

**Tests.** The port's `precedence.rs` and `nor_if_the_close_stays_on_the_clients_machine_for_under_a_second`, which was an expected failure. On real processes, the three that begin with `a_newer_value_stays` fail without the fix,
and `a_loader_that_has_filled_a_paused_nodes_socket_loses_no_write` guards the loaders. All cases of [`master/paused_node`](../../testing/reproductions/master/paused_node.py) behave, with and without TLS, and so do `ops/half_closed_client` and the audit's `gone-clients`.

**Cost.** All writes at a node, whatever their keys, wait while it runs the rest of the input of a client that has hung up, for a second at most, or 10 s if their own clients have hung up. Reads do not wait. A direct client's deep pipeline pauses for 100 ms after each stall of 100 ms, which on very slow disks can halve its rate.
While such a pipeline is held, later writes to the slot of its first request wait too. Accepting a connection takes one more system call, and an idle node wakes every 50 ms whatever its failure timeout.
On a very busy machine, 16 loaders each half-closed behind 20,000 `INCR`s. Another client's longest write took 163 ms, and 12 ms on `be3a1d5`. No loader lost a write in that run or four others, of up to 500,000 each, nor when the node was paused for 150 ms again and again.

**What would not do.** We first asked the kernel when the last data had come, to learn that a full socket had lain unread. But the sender's window probe brings more data after about 250 ms. The driver now goes by the gap between its own turns.

**Connections that are not yet accepted.** The kernel does not tell when one was closed, so it went behind the accepted ones. With random mixes of both kinds at a paused node, 322 of 400 chains of four closes ran out of order.
In [`master/connection_flood`](../../testing/reproductions/master/connection_flood.py), a third to a half of the newer values were replaced. Both numbers are now zero (`order.rs`).

- The kernel does tell when a socket's last data came, to the nanosecond (`SO_TIMESTAMPNS`). A newer write comes after the older close, so that orders the closes rightly. Among accepted connections, the order of the closes still counts first.
- A write waits until the connections that were waiting when it was read are accepted, however long a flood lasts. Reads go on. A connection that was reset while it waited is dropped at once.
- After a pause, writes also wait until each socket with input has had a read, and for one more poll if the pause came in the middle of a turn. That finds the closes that may be hidden.

The tests are in the driver's [`tests.rs`](../../crates/runtime/src/clients/tests.rs), with the port's two on deferred input, and `so_they_do_if_the_first_was_not_yet_accepted` on real processes, which was the expected failure.
Each read is now a `recvmsg`, and the kernel stamps every packet of the machine. We did not measure that. A kernel that gives no stamps leaves the order of acceptance.
A clock that is stepped back between two writes reverses their closes, if the older connection was not yet accepted. `known_bug_a_step_of_the_clock_reverses_two_closes_at_a_node` shows that by shifting the stamps. The kernel offers them by no other clock, and after such a step one stamp can stand for two moments.
On a very busy machine, a flood delayed a `GET` by 30 ms at most, and by 400 ms before. A write's median wait rose from about 20 ms to 60 ms if the flood reset its connections, and to 400 ms if it closed them. The longest fell from 825 to 540 ms.
Beside 1,100 pipelining clients, it fell from 1.5 s to 0.5 s, as on `be3a1d5`.

**Input that takes over a second.** In one history, client X hangs up behind a minute of scripts, and then writes a key that the last of them writes too. In the other, X is a loader and the write is another client's. The node sees the same.
It cannot wait only for the same key, since a script's keys are known only by running it. So later writes still go ahead after a second, but the node notes their keys, and refuses X's writes to those.
The same holds for a client that has left 8 MiB of replies unread, for which nobody waits. The tests are `a_closed_clients_input_that_takes_over_a_second_replaces_no_later_write`, which was the expected failure, and the three after it.

The notes take up to 30 MB. After a million keys they are dropped, and all of X's remaining writes are refused. So that loaders with the same keys do not refuse each other's writes, a client that has hung up waits for X for 10 s.
At first a line of claims moved by one in each turn. A later `INCR` then overtook 1,942 of 3,000 clients that had hung up at a paused node, and theirs were refused (`a_line_of_clients_that_have_hung_up_does_not_take_a_turn_each`).

**A short client behind a slow loader.** That wait of 10 s caused a new bug. Clients that each sent one `INCR` and hung up waited for a loader of other keys, while a live client's `INCR` went ahead after a second. Theirs were then refused: 20 of 101 on real processes, and none on `5fccc5cf`.
Now a client whose input has all been read notes the keys of the write that it waits to make. A later write to one of them first lets that client pass the loader, and waits for it for up to a second more. The loader would have lost that key anyway.
The test is `a_client_with_little_input_is_not_refused_for_having_waited_behind_a_loader`, with the three after it. At first each such client waited for a turn of the loader, and 17 of 380 were still refused behind long scripts. They now run one after another. None of 6,500 was then refused, behind loaders of 3 to 14 s. While such clients keep coming behind a slow loader, each live write still waits about a second, and the longest took 1.3 s.
Only the client's next write is known, so one further back in its input can still be refused. So can the loader's writes to the keys of those.

**That fix (75304214) was attacked** with random histories on the port's rig ([`departures.rs`](../../crates/port/tests/port/departures.rs)), and not on real processes.
They mix live clients, slow loaders, short clients with several writes or slow reads, scripts, flushes, deletions of absent keys and `ONCE`. They have no hidden closes, blocking pops or transactions.
In 30,000 histories with the repair below, no write ran after a later one, every request ended in time, and the tables were empty at the end, by a temporary assertion. The test runs 400, which caught each of four faults that we put in.

- One fault showed in 22 of 10,000 histories, and is fixed. A client's first write had waited with one rank, and its second waited with another. A later write to the first key then urged the client without waking it.
  All later writes waited a second for nothing, and the client could not be urged again. It now forgets the keys of an earlier rank (`a_key_that_it_has_written_already_delays_nobody_and_does_not_use_up_its_turn`).
- The fix costs more than we had said. Each urged client can hold all later writes for a second, and those waits add up until the claims have passed. Behind a loader, 14 short clients each had over a second of reads left, and each had a live writer of its key.
  The last seven of those writers waited 10.4 s on the rig's clock. We keep that, since a shorter wait would have those clients' writes refused. In 4,000 random histories, no live write waited as long as 2.3 s at the front of its connection.
  The test is `known_bug_a_write_waits_for_seconds_behind_several_slow_clients_that_have_hung_up`.

The repair of the ranks (eeb262db) was attacked on the rig, in 60 cases. The short client's second write was a flush, a blocking pop or move, a transaction, or a write to the same key, and one of five later writes followed.
No later write was undone, and none waited beyond the loader's second. A pop that had an element went before a later write to its list, and one that had none took nothing.
A flush is not urged, since it names no key. It was refused or, if it had already deleted other keys, its connection was closed without a reply.

**The fixes since `5fccc5cf` were attacked** on real processes, on a very busy machine. That found the bug above, and no other.

- One producer half-closed behind 300,000 `RPUSH`es beside a consumer, and lost none. Eight with 100,000 each had 1,000 to 4,500 refused in most runs, for the backlog where we printed the reason, against up to 2,700 before. In one run of six, 24,304 more were refused because the consumer had gone first.
  We keep the fix: a refusal is reported and has no effect, while the old bug replaced acknowledged values. A loader that reads no replies could lose writes before, too.
- Forty clients at a time sent 5,258 `INCR`s, each with a half-close, beside a live writer of that key. None was refused. A pipeline of 200,000 lost none while its node was paused again and again.
- During a flood, eight hidden closes replaced nothing, and blocked pops got each element once. With TLS, a flood delayed reads and writes by about 2 s, as on `be3a1d5`. A heavier one took 5 s, as on `5fccc5cf`, and had closed clients' writes refused because later ones had gone first.
- Of 356 random trials, 12 replaced a value. All had a close that was stuck on the client, less than about 100 ms after its last reply or its first request.
- The driver's tests passed 24 times on two busy cores. We only read the unsafe code, and did not step the machine's clock.

**What remains, and why.**

- *A hidden close after a wait of under 100 ms.* Any client with unread input may have closed just now, and only a reply's round trip shows that it has not. To cover that, each write at the node would have to wait for a round trip to every such client, and so for the slowest one's network.
  The test is `known_bug_a_write_runs_late_if_a_close_stays_on_the_clients_machine_for_under_100_ms`.
- *Packets that arrive after the newer write.* The node sees just what it would if that client had written later, so no fix is possible. A full queue of new connections has this effect: it replaced 1 of 28 values in the flood, when the client did not wait for its close to be acknowledged.
  By reading, so has an accept that fails for lack of files, since writes do not wait for that to end.
  The test is `known_bug_a_closed_clients_write_that_reaches_a_node_late_replaces_a_newer_one`.
- *A slow loader's write is refused* if another client has changed its key, by the two histories above. The test is `known_bug_a_slow_loaders_write_is_refused_if_another_client_has_since_changed_its_key`.
- *A write waits for a flood's connections,* since only accepting one shows whether it was closed. The test is `known_bug_a_write_waits_until_the_crowd_of_connections_ahead_of_it_is_accepted`.

The attacks below were made before the last two fixes.

**Attacked.** Four faults were found and fixed. Each has a test that fails without its fix.

- *A pause between the poll and the reads.* The node read a newer write before it learnt of the close. With pauses at random instants, the older value came back in 60 of 1,500 tries (82 on `be3a1d5`), and now in none.
  The driver now asks for hang-ups after its reads too (`a_close_between_the_poll_and_a_read_is_told_with_what_came_after_it`).
- *Two hang-ups in one pause* went in the order of their sockets' first events, and the older value came back in 5 of 5 tries. They now go in the order of the closes (`clients_that_hang_up_during_one_pause_write_in_the_order_of_their_closes`).
- *A wait of over a second.* New input gave all of a connection's waiting requests a later rank, so that a proxy's connection waited for one hang-up after another. Each request now keeps the rank of its arrival
  (`nor_does_a_write_wait_for_a_later_hang_up_because_more_has_come_behind_it`). In [`master/hang_up_chain`](../../testing/reproductions/master/hang_up_chain.py), the median and longest waits were 338 and 1,364 ms, and are now 71 and 1,051 ms. On `be3a1d5` they were 12 and 409 ms. The machine was very busy.
- *A user that may only read* could make all writes wait, a second at a time. It now gives way to any write (`a_client_that_may_only_read_holds_up_no_write`). If its remaining input then logs in as another user, those writes are refused.

The first two cost one more system call in each turn that reads from a client, and two for each connection. We did not measure that.
A user that may write can still keep all writes waiting, each for up to a second after the node has read it. A node reads only 64 kB ahead, so a busy connection can fall further behind.

Eighteen loaders of 1 to 200,000 writes half-closed behind another client's slow scripts, and all were served in full. No node was declared dead. The times of a pipeline of 500,000 writes varied too much to show a difference from `be3a1d5`.
By reading, a claim on all slots always lapses, one on a single slot ends with its request, and no claim delays a lease or a replay.

**Attacked again.** One fault was found and fixed. A node accepts at most 256 connections before it reads, so it did not see the close of one that was further back. With 300 to 3,000 connections waiting at a paused node,
a client that wrote and closed at once had its newer value replaced in 4 of 4 tries, and now in none. Writes now wait until it has accepted those that wait (`a_close_behind_a_crowd_of_new_connections_is_told_with_what_came_after_it`, which fails without that).
At first the node read nothing meanwhile, for at most 129 turns, which did not keep the order in a longer flood.

- 10,000 clients each sent an `INCR` and hung up, in a random order, at a paused node and at a running one. All were served, and a later write came last, after at most 0.8 s.
  They ran in the order of their closes in 31 of 32 rounds. In the other, 70 replies were out of place, and we did not find why. A packet that the busy kernel delayed would have that effect.
- 36,000 connections took the file numbers of others that had just been reset behind a large read. None was taken to have hung up, no write was lost, and no file was left open. The node was idle afterwards, and beside half-closed clients that read nothing.
- The machine was too busy for the send thread to start, so that was only read. So were TLS, `Input::rank` and a read-only user that has given way, who cannot log in within a transaction.

**A flood of connections starved the other clients** (60c476cf). Four processes opened and reset about 140,000 connections a second at a real node. Another client got 10 to 35 replies in 3 s, where `be3a1d5` gave it 1,200 to 2,900.
A turn could accept more connections than it read, so about 10,000 dead ones stayed queued ahead of that client. A node that has met a crowd now reads up to 1,024 in a turn.
The test is `the_reads_keep_up_with_a_flood_of_connections_that_has_lulls`. That client then got 500 to 800 replies. Its longest wait was about 330 ms, against 13 ms on `be3a1d5`.
No build gave that client an error or had a node declared dead, also beside 12,000 idle connections. A node that was out of files, and whose accepts failed, answered it within 7 ms. We did not reach the limit on clients.

**The longer turns (f1c3988f) were attacked** with 1,100 clients that pipelined `GET`s, `INCR`s or scripts during a flood of 3 s, on two cores of a very busy machine. No node was declared dead, and another client got no error. By reading, a turn still reads at most 2 MiB, and runs no more requests than before.
Beside the `INCR`s, that client's longest wait was 0.55 to 2.0 s in four runs, against 0.25 to 0.6 s on `be3a1d5`. Without the flood it was under 0.2 s on both. In debug builds it was 0.4 to 1.4 s with this commit and 0.5 to 1.1 s just before it, so the longer turns were not shown to be the cause. We did not try TLS.
