# One client beside a crowd

**Summary.** A node served its connections from one queue, 70 requests at a time. Behind 4,000 connections that wanted
one hot key, a client with 2,000 reads a second got 300, and waited for 6 s. A storm of TLS connections did the same in
the queue of sockets to read. Both have one cure: work of a kind that comes in crowds waits in a queue of its own. The
client now waits 28 to 46 ms, where Valkey makes it wait 190 to 250 ms.

## A hot key

One node had one core, and 4,000 connections flooded one slot. Another client read keys of another slot. The table has
that client's longest wait in ms, and after it the flood's thousands of requests a second. Each figure is one run of a
development build, on a busy machine.

| the flood | Valkey 9.1 | release 0.3.0 | a lane for unfinished turns | **and one for the hot slot** |
|---|---|---|---|---|
| reads of one key | 229; 179 | 5,694; 149 | 460; 127 | **45**; 154 |
| a fifth of writes, one key | 224; 187 | 6,267; 99 | 694; 124 | **28**; 104 |
| the same, 1,000 keys | 190; 287 | 5,613; 160 | 456; 164 | **46**; 137 |
| the same, a million keys | 250; 202 | 5,888; 132 | 685; 112 | **34**; 142 |

By connections, the starved client was the greedy one: it wanted fifty times as much as each of the crowd. Valkey runs
all that one read has brought, so its clients wait for one round. We cut a turn short [for the sake of lone
readers](greedy-clients.md), and the rest then waited for another round of 4,000.

[The line](../crates/port/src/line.rs) now has three lanes, which share the work equally.

- **Unfinished turns** go on without passing the crowd again. That alone ends the starvation, but a request still waits
  for one round. It is all that helps if the crowd wants many slots.
- **The hot slot** is found by a running majority vote on each connection's next request. The vote costs a second parse,
  so it is taken only while 32 connections are in line.

The fourth column is really our first version of both. **Our wrong guess** was that a connection enters the line once for
each request. But every read is held until the backups confirm it, and came back in the ordinary lane. A connection now
keeps its lane until its next input.

| another option | why not |
|---|---|
| Read fewer sockets in a turn, so that each read brings more. | It doubles a flood of reads. But the crowd then waits in the kernel, where nobody can tell its slots. |
| Read no socket whose connection is in line already. | That socket could fill up and hide a close, while a newer write passes it ([late writes](late-writes.md)). |
| A queue for each slot. | Under an even overload their lengths would drift apart, and lengthen the tail for no gain. We did not measure it. |

The flood itself still gets half to four fifths of Valkey's rate. A read of a hot key steps back over its unsaved writes,
and each step was a binary search. As a plain index, that takes 5% of the thread and not 18%.

## A storm of TLS connections

15,000 clients connected at once, made one request each, and later all closed. An old client read and wrote meanwhile.
The server had one core. These are its longest waits in ms, in two runs each.

| | release 0.3.0 | now, while they connect | now, while they close |
|---|---|---|---|
| a read at a node | 609, 450 | **18, 34** | 18, under 20 |
| a write at a node | 1,150, 1,173 | 20, 22 | 183, under 24 |
| a read at the proxy | 3,446, 2,759 | **under 20** | 455, 154 |
| a write at the proxy | 112, 331 | 28, 25 | 256, 607 |

- **Hellos have a queue of their own.** A node answers four in a turn, and the proxy one between two polls of its sockets.
  The hello of a client that has given up is not answered.
- **Under TLS, nobody can send a request before being accepted.** So no write waits for the listener's queue, and the
  server may accept at its leisure.
- With those two, reads still waited 30 to 60 ms, at intervals that doubled. That was the kernel growing the table of
  files, which a node had prepared for 4,000 and the proxy for none. Both now prepare for 16,384.
- **Closes are a storm too**, and reads waited 170 ms for them. At a node they now have a third queue. Writes must
  still wait, since any of those clients may have left one behind. The proxy's tasks share one queue, which we left alone.

We did not give handshakes a thread. That would end the storm sooner where a core is spare, but is not needed for the others' sake.
