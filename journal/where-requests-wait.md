# Where requests wait during a failure

**Summary.** After release 0.3.0, a verdict came at 53 ms and the heirs could answer 15 to 35 ms later, yet clients waited for half a second. The proxy's one thread was saturated before any fault, mostly by its sends, and in a recovery it polled the heirs.
Other threads now make those sends, and an heir holds a request while it fetches its key. That shortened the waits, but [a later build](#the-last-runs) **still misses the aims of all the heavy workloads**.
Under a moderate load, the median of 100 silent freezes is 73 ms.

All runs are of release builds, on virtual machines of 32 AMD EPYC cores that ran nothing else. No answer was wrong in any. Times are in ms.

| workload | nodes | requests a second | client | fault |
|---|---|---|---|---|
| `unplugged` | 24 | 40,000 | one proxy | three machines fall silent in turn, the first with 500 MB |
| `rack` | 40 | 30,000 | one proxy | a fifth of the nodes, and the active coordinator |
| `zone` | 60 | 30,000 | one proxy | a third of the nodes |
| `silent`, `crash` | 100 | 75,000 | a cluster client | a master of 1 GB falls silent, or is killed |
| `thousand` | 1,000 | 75,000 | a cluster client | one of each |

Requests are not pipelined, and come on hundreds of connections. *All keys are back* when a further 10,000 to 25,000 requests for the failed slots have been answered.

## The proxy

We sampled the processor time of the proxy's thread every 50 ms, and counted and timed the replies on its links for each 25 ms. Each cell has single runs, as: all keys back; the failed keys' longest wait; the other keys'.

| | a read's median, outside faults | `unplugged` | `rack` | `zone` |
|---|---|---|---|---|
| the aims | | 200; 160; 120 | 400; 350; 250 | 600; 500; 300 |
| 0.3.0 | 13 to 21 | 548; 211; 261 | 766; 453; 532 | 838; 711; 597 |
| send threads | 0.7 to 1.5 | 417; 154; 341 and 323; 136; 111 | 722; 421; 530 | 554; 419; 441 |
| also the hold, and threads that nap | 0.6 to 0.9 | 210; 181; 145 | 376; 196; 144 and 395; 207; 159 | 520; 241; 262 |

**The thread was 97 to 99% busy before any fault,** while two thirds of the machine idled. It kept up only because requests piled up until each system call served several. So each of a recovery's round trips took tens of milliseconds.

**Send threads.** While the proxy writes to many connections, it leaves small sends to up to three other threads (the code). Unlike [a node's](send-thread.md), they report nothing back, which would cost the proxy a wake-up for each send. [Threads of their own for clients](proxy-threads.md) have since replaced them. They are last in af119d0b.
The proxy judges a departed client by the acknowledgements of its replies, so before it looks at a socket it sends what waits there. The same change gave the proxy a node's settings for its heap, its table of files and its turns on a core, which we did not measure apart.

- At first the threads slept whenever they ran out of work, and waking them took 20% of the proxy's time. They now look again by their own timer, and that share is 1%.
- We ran the proxy's tests with every send forced through the threads. One showed that a new connection's only reply could be lost at its close, so a first send is never handed over. Another often outlasted its rig's timeout on a starved machine.
- We did not shard the proxy, which would give more. A departed client's writes are ordered against all other clients' within one thread, and shards would lose that order.

**The hold.** A node refused a proxy's request for a key that it had yet to fetch, so that healthy keys on the same link would not wait. But in `unplugged` that made 6,000 of the 14,000 reads and 8,000 writes in a recovery's first 175 ms refusals, each with two timers at the proxy. In `zone`, a round trip on a link rose to 146 ms.
A node now holds such a request for up to 20 ms from its arrival, and meanwhile fetches the keys of those behind it. Under 20 refusals were left in `unplugged`, and 160 in `rack`. The price is that a healthy key can wait 20 ms behind a recovering one, even at an idle proxy.
The Rust client gains too: the burst after a crash, which [had risen from 75 to 116 ms](cost-of-0.3.0.md), took 66 in the next run. That build also had changes to the takeover.

## A hundred nodes on one machine

In `silent`, a direct read took 11 ms at the median, with a fifth of the machine idle. Each read wakes up to seven threads, a third of the nodes' time went to sends, and the load's generator was itself up to 80 ms late.
With `--nap`, a node on a busy machine sleeps by its own timer before it waits for events. `local up` sets that from 64 nodes on, if two to seven share each core.

| `silent` | a read's median; p99 | CPU for a request, µs | all keys back | all in memory | other keys' longest wait |
|---|---|---|---|---|---|
| the aims | | | 600 | 1,500 | 150 |
| 0.1.0, which confirms no read | 0.6; 10 | 240 | 500 | 1,683 | 487 |
| no naps, two runs | 12; 61 and 11; 62 | 275, 278 | 1,642 and 778 | 2,294 and 1,866 | 1,119 and 843 |
| naps of 0.6 ms before every sleep | 3.0; 9 | 299 | 247 | 886 | 137 |

We had expected naps to save processor time, and they save none. We suppose that they help because woken nodes no longer queue on their senders' cores, and have not shown that. This is of no use to a real cluster.

**Naps do harm among a thousand nodes.** With 6 ms, `thousand` answered 39,000 requests a second at 640 µs each, and without them 63,000 at 281. Either way requests wait 5 s before any fault, keys are frozen for 9 to 11 s, and coordinators take over about 20 times.
Its nodes' profile is flat. Each has 60 reads a second, so there is nothing to batch, and each read costs six datagrams.

## Wrong guesses, and what we did not build

- **The lease of 40 ms was a suspect,** and is untouched. With the proxy relieved, a read's round trip on a link takes under 1 ms.
- **Trusting the master's own clock when all nodes are on loopback** would spare `thousand` its confirmations. But tests on one machine would then no longer run what real clusters do.

## The last runs

These are of 422b102e, which also has most other work of release 0.4.0. The cells are as in the first table of results, with the share of the CPU time that the host withheld. Every one of these runs misses an aim.

| | `unplugged` | `rack` | `zone` | `silent` |
|---|---|---|---|---|
| a quieter host | 405; 169; 168 (0.1%) | 513; 271; 240 (0.1%) | 562; 414; 393 (0.1%) | 2,658; 2,655; 2,177 (5%) |
| a starved host | 1,015; 499; 528 (32%) | 596; 463; 385 (10%) | 1,014; 787; 803 (9%) | 954; 1,167; 1,071 (7%) |

**The first three are worse than in the runs above, even on a quiet host, and we do not know why.** It may be the spread between runs and machines, or a change since. We did not bisect it.
By turns on one host, `rack` gave 329; 174; 114 at d3b76246, and 539; 534; 390 and 422; 269; 156 at 3e510129, where `unplugged` gave 374; 171; 152. That points to a change. The other eight of those twelve runs were cut off by a timeout that we had set too low.
**The one good run of `silent` was not repeated, so the naps' gain is unproven.** That run napped before every sleep, and the flag naps only while the machine is busy. With the flag, `crash` had all keys back after 228 ms and missed three other aims, at 5%.
`hiccups`, six short pauses behind a proxy, had a longest wait of 191 against an aim of 180, on half of the cores at 25%. A coordinator that lost 30% of its packets cost 78.

Single runs just after d3b76246 had all keys back within 250 ms in three lighter workloads: 151 with cuts and pauses among 12 nodes, 218 with a crash and a silence behind a proxy, and 154 when a machine with four of 48 nodes fell silent at 50,000 requests a second.

### A hundred faults

45 nodes with a few MB each served 20,000 requests a second, and every 1.25 s another was stopped for good. The freeze lasts until 50 cold keys have been read and written, and 50 absent ones read. No healthy node was declared dead.

| fault | build | withheld | median and range of 25 |
|---|---|---|---|
| SIGSTOP | just after d3b76246 | 25% | 92 (74–144) |
| | 422b102e | 1.6% | 72 (62–81) |
| | 422b102e | 0.1% | 66 (61–81) |
| | 422b102e | 4.5% | 73 (65–86) |
| SIGKILL | just after d3b76246 | 19% | 45 (20–74) |

| step | the quietest run | [the least possible](pulse.md#where-the-rest-of-the-freeze-goes) |
|---|---|---|
| the verdict | about 50, by other runs | 40 |
| proving and recording the end | 5 | 2 |
| the manifest and the directories | 2 | one read |
| what is left, for the client's map, its reads and its writes | about 10 | a read and a sync |
