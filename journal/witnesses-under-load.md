# Witnesses under load

**Summary.** A busy proxy or Rust client stopped asking [witnesses](witnesses.md), and its reads then took nearly three round trips. Now all its reads and questions leave together, and no rule stops it for load.
At 45,000 requests a second through one proxy, on a link of 7 ms, a read takes 10.8 ms where it took 19.6. That is 1.55 round trips, and 1.85 if the link's delays are uneven. The price is throughput at a sender whose threads are full.

## How it was measured

A relay on a tun device delayed every packet between senders and nodes, and among the nodes. It ran on an otherwise idle virtual machine of 32 cores, where a send takes about 8 µs.
One proxy had four cores and 9,000 connections, and got 45,000 requests a second, 80% of them reads. The Rust client had one thread and 20,000. Every answer was checked.
The nodes did not poll, kept their replicas in memory, and had only that one sender. So they were far less busy than the customer's.
The *uneven* link has 3 ms and an exponential extra of 2 ms each way, which is 7 ms on average, and more for a flow that must keep its order. Cells have three alternate runs of 2 s.

## Where the round trips went

At 1ab5973c, which asks as release 0.6.0 does, with 24 nodes and 7 ms:

| | round trips | how we know |
|---|---|---|
| to the master and back | 1 | |
| the master's own round | 1 | 0 to 3% of reads were witnessed. |
| behind an earlier read's round on the shared link | 0.3 | The tickets below removed about that much. |
| the proxy's queues, and waiting for the master's next question | 0.5 | The rest. |

Three things kept senders from asking. A sender that was busy stopped by rule. So did one whose questions reached a witness over a millisecond before or after the read reached its master, since that looked like a hidden pause.
And by reading, each late answer or change of head counted against all rounds that were under way.

## The changes

| | what it does | its gain |
|---|---|---|
| **Shared questions** (89147944) | One task sends the questions of all connections, up to 16 in a datagram. Each is signed as before, so the rule is the same. A later answer does for earlier rounds, so a lost datagram costs only the wait for the next. | 7 ms: from 20.2, 19.6, 19.3 to 10.4, 9.9, 10.6, measured with the leeway. Alone it gains nothing on the uneven link. |
| **A leeway of 20 ms** (fbb8371c) | The witnesses' clocks may be off by that. The master itself confirms a read that uses the time, or shows something that expires so soon. So no promise is weaker. | Uneven link: from 25.5, 25.9, 25.6 with 28% witnessed, to 13.0, 12.9, 13.1 with 98%. |
| **Reads leave with their questions** (ff54e39b) | They would wait for those anyway. | 3.3 TCP packets for a request, and not 3.8. The time is the same. |
| **Two departures in a round trip** (de18848f), and not four | See below. | 1.0 datagrams for a request, and not 1.8, and 2.9 TCP packets. |
| **A ticket for each arrival** (b0081cc3) | A read on a shared connection took the ticket of the last that had come before the front one was confirmed. Port threads still work that way. | With datagrams blocked: from 18.5, 17.9, 18.9 to 16.9, 16.5, 17.3, and the p99 from 26 to 20. |

Packets are those of both directions, with replication. The last three builds also have the proxy's new polling, so their small differences in time prove little.

**Four departures are quicker on an even link:** 9.2, 9.1, 9.5 against 10.8, 10.8, 10.9. On the uneven one the medians are equal, and the p99 is 26 against 24.
We chose two because a slow network is often one whose packets are dear, as on the rented machines, where the senders had little processor time left.

These rules are gone: the sender's measure of its load, the master's limit of 64,000 consents a second, and the pool of 64 sockets. A batch may have 1,024 reads, where it had 16.

## The figures

These are median reads in ms. The first two columns are from one series, and the last from a later one, in which the middle build was up to a fifth quicker.

