# One writer, and threads that read

**Summary.** A busy node lends connections to *port threads*. Each reads and writes those sockets, asks the head's backups itself, and answers plain reads from the log between the serving thread's turns. All else still runs on the serving thread, with the same code.
The rule is [`side-ports-only-read`](../docs/rules.md#side-ports-only-read).
One node now serves over twice as much on four cores, and about 600,000 requests a second for one slot on sixteen. **The aims were 300,000 and a million, and both are missed.** Valkey and Redis with I/O threads are still a fifth faster on four cores, and a stock client's read at the customer's load is still slower than Valkey's.

## The problem

The target's busiest machine gets a million requests a second, mostly for one slot. They come unpipelined, since each proxy spreads its own over a thousand nodes. A node ran all of them on one thread, and made about 120,000.
That thread also made a dozen system calls for each lone read, whose median was 202 µs beside Valkey's 78 ([upkeep.md](upkeep.md#a-stock-clients-read)).

## The options

| option | result |
|---|---|
| Threads that only send and receive | [Built earlier](io-threads.md). They end at what one thread can run, about 600,000 pipelined requests a second. |
| Several nodes on a machine | In an earlier trial, four on four cores made 255,000 under an even load, and 99,000 when one node's slots had it all. It remains the answer for even loads that mostly write. |
| **Several masters in one process** | Not built, since that trial is its upper bound for the load that matters. A hot slot still has one thread. A machine has about 16 slots, so eight masters could not be balanced. Each needs its own head, jury, seal and will, so a machine's death would be eight recoveries. Sharing by key instead would make every tagged `MULTI` a trade. And a connection's requests would cross threads anyway, since stock clients know nothing of them. |
| The whole node under one lock, which each thread takes to run its own sockets' requests | Not built. It needs no new rule, but every read stays serial, and the node's state moves from core to core. |
| Ports that own their connections for life | Not built. Each would need the door, refusals, logins and TLS handshakes, and the order of closes would have to be kept between threads. |
| **Lending calm connections** | Chosen. Whatever is unusual takes the connection back, and runs the old code. |

## Decisions

- **Taking back is synchronous.** A port thread locks its state for one system call at a time, so the serving thread gets a socket within microseconds, with its unsent replies and its unrun input. Handing it back by a message would have raced with replies on their way out, and a close would have been dated without its last read.
- **The serving thread keeps each socket in its own `epoll`, for the close alone.** It looks there between taking input and running it, as before. Input that comes back with a socket counts as unread, since the node may be polled before the next look.
- **A reply that is handed to a port thread is no sign of life.** It may not have left. And the polls vouch for a lent client only for 20 ms after its last read, since a stalled thread lets the socket fill.
- **A port thread is a sender with [witnesses](witnesses.md).** It asks the three backups of a head that counts, compares their clocks with the notice, and needs no new argument or message. It never repeats a question. After a late round, and during a change of head, reads go to the serving thread, which has the spares.
- **Reads run after their round,** and not beside it. That costs a few microseconds, and no reply is ever taken back.
- **The lock is the one that [jobs](jobs.md) use.** The log is on its shelf between turns, with the notice inside it. Readers that have waited get in before the next turn, unless that takes over 5 µs. A turn held the log for 24 to 31 µs at the median, and nine reads in ten waited at most 21 µs for it. So we did not build epochs.
- **As few threads as keep up.** A thread that sleeps adds a waking to each request. So there is none below 2,000 reads of sockets a second or without spare cores, and four times as many after each saturated 10 ms.
- **Four cores get four port threads.** With two, three and four, 256 connections made 85,000, 129,000 and 155,000 requests a second, and 1,024 made 84,000, 140,000 and 197,000, in one run each. The fourth lengthens the p99 of a saturated node by up to four fifths.
- **The serving thread asks its own questions again.** Handing them to the replication thread only spared a thread that is now idle.

## The figures

These are three alternating runs of 49fe681a and 018c35bc, with default settings, on a virtual machine of 32 EPYC cores ([the programs](data/port-threads)). A million keys had 100 bytes each, four requests in five were `GET`s with a skew of 0.99, and none was pipelined. The clients waited awake.
The host withheld 0.6, 12 and 0.3 s from the old build's runs, and 17, 6 and 1.3 s from the new one's.

| | before | now | Valkey 9.1 with 4 I/O threads | Redis, the same |
|---|---|---|---|---|
| four cores, 16 slots, 256 connections, files in memory: thousands a second | 87, 82, 87 | 212, 180, 196 | 235, 235, 241 | 265, 227, 253 |
| sixteen cores, one slot, 2,048 connections, real syncs | 112, 46, 93 | 650, 497, 596 | | |
| one client that only reads: median, µs | 62, 92, 67 | 57, 52, 46 | | |
| its p99 | 146, 170, 172 | 114, 130, 114 | | |
| offered 500,000 a second for one slot: thousands served | 133, 84, 112 | 495, 440, 494 | | |
| then stopped, killed, stopped: the heir's first answer, ms | 65, 53, 58 | 63, 34, 68 | | |
| the longest wait of any request | 109, 98, 92 | 91, 82, **102** | | |
| thousands a second, half a second later | 58, 30, 60 | 88, 91, 123 | | |

So the freeze is no longer, at four times the load. **But the heir serves only a quarter of that load while it takes over.** We did not find out why. Its clients wait for one request each, so a few cold keys or slow writes can hold all of them.

On four cores, the serving and replication threads take 0.8 of a core for the writes, which the peers do not save. Reads alone made 265,000 there in one run, and 826,000 on sixteen cores.

At the customer's load on four nodes, we have only single runs. Before, the median was 202 µs and the p99 736.

| | withheld, s | median, µs | p99 | Valkey's |
|---|---|---|---|---|
| an early build, with one port thread for most of the time (70c2c5e6) | 1.5 | 151 | 871 | 65; 167 |
| 018c35bc | up to 17 | 435 | 7,209 | 72; 186 |

The second shows at least that five polling threads for each node suffer far more from a starved host than Valkey's one. It needs a quiet run. We did not time the Rust client's witnessed read, which port threads now answer too, nor crowds of nodes, which have none.

We then alternated the builds on a virtual machine of 32 cores, whose host was again busy. Each cell is one run of 12 s: the median and the p99 in µs, and the seconds withheld. Valkey took 70 and 166, with 0.07 s withheld.

| | first | second | third |
|---|---|---|---|
| 49fe681a | 485; 7,142; 26 | 385; 2,666; 8 | 334; 1,653; 6 |
| 31779224 | 405; 4,975; 20 | 370; 5,611; 23 | 341; 3,258; 11 |
| the same, with no port threads | 383; 3,495; 13 | | 305; 1,158; 3 |

The median is no worse, and no better. The p99 doubled in two pairs, but it follows the time withheld in every build, so **the question is still open.** A node took 3.7 to 4.6 cores with port threads, and 2.9 to 3.8 without.

## Where a lone read's time goes

[floor.c](data/port-threads/floor.c) does nothing but ask three others before it echoes, and all its threads wait awake. We ran it at the customer's load of 18,750 requests a second for each of four servers, and timed a port thread's stages at the same load ([the trial's code](data/port-threads/stages.patch)).
**The host was withholding processor time,** so these single runs show only proportions.

| µs | median | p99 |
|---|---|---|
| an echo | 28 | 89 |
| the floor, with three sends | 82 | 224 |
| the floor, with one `sendmmsg` | 74 | 197 |
| one port thread | 174 | 1,397 |
| of that: in the socket, since the thread was two thirds busy | 27 | 394 |
| receiving | 2 | 4 |
| the round, of which its three sends took 22 | 68 | 516 |
| waiting for the log | 0 | 40 |
| running | 4 | 16 |
| sending the reply | 10 | 17 |

So two round trips take nearly three echoes at best. On quiet hosts Valkey took 3.0 to 3.6 echoes at the median, and 2.2 to 2.6 at p99, where the floor took 2.2 to 2.5. **Only a server that does nothing else could match Valkey there.**
The kernel's work is 34 of the 38 µs that a read costs its thread. A datagram takes 7 µs on loopback, where the sender also does the receiver's part. We left `sendmmsg` out, since it saves only the entries into the kernel, and one run cannot show that.

With one master, the answering thread gave 83 µs against 88, which is within the noise. We kept it. At the customer's load it takes 45,000 questions a second, and the one run without it fell into the host's worst minute.

## What went wrong

- **Jurors answered the wrong thread.** They sent all answers of a batch to the socket that had asked last. Masters took that for loss, and gave up datagrams, so port threads answered a tenth of the reads and the median rose to 387 µs. Answers now go by the ticket, and port threads ask only from feature level 11 on.
- **A port thread went on asking a dead witness,** because it looked at the notice only to answer. A scene of the simulator found it.
- **The serving thread missed the closes of lent sockets.** Our event library reports one only together with input, which we no longer ask for. A test with a paused node passed all the same, since the port thread gave the socket back in time. One that stops the port thread found it.
- **A socket that filled on its way to a port thread passed for fresh,** by that thread's last poll. An abandoned write then replaced a newer one. We found it by running 133 tests of real processes with every connection lent at once: one failed in 7 runs of 12, and in none after the fix.
- A killed connection could get one more read answered, if its killer's reply left first. Connections now come back before any reply of the turn is handed out.
- In that run of 133, a port thread also answered between a test's `SIGSTOP` and the stop, so that the test asked a stopped node for its `INFO`. The answer was right.
- **We guessed that the lock would be the limit, and it is the kernel and the writer.** In a profile on a busy machine, 78% of the port threads' time was in the kernel and 13% in our code, polling included. A write costs the serving thread about 7 µs, since each of a thousand connections is out of the cache by its next turn. Prefetching them is in, and was not timed by itself.
- Reading 128 sockets in a turn, and not 32, lost a tenth on a starved host. A nap of 400 µs for the serving thread saved about 0.7 µs a request, on a busy machine, and is not the default.

## Left out

Mixed pipelines gain little, since all behind their first write goes to the serving thread. Scripts, transactions, scans and `TTL` always do. There is no model of its own, since the confirmation is that of [the witnesses' model](../testing/model/src/witnesses.rs). The simulator runs one side port for each node in a quarter of its seeds, but has its own copy of the driver's lending.
