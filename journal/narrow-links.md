# Links that drop only large packets

**Summary.** Where an MTU is wrong and ICMP is blocked, pings and probes pass while segments do not. Replays, moves and trades then stalled for as long as the link stayed so.
The driver now follows a connection that has stalled on a large packet by *narrow* ones, with segments of 1,024 bytes ([the code](../crates/runtime/src/peers/narrow.rs)). No state machine knows of it, and no message is new.

## The options

| option | verdict |
|---|---|
| A detour for each feature | We had four. None helps a node whose links *all* drop large packets, and two never noticed that fault, since their probes are small. |
| Ask operators for `tcp_mtu_probing` | It is off by default, and is no setting of a socket. |
| Always use small packets | It needs no state, but takes nine times the packets on a network with jumbo frames. Not measured. |
| **Use them for ten minutes after a stall** | Chosen. A link that is not mended then stalls again for about a second. |

## The rule

- A connection has stalled if the kernel gives it up while it repeats over 1,024 bytes, or if its TLS handshake does not end. A reader that has no room does not count.
- `TCP_MAXSEG` limits both directions, but only from before the handshake. Often only the *called* side notices the stall, since answers are larger than requests. So that side does not send on a wide connection from such a peer, and calls back.
- A partition stalls connections too. If the next call fails, or a narrow connection stalls, size was not the cause, and large packets are used again.

A stall lasts up to 0.6 s on the urgent connection and 1.45 s on the one for bulk data. Both are the times after which the driver already gave a connection up.

## Tests

`large_messages_pass_a_link_that_drops_large_packets` has two drivers behind a firewall that drops packets of over 1,400 bytes. The tests in `real/narrow_links.rs` do that to all links of six nodes, with and without TLS, and then crash one, write across slots and stop another.
Loopback must have `gso_max_segs 1` for them, or a firewall sees many small segments as one large packet.

Clients' and proxies' connections are not narrowed.

## Why the detours stay

We meant to replace the four detours by one below the state machines. Small packets only remove one of their causes. They also serve links that are *cut*, and their tests allow 2 s for all that follows such a fault.

| detour | it acts after | what is particular to it |
|---|---|---|
| the coordinator's | 0.4 s of unanswered pings, or a recovery that is 150 ms late | It repeats each message on both routes, and reaches nodes that are not members yet. |
| a trade's | an unanswered question and probe | It takes only one route, since a second `Prepare` is refused. |
| an heir's reads | 0.2 s without an answer | It tells a slow disk from a cut link, and has the slots handed on if no route helps. |
| a move's | a few unanswered pulls | It goes through the coordinator. |

The driver learns of a cut only when the kernel gives a connection up, after 0.6 to 1.45 s, and only on the side whose packets are lost. The simulator would have to run that driver's logic too.
And a cluster that is being upgraded needs all four until its feature level rises, so a fifth would have deleted nothing in this release. We did not build it.