| | link | 1ab5973c | fbb8371c | now |
|---|---|---|---|---|
| proxy, 24 nodes | 0.2 | 2.2, 3.2, 2.8 | 1.9, 3.8, 1.5 | 1.1, 2.4, 1.5 |
| | 2 | 7.3, 8.4, 8.8 | 5.5, 4.8, 3.9 | 3.5, 3.7, 3.9 |
| | 7 | 20.2, 19.6, 19.3 | 10.4, 9.9, 10.6 | 10.8, 10.8, 10.9 |
| | uneven | 25.2, 26.7, 25.4 | 13.9, 13.4, 14.3 | 13.0, 13.0, 13.1 |
| | 7, and 1% of questions and answers lost | 18.4, 19.5, 18.8 | 9.9, 9.6, 13.2 | 10.9, 10.8, 11.0 |
| with TLS, both from the later series | 7 | 17.3, 18.3, 18.4 | | 10.7, 11.0, 10.9 |
| with nodes of 0.6.0 | 7 | | | 11.0, 11.0, 11.0 |
| | uneven | | | 25.7, 25.3, 25.5 |
| proxy, 6 nodes | 0.2 | 1.1, 1.2, 1.7 | 1.1, 0.9, 1.4 | |
| | 2 | 3.5, 5.6, 6.5 | 3.8, 3.3, 3.1 | |
| | 7 | 17.9, 18.4, 18.5 | 10.8, 9.0, 10.1 | |
| | uneven | 28.0, 27.2, 28.0 | 14.4, 14.3, 14.0 | |
| Rust client, 24 nodes | 0.2 | 1.2, 1.1, 1.0 | 0.7, 0.6, 0.8 | 0.6, 0.5, 0.7 |
| | 2 | 5.8, 5.1, 4.9 | 2.7, 2.7, 2.8 | |
| | 7 | 18.4, 17.4, 17.3 | 8.6, 8.5, 8.5 | 9.9, 9.8, 10.0 |
| | uneven | 28.6, 28.2, 28.5 | 13.4, 13.0, 13.2 | 13.0, 13.0, 13.0 |

In the first series the machine's cores waited 9 to 34 s for their host in each run of 100 s, and in the later one under 1 s.
**The aim of two round trips is missed at 0.2 ms.** This load nearly fills the proxy's four threads on that machine, and a read waits about a millisecond for them and for sleeping nodes.
The 24 nodes used 8.3 to 9.0 cores at 7 ms, where they had used 12.2 to 12.5.

## What it costs

These are thousands of reads a second on loopback with 24 nodes, where the sender is the limit, and the microseconds of processor time for each at the nodes.

| | 1ab5973c | now | nodes before | nodes now |
|---|---|---|---|---|
| proxy, one client | 2.8, 2.8, 2.7 | 2.7, 2.7, 2.4 | 308 | 347 |
| 50 clients | 55, 56, 55 | **49, 46, 44** | 245 | 154 |
| 500 clients | 113, 91, 100 | **72, 68, 65** | 130 | 84 |
| 50 with pipelines of 16 | 238, 239, 243 | 274, 266, 232 | 67 | 38 |
| the same with TLS | 202, 198, 188 | 190, 174, 197 | 80 | 47 |
| Rust client, 16 callers, from two series | 24, 29, 28 | **23, 22, 20** | 374 | 191 |
| 800 callers, likewise | 162, 223, 167 | **141, 140, 137** | 38 | 26 |

The work has moved from the masters to the sender. With six nodes more reads share a datagram, and fbb8371c gained: 63, 70, 67 against 56, 62, 57 for 50 clients, and 502, 579, 521 against 420, 469, 418 for pipelines.
**Among hundreds of nodes, few reads will share one.** A thread then pays for three datagrams each way for nearly every read. We did not measure that.

A read of `TTL`, of an expired key, or of one that expires within 20 ms now waits for its master's round, and so do the reads behind it on that link.
Requests deep in a proxy's pipelines over many slots, and those of clients with large replies, are still left to the master.

## What failed, or was not built

| | |
|---|---|
| One signed question with a list of logs. | It is shorter, but needs a second format and a new argument for safety. Not built. |
| A limit on unanswered questions, as a master has. | By reasoning, they leave in a bunch, whose answers release the next bunch. Not built. |
| Departures paced by the average round trip alone. | That was the first build. One slow answer then holds up a lone caller for dozens of reads, so the answer to the last departure now frees the next. |
| An inline queue of tickets. | It took an idle connection past its 2,500 bytes. |

## The tests

The model has the short pause as a hazard, and `LeewayIgnoresDeadlines` as a flaw. That and `LeewayIgnoresShownTime` are mutants too.
The two older scenes of a hidden pause are within the leeway, so each has got a twin with a pause of 35 ms, which catches the older mutant.
Unit tests count the datagrams for each read as the load rises.
