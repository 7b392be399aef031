# How the Rust client waits

**Problem.** An independent test of 88878fe3 found three ways in which the client's blocking pops went wrong: [a dropped pop took a later job](bugs/dropped-pop-takes-job.md),
[an old connection took one after a cut](bugs/old-connection-takes-job.md), and [a long wait failed for an old crash](bugs/long-pop-forgotten.md). The proxy's waiters had none of them.
The client trusted that a node sees each close, and that one name in `ONCE` is good for a wait of any length.

## Options

| option | what it mends | what it leaves |
|---|---|---|
| Reset the socket within the drop | The dropped pop, also without `ONCE` | A reset that is lost. The node then pops for nobody until its probes begin, after 300 s |
| The node wakes a waiter whose twin has ended | The old connection, for every client | A pop that was given up during the cut, and so has no twin |
| Shorter probes at the node | Nothing for certain: it narrows both windows | The windows. Not built |
| Slices of a minute, each under a new name | The long wait | The waiter would lose its place in line each minute |
| `CLIENT WAITER` before each attempt | A lost close, and the place in line | Redis, Valkey, `call_node`, and a client with `exactly_once` off |

All but the third are built. The last two are what the proxy does, so nodes of 0.6.0 know them, and no message is new.

The first plan was only the first two. It would have failed a check that we made afterwards: with resets dropped by a firewall rule, a pop was given up and a job was pushed 100 ms later.
The old client lost the job. With offers it stayed in its list, and the next worker got it.

Offers only from the second slice on would have spared busy queues the round trip. But a pop that is dropped within its first minute is the usual one.

## What had to be kept apart

A slice's end is no deadline. At first the request's own timer went by the slice, so a client that stood still across the end of one could have failed in `BLPOP q 0`. Only the node's timeout and the link's count of silent seconds go by it.

An offer is made to a connection. The request keeps that until its next attempt, since from the pool it might get another, for which the element is set aside.

## What the offers brought to light

The independent test's load ran under random faults, with five kinds of pop. One fault resets only the node's end of a connection, so that the client hears nothing.
Under that fault alone, the old client had no error in 25 s. The new one had 16 `Unknown`s, and six jobs were popped for them.

The client's first probe came after 5 s of quiet, which is also its whole timeout. The old client had been lucky: its pops mostly waited for less than a delayed acknowledgement, so TCP sent them again after 200 ms and drew a reset.
Now the reply to `CLIENT WAITER` acknowledges them at once. So we read it; we did not trace the packets. The first probe now comes after 2 s, and two further runs had no error.

## Cost

An idle connection of the client or of a proxy sends a probe every 2 s, where it was 5 s.

A pop that has waited takes one more round trip. One that finds its element at once does not.
Five nodes and both clients shared three cores of a busy machine, in the profile for development, so these figures are rough. Each is of three alternating runs.

| | before | after |
|---|---|---|
| From the start of a push until one waiter has the job, median | 1.0 to 1.3 ms | 1.3 to 1.8 ms |
| Jobs a second, with 8 producers and 32 workers that mostly wait | 3,800 to 5,200 | 2,400 to 3,700 |

The client also shares the limits of a proxy's waiters. If its future is not polled for 20 ms after an offer, another waiter may get the element. A removal from that key waits up to 2 s for it, and may then take the element away.
