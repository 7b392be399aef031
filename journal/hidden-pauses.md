# Reads after a pause that the master's clock hides

A hypervisor may stop all of a guest's clocks while it pauses it. A master that was declared dead meanwhile then woke with a lease that seemed to run, and [served a stale read](bugs/paused-clock.md).
`confirm-lease` closed that, but was off, since it made a read take four times as long. A pause may cost time and never a right answer, so the default had to change.

Nothing on the master's machine shows such a pause. It needs something from outside that is no older than the request: a round trip, or a reading of another clock.

Release 0.5.0 [deleted design A, and the use of backups' clocks](bugs/stale-read-by-stamp.md). The rest of this page is as it was written.

## The choice

We built both, and use both.

- **B, confirmation,** is the base for every client (36ee995d). The serving thread asks the head's three backups by datagram whether they have sealed the log, once for each turn's reads. No clock comes into that.
- **A, the sender's clock,** lets the proxy and the Rust client skip it (93419c8b). They send `CLIENT STAMP` at most every 10 ms, so a busy connection pays only for reading the clock.

A alone cannot serve a stock client. Its TCP timestamps can be read only by a socket filter, which needs `CAP_BPF`, so we did not build that. Without it, a stock client pays a round trip, and A alone is the row "over TCP" below.
B alone costs the proxy and the Rust client half as much again, or more.

**A leaves a hole, and we chose it knowingly.** If the clocks of a sender and a master on two machines both stand still, nothing inside the two shows it, so no sender can close that without a message to a third machine for each batch.
A proxy and a master that we paused together gave a stale read in one try of three. A sender on the master's own machine is recognised by its boot id, and gets round trips, unless the peer address is on loopback and so the whole cluster is there.
`confirm-lease` now means that no read rests on any clock, and costs what "B alone" does.

## The figures

These are medians of three runs, by turns with 72ec694d, on a virtual machine of 32 EPYC cores that ran nothing else. All is on loopback, with one thread for each node. A bare round trip between two blocking sockets took 25 to 39 µs there, so it is a slow machine.
The two halves of the first table are separate series of runs. The commands are `scatterback-bench sidecar speed` and `traffic --mix ycsb-c`.

| | 72ec694d | B alone | | 72ec694d | B and A |
|---|---|---|---|---|---|
| a stock client's lone `GET`, µs | 55 (52 to 56) | 98 (93 to 102) | | 50 (48 to 55) | 112 (95 to 113) |
| through the proxy, µs | 64 (59 to 64) | 94 (93 to 118) | | 78 (75 to 85) | 73 (63 to 90) |
| the Rust client at 30,000 a second, µs | 35 (35 to 38) | 78 (77 to 80) | | 49 (44 to 49) | 40 (40 to 43) |
| the servers' CPU for each of those, with polling, µs | 170 | 399 | | 173 | 171 |
| a stock client's lone `SET`, µs | 193 | 191 | | 203 | 198 |
| 16 pipelines of 64 `GET`s, thousands a second | 1,071 | 859 | | 1,013 | 723 |
| the same through the proxy | 882 | 798 | | 825 | 758 (739 to 903) |

**A stock client misses the aim on this machine.** Its read takes twice as long, which is about 100 µs and not tens of them, and its deep pipelines lose 15 to 29%. A real network adds its own round trip.
So we tried other ways to ask (1a49b276, removed in cf8d4231). The client is `valkey-benchmark`, and rates are thousands a second.

| | lone `GET`, µs | 50 clients | 1 pipeline of 16 | 50 of 16 | 16 of 64 |
|---|---|---|---|---|---|
| 72ec694d | 55 | 68 | 207 | 973 | 1,483 |
| this build, asking nobody (unsafe) | 55 | 72 | 217 | 1,055 | 1,652 |
| **all three, in each turn** | 111 | 68 | 125 | 963 | 1,265 |
| one round at a time | 103 | 71 | 121 | 931 | 1,192 |
| the same, and only once no new reads come | 103 | 69 | 127 | 907 | 1,088 |
| only two backups (weaker) | 95 | 71 | 125 | 904 | 1,245 |
| only one (weaker) | 95 | 73 | 148 | 942 | 1,381 |
| all three over TCP, as behind a firewall | 143 | 71 | 107 | 929 | 1,262 |

The client's histogram has steps of 8 µs, and it is itself the limit in the second and fourth columns. With four threads, 50 clients fell from 133 to 89 under B.
We had guessed that the three sends were the cost, and that larger batches would win it back. Both guesses were wrong: most of it is the round trip itself, which even one backup costs, and waiting for a batch only idles the master.
Asking fewer backups would make every read rest on their clocks, for a gain of a seventh.

On a quicker machine, which was busy and gave the cluster six cores, the lone `GET` took 47 to 63 µs, against 15 to 23 for 72ec694d (three runs each).

### Under faults

A stock cluster client sent steady traffic to 20 to 100 nodes on those 32 cores, and each fault was made once. No answer was wrong, and the counts of errors were 0. These are the longest waits of other masters' keys, in ms.

| fault | requests a second | 72ec694d | this build | reads' p99, ms |
|---|---|---|---|---|
| a backup's disk is slow, then one pauses, then one dies | 20,000 | 43 | 29 | 0.7 and 1.2 |
| a crash among slow disks | 20,000 | 51 | 69 | 1.0 and 2.1 |
| a master is paused, and wakes | 10,000 | 44 | 55 | 0.6 and 0.8 |
| a crash, on a host that withheld a tenth of its CPU | 75,000 | 209 | 232 | 92 and 263 |
| a machine falls silent | 75,000 | 135 | 326 | 6 and 205 |

**Where 100 nodes nearly fill one machine, confirmations tip it over.** Each read wakes three more processes. We repeated the last row three times with 1a49b276. The host withheld CPU in the first round, which gave the highest figures of "all three".

| asking | CPU for each request, µs | reads' p99, ms | other keys' longest wait | until all keys were back |
|---|---|---|---|---|
| nobody (unsafe) | 226 to 233 | 4 to 7 | 166 to 211 | 470 to 522 |
| all three | 276 to 290 | 45 to 367 | 255 to 624 | 576 to 997 |
| only one | 271 to 274 | 39 to 52 | 161 to 191 | 500 to 548 |

So a stock client that does not pipeline costs a quarter more CPU there, and asking one backup wins back little of it. This is open. The next thing to try is to spare the master a whole turn for each answer.

## A late backup

Asking all three would stop reads whenever one is silent, for the 100 to 150 ms until its head is left, and for good without a coordinator. Leaving the head sooner would turn each hiccup into three syncs.
So a backup that is 2 ms later than another is done without, if the clocks of two others show that its last grant still runs. Each answer carries its sender's clock for that.

One clock would cover two silent backups, but then a master and one backup that are paused together could serve a stale read. With two it takes three machines, and a fourth that is slow to say that it has sealed the log.
The price is that reads wait for a new head when two backups fall silent at once.

Each clock may be slewed by a twelfth, so another's time counts 6/5. A silent backup is therefore covered for about 200 ms after its last grant, where the master's own lease gave 246.
The margin is all on the master's side, so new owners wait no longer than before, and old coordinators and backups need not know of it.

## Smaller decisions

- **A read is held before it runs.** Running it first and keeping its reply back would overlap the round trip. But a deposed master could then only close the connection, where now it answers `-MOVED`.
- **A write asks nothing,** nor do the requests that had arrived behind it, since their replies wait for its backups. A write that turns out to change nothing is run again after a confirmation. If that run was costly, the connection's commands are confirmed first until one writes. So is [a write with a lifetime](nobody-tells-the-time.md#what-a-review-changed).
- **A confirmation renews no lease.** The backup then only looks at its seals. The model shows what happens if the master forgets that.
- **Datagrams are signed with a key from the TLS session** of the peers' connection. So there are no new secrets, and a key ends with its connection, as when an authority is withdrawn.
- **A backup that has sent no datagram is asked over its connection too.** One of release 0.1 gets a renewal in place of the question. It shows no clock, so during a roll reads wait for a silent backup until its head is left.

## What the tests found

- The first fallback was a renewal for everybody. But a backup answers a repeated open with its first ticket, so behind a firewall a read waited 41 ms after a change of head.
- With messages that cost 1 ms each, that version also made a read wait 247 ms, where the overload test allows 200. Questions are now repeated only after twice the last round trip.
- Four mutants of the lease's wait escaped, because a confirmed read no longer needs that wait ([the changed tests](changed-fault-tests/leases.md)).

[The model](../testing/model/src/leases.rs) finds no stale read in 3.5 million states, and a counterexample for each of 14 pairs of a design and a flaw. Two of those are clocks that stand still together. It has no drift, which a unit test covers.

## What a review tried

**It found a stale read after two pauses that were far apart** (78ddd657). A sender's clock stood still for 10 s while its connection was idle, and later the master's. By the old sample, the next stamp still lay within the lease.
A hypervisor that empties a host does just that. A sample now counts only if it is less than a lease older than the grant, so a connection that has been idle for longer pays one round trip. The model had missed it, since its sender's clock stands still only together with the master's.

These were read, and showed nothing more:

- Scans, `DBSIZE`, `KEYS` and snapshots pass `admit_whole_slot`. Scripts, transactions, `WATCH`, failed conditions, errors and receipts pass the check for a request that appends nothing. A refusal such as `-TORN` does not, but shows no value.
- A blocking pop that times out is confirmed only as of its arrival, when its list was indeed empty. Requests behind it, and bytes that come in the middle of a turn, get tickets of their own.
- A ticket that outlives a move or an incarnation is harmless, since the slot came later than the request. A repeated datagram has an old ticket, and a restarted backup another incarnation.
- A container that makes up its own boot id passes for another machine. It then falls under the limit of two machines that are paused together.

On real processes, a stock client's longest read was as follows, in ms. Each pause lasted 150 ms, and neither build refused a read. In a cluster that was half of each build, 6,000 reads took at most 3 ms. TLS was not tried.

| | 72ec694d | now |
|---|---|---|
| one backup paused, also with UDP dropped or no coordinator | 2 to 4 | 5 to 6 |
| two or three backups paused | 3 | 140 to 144 |
| three machines left, and one of the two backups paused | 2 | 152 |
| two machines left | 3 | 5 |

The long waits are the price of trusting no single clock, and we left them.
