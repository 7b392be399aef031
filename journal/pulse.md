# Noticing a silent machine by its pulse

## The problem

A machine that hangs, loses power or loses its link froze its keys for 385 ms, of which 365 ms were detection. Lowering the failure timeout was no answer. The serving thread answers pings, and at 56 ms scripts of 160 ms caused 126 false deaths in three minutes.
And over TCP, one lost segment is 200 ms of silence.

## The design

Each process has a thread that only exchanges datagrams with a few partners, every 10 ms ([the code](../crates/protocol/src/pulse)). A node reports a partner to all coordinators after three missed pulses, and again after five.
The active coordinator uses those 20 ms to ask the node itself and five witnesses. It declares the node dead if two partners agree, the node has not answered, and most witnesses have ([the code](../crates/coordinator/src/membership/pulses.rs)).
It arrived in e4af3e40.

| question | choice | why not otherwise |
|---|---|---|
| Who watches a node? | It chooses four partners by a symmetric hash, on other machines and in other racks, and also watches whoever has chosen it. That makes about five links a node. | The head's backups change with every head, and may share a zone. In a ring with offsets of a third of the cluster, one death changes most links, and a new link is blind until it has been heard. Pulses to the coordinator would grow with the cluster, and let a lossy one condemn anybody. None of these was built. |
| One-way cuts | A pulse counts only if it says that its sender has lately heard the receiver. | A node that only sends would otherwise seem well. It takes about 30 ms longer to notice. |
| Which port? | The peer port, with `SO_REUSEPORT` and a classic filter of two instructions that picks the socket. | A second port needs a flag and a rule in every firewall. Sharing one socket would put the pulse behind replication, or confirmations of reads behind the pulse. |
| When does the thread wake? | Once for each beat, and not for a datagram. | That would be six times as often. The price is that a coordinator's check waits up to 10 ms. The thread takes 0.6 to 0.8% of a core, and 1.0% with TLS. |
| Authentication | The key of an open TLS connection, as for confirmations. The thread has its driver keep such connections open. | |
| A stuck serving thread | It still has 350 ms, by the old path. | The pulse could stop for it, and that path could then be deleted. But datagrams may be blocked, and release 0.2.0 has no pulse. So **no timer was deleted**, and two were added. |
| A rack | Verdicts wait up to 20 ms for other suspects. Whole racks are no *wave*, and a witness whose own pulse has stopped is not counted. | Without the last rule, one node of a zone of three racks was declared dead later than the other eight. |
| A coordinator that fails too | Standbys hear the reports, and check the suspects themselves. | A new coordinator then needs only one round trip to its witnesses. |
| A lossy coordinator | Five nodes also pulse to the coordinators, so each knows its own loss. From 5% on, it believes no silent connection for 2.4 s, and a standby with a quarter of that loss takes over. | A standby that only compared silences would take over when it is itself the lossy one. |

Three things make it patient. A thread that is woken late **excuses** all its partners. It also slows its own **pace** to its recent lateness, and says so in each pulse, so its partners wait five times that.
And when three suspects have come back within 5 s, the coordinator waits twice as long as they were away. The last two halve every 5 s, and end at the failure timeout.

## Choosing five misses

Twelve stand-in threads slept for 10 ms at a time and recorded how late they woke. The machine was a virtual one of 32 cores, with a load of 45 to 160 from compilers and tests.
Each rule was then replayed on those traces. The cells count the deaths that it would have declared: with a fixed limit; with excuses; and with the pace too. The replay leaves out the coordinator's check and patience.

| trace | 3 misses | 4 | **5** | 7 | 10 | latest waking |
|---|---|---|---|---|---|---|
| 40 minutes beside builds | 52; 52; 26 | 11; 11; 8 | **5; 5; 5** | 0; 0; 0 | 0; 0; 0 | 59 ms |
| 20 minutes, for part of which the host withheld 29% of the CPU | 614; 274; 14 | 30; 8; 4 | **6; 2; 0** | 4; 0; 0 | 2; 0; 0 | 143 ms |
| the same, at real-time priority | 468; 281; 11 | 17; 7; 1 | **1; 1; 0** | 0; 0; 0 | 0; 0; 0 | 55 ms |
| 30 s of that, on three cores with 30 busy loops | 494; 48; 1 | 130; 12; 1 | **64; 8; 1** | 9; 1; 0 | 7; 0; 0 | 296 ms |
| the same, at real-time priority | 579; 269; 3 | 85; 15; 1 | **8; 0; 0** | 0; 0; 0 | 0; 0; 0 | 57 ms |

- Excuses and the pace remove nearly all deaths under steady starvation, and **none of the rare long stalls**, which come without warning. The first trace's five were three events, or 0.6 for each node and hour.
- Seven misses would have avoided those, but would leave only 25 ms of the 100 for the recovery. Four have about twice as many deaths as five.
- A half-life of 1 s or 30 s for the pace changed no count at five misses by more than one.
- Real-time priority cuts off the tail, and does nothing against the host. The thread now asks for it, and does without if it is refused.

## Counts on real clusters

Twelve nodes and three coordinators shared three cores of that machine, under a light load of writes through the proxy. Each row is one run. *Missed* and *stopped* are the metrics `pulses_missed_total` and `pulses_stopped_total`.

