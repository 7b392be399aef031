# A look that is interrupted, and a proxy without room

Release 0.3.0 had two known ways in which the write of a client that has hung up could replace a newer one, beside split transactions. [late-repeats.md](late-repeats.md) tells how they were found.

## The write that nobody could trace

Two audits each lost a value, and a stress test lost 2 of 50,289, always with a paused or starved proxy. Traces showed nothing, because the traced runs lost nothing.

**The cause was the order of two system calls.** A look at a client's socket asked the kernel for the dates of the last data and the last packet, and then whether the client had hung up.
A proxy that stood still between the two got dates from before the close. The last packet was then the request itself, so a client that had waited for 30 ms seemed to have closed at once, and such a client's writes are never late.
A signal or the scheduler stops a thread most readily as it returns from a system call, and an idle client's every write causes a look.

We had guessed three other causes, and had read both state machines twice. They were right: the simulator's look is atomic, so no seed could show this. It was found by asking of each line what a pause there would do.

To confirm it, a preloaded library made the proxy sleep for 150 ms after that call. The client gave up after 40 ms, and wrote the key at another proxy.

| newer values that were replaced | 0.3.0 | now |
|---|---|---|
| by a `SET` | 20 of 20 | 0 of 20 |
| by a watched transaction | 20 of 20 | 0 of 20 |

That shows a cause that fits all that we saw. It cannot show that the audits' two cases had no other.

The same question found three more gaps, by reading.

- The proxy read its clock before the look. A pause between them dated the close too early, which made a deep pipeline's client seem to have closed at once.
- A node read its clock after the look. A pause between them vouched for an open socket up to a time after its close.
- A node that met the end of input in a read, before the event, judged the close without any dates.

| option | verdict |
|---|---|
| Ask for the close first, and then for the dates | A reset between the two ends the wait for an acknowledgement, and would pass for one. |
| Choose for each use the side of the clock that is safe | Each side is unsafe for some use. |
| **A close is always judged by dates from after it was seen, and a look that took over 1 ms is taken again** | Chosen. It costs a reading of the clock for each look, and a system call for each close. |

**Late ticks.** The kernel dates a close only by its ticks, and those can stand still while the host withholds the processor that counts them. A running proxy sees the close by its own clock. One that is late as well has nothing else to go by. On a busy virtual machine, 5 of 212,421 readings found the ticks over 12 ms behind, and none over 15. We took that for harmless, and were wrong.
The next audit had clients that gave up after 22 ms on overloaded cores, and lost 4 of about 26,000 newer values. In the one run that logged ticks, the lost one was the only wait of 1,125 that had fewer than 15 ms of them: 12.

| option | verdict |
|---|---|
| Ask the kernel for an exact date | It gives one only with data, and a close has none. |
| Count a close as giving up from 8 ms on | That refuses more clients that only end their input. With 100 ticks a second, one tick would be enough. |
| **Do so from two ticks and 8 ms on, and only if the fine clock allows that 20 ms have passed** | Chosen. A server that sees the close at once judges as before. |

A wait of which fewer ticks were counted still cannot be told from a close at once. [A later rule](stalled-ticks.md) has replaced this one.

## A crowded proxy

With over half of its connections or memory in use, a proxy let a departed client's write go ahead of another's, and dropped the commands of any client that seemed to have given up. So 5,001 idle connections were enough to change what writes did.
The reason was that a line of such clients would take every seat in an outage.

| option | verdict |
|---|---|
| Do the same only when all is in use | It still reorders, just when a mistake is least likely to be noticed. |
| Never overtake, and change nothing else | Clients that write one dead master's key and close would keep everyone out. |
| **Never overtake, and give departed clients as many seats again** | Chosen. Beyond those, new connections are refused with the usual error. |

Clients that have waited and closed are now dismissed only if the departed alone fill half of their seats or half of the memory. Each gets an error if it still reads.

**Memory failed first.** With overtaking gone, 60 writes of 30 kB in a proxy of 2 MiB got two clients evicted, and one write never ran. But an eviction does not free requests that are under way. Those of departed clients now count as a disconnected client's do: large requests wait for them to end, and nobody is evicted for them.
That passed, but only by waiting out the test's timeout, and lost a write in 15 of 40 crowded runs. Each waiting client held its write twice, as input and as a request. A large request is now dropped from the input as soon as it is taken.

This deleted the overtaking, its `-INDOUBT`, and the flag on every claim that said whether an outage held it up.
