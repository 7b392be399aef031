# Dates by proof

**A door claims that a socket was empty or open only if it has examined that very socket.** Otherwise a write gets the earliest date that it can have. [The bug](bugs/dated-without-proof.md) has the figures that forced this.

## When was the socket last empty?

The kernel's date is that of the last byte, or of the close behind it. So a door needs a lower bound too: for the write's deadline, for sockets that have no dates, and to place a step of the wall clock.

| option | verdict |
|---|---|
| Use no bound but the client's last read. | Not built. It is safe, but every write of a pooled connection would be past its deadline. An unread `SET` would lose its grace, and each refusal on a hot key would wait for the disks. |
| Let the runtime's poll return all events. | Not built. A read is also pending for its task's budget, and the runtime hides a poll that a signal has interrupted. The proof would rest on the order of its queues. |
| `poll` all waiting sockets every 5 ms. | Not built. Its cost grows with the idle clients. |
| A level-triggered set for each thread. | Not built. It reports every socket that is left unread again and again, and in an outage there are thousands. |
| **An edge-triggered set for each thread, read to its end every 5 ms.** | Chosen. It reports only sockets that have had input and still hold some. One that is reported has no bound until it is found empty again, which takes one `ioctl`. |

## When was the listener last empty?

A starting proxy could accept at once and keep its clients in the hall. But those that have closed would take up seats, and the rest be turned away, where the kernel's backlog makes them wait.
So it only watches its listeners until it is ready. Not being ready, a failed accept and a flood are then one case: the look has left connections waiting, and the listeners' time stands still.

## What it costs

- A write that is not pipelined takes one more system call at the proxy, under the door's lock. Each connection takes one more entry in an `epoll`.
- On a Unix socket, or under gVisor, an unread write that has waited to be accepted counts from when the first such connection came. A rival from within that wait makes it late.