| conditions | seconds | missed | stopped | deaths |
|---|---|---|---|---|
| endless scripts, one after another | 40 | 0 | 0 | 0 |
| 1% or 10% of the nodes' packets lost; 10% with TLS and no load | 40 each | 0 | 0 | 0 |
| 30% of them | 60 | 0 | 0 | 0 |
| the only coordinator loses 30% | 60 | 0 | 0 | 0 |
| 12 busy loops | 40 | 0 | 0 | 0 |
| 30 busy loops | 60 | 17 | 3 | 4 |
| 60 busy loops | 40 | 48 | 1 | 0 |
| 30 busy loops, real-time priority | 60 | 0 | 0 | 1 |
| 60 busy loops, real-time priority | 60 | 0 | 0 | 0 |
| endless scripts and 1% loss, real-time priority | 1,200 | 0 | 0 | 1 |

In the run with 30 busy loops and no priority, the pulses had slowed to their limit, and those that stopped had been silent for over 350 ms. Three of its deaths, and the one under real-time priority, came by the old path.
The death in the last row came from the rule for nodes that lose packets, which picked one node although all lost alike.

| fault | runs | ms until the verdict |
|---|---|---|
| SIGSTOP | 100 | median 53, from 44 to 105; a tenth over 70 |
| the same with TLS | 23 | median 51, from 43 to 59 |
| SIGABRT with a core dump of 300 MB | 2 | 45 and 49; release 0.2.0 took 240 |

A core dump stops all threads, so it now costs what a hang does, whatever its size. It still costs more than a crash without one, which takes under 10 ms.

## Where the rest of the freeze goes

These runs used a release build with the lease of 40 ms, just before it landed as f1da6353, on 32 cores whose host withheld part of the CPU. No answer was wrong, and no healthy node died. Times are ms.

| workload | withheld | silence until the verdict | then until the end is proven | and until any key can be answered | what clients saw |
|---|---|---|---|---|---|
| the least possible | | 40, since a shorter pause is to be survived | a round trip and two commits: about 2 | a read of the directories: about 4 | |
| 12 nodes, 10,000 requests a second; a cut and two pauses | 3% | 50 to 54 | 3 to 8 | 4 to 10 | all probed keys were back after 103 to 135 |
| 16 nodes behind a proxy, 20,000; six pauses of 30 to 300 ms | 11% | 49 to 56 | 2 to 6 | 4 to 14 | the longest wait was 93 |
| 16 nodes, 10,000; the coordinator loses 30% | 8% | no verdict, and one takeover | | | the longest wait was 26 |
| 24 nodes and etcd behind a proxy, 40,000; three faults, two runs | 13%, 19% | 50 to 53 | 7 to 16 | 13 to 47 | **the failed keys waited 330**, where the aim is 160 |
| 100 nodes, 75,000 | 27% | 54 | 139 | 457 | **1,317**; the machine could not carry the load |

The lease had ended before every verdict. So detection is within 16 ms of its floor under any of these loads, and the misses lie after it.
In the fourth workload requests waited up to 110 and 164 ms even before the first fault. We guess that a saturated proxy was slow to work off its backlog, and have not shown that.
One profile supports it. With nine nodes on three cores, a debug build and only 2,000 requests a second, the proxy's single thread ran for 250 ms of the 1.1 s around a fault, in which the test probed some keys of each of 1,821 slots. The cores were 84% busy, so that run cannot show a needless pause.

## A machine that is switched off

Linux keeps the datagrams for a neighbour whose hardware address it is asking for, and charges them to their socket. That queue is as large as the socket's buffer.
Five nodes pulse to each coordinator for ever. So from 42 s after a coordinator's machine went off, their sockets were full for 0.5 s in every 3. Among six nodes of release 0.5.0, that caused 3, 6 and 4 false deaths in 45 s.
A master that asks a dead juror to confirm reads can fill its socket in the same way.

| option | verdict |
|---|---|
| A larger buffer | Older kernels allow only twice the default, which a second dead machine fills. Not built. |
| Send rarely to a peer that has long been silent | It needs a table of peers on the path of every read, delays the healing of a partition, and a dead rack still fills the socket. Not built. |
| A socket for each peer | A node answers thousands of proxies. Not built. |
| **What does not fit leaves by a spare socket on the same port, which is replaced when it is full too** | Chosen ([`outlet.rs`](../crates/runtime/src/outlet.rs)). It costs nothing until a send fails, and any number of machines may be off. |

With it, the same six nodes were never missed in 45 s, in one run. It serves all of a server's sockets for datagrams. A proxy's are left as they were: each serves one connection at a time, which soon stops asking a silent witness.

## What went wrong

- **A thousand nodes on one machine cannot afford any pulse.** We expected the pace to take care of that, and e4af3e40 also gave nodes with `--yield-cpu` an interval of at least 40 ms. Their pulses still took 2.5 cores of a saturated machine, for a limit of 200 to 350 ms. Since 516b7407 such nodes have none.
- **The pulse weakened a test without failing it.** A script paused a master for up to 900 ms, and relied on its living through many of those pauses. Only its mutant showed that ([the change](changed-fault-tests/pulse.md)).
- **Witnesses alone do not show that a coordinator is on the larger side.** One that was cut off with three of nine nodes drew all three, and declared a healthy node dead 7 ms before it was replaced. No pulse now counts as stopped while more nodes are missed than miss them.
- **A new test found an old bug,** which needs no pulse and has [since been fixed](cut-off-coordinator.md). A deposed coordinator that is cut off with two of nine nodes, but reaches the store, takes over again after 3 s and declares the other seven dead.
  A standby that only a minority answers should perhaps take over only if the store has stood still meanwhile.
- The pulse has not been tried between separate machines.
