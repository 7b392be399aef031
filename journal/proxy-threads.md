# The proxy on several threads

**Summary.** Each connection stays with one thread, which has its own links, subscriptions and copy of the map. The threads are still one *door* for [`no-late-writes`](../docs/rules.md#no-late-writes).
That takes a shared clock, one set of closes and one list of what closed clients have left. A write waits for another thread only if a client has closed.

## The problem

One thread ran every command, and up to three more only [made its sends](where-requests-wait.md). That ended near 150,000 unpipelined requests a second on four cores, and a rack's failure saturated the thread.

## The options

| option | verdict |
|---|---|
| More threads for sockets, and one for all the logic | Not built. That thread would have under 3 µs for a request, and each would change threads twice. |
| **Each thread is a door of its own** | It needs no shared state, and dates keep it safe. But it breaks the sixth part of the rule: a client that sends `SET k 5`, closes and sends `INCR k` on a new connection could lose the `SET`. Users would meet at one proxy what they were told to expect only between two. |
| The first thread finds all closes, and the others wait for it | Not built. Each write after anybody's close or connection would wait for that thread's next turn. |
| Each thread has its own set of closes, ordered by dates | Not built. A Unix socket has no dates, so two closes on different threads would have no order. |
| **One set and one list, used by any thread under a lock** | Chosen. |

We had hoped that dated writes would make the threads independent. They do for safety, but not for order.

## How a close crosses threads

1. A thread that is about to send a write takes the kernel's news under the door's lock, and accepts the waiting connections. An unpipelined write usually skips that, since its thread's last poll has shown no news.
2. It numbers the closes in the kernel's order, lists each client as writing every key, and mails that listing to the client's thread.
3. That thread lists the real keys, and drops the listing.

Four races had to be closed. We found them by reading, and the tests' threads cannot meet them, since those only take turns.

- *Another thread takes the news between the event and this thread's poll.* The poll then shows nothing. So a flag says that somebody has the lock.
- *A thread numbers a write just after another has numbered that client's close.* Two closed clients could then wait for each other. So the flag of the mailbox is set before the close gets its number, and a write that finds it set is numbered again.
- *A thread dates a write between a reading of the clock and its correction.* The time of a correction is now read under the clock's lock.
- *A write slips in between the release of a closed client's keys and the note of its last sign of life.* The note now comes first.

## The rest

- **Which thread.** Each gets four clients before the next gets any, so a small application has one thread's links. Connections that have closed already go to one thread in long runs, so that their writes can follow each other on one link. No connection ever moves, so a few very busy ones can share a thread.
- **Memory.** Each thread adds its changes to the shared sums when they pass 128 KiB, or after 4 ms. Exact sums would move a cache line between cores about six times for each request.
- **Subscriptions** are each thread's own. The nodes already count and order them for many proxies. A proxy can so get four copies of a message, and spreads the work of passing it on.
- **Below feature level 9** all clients go to the first thread, since only that reads the masters' own clocks.

## The figures

These are three alternating runs of f52db039 and 49fe681a, on a quiet virtual machine of 32 EPYC cores. The proxy had four, each node four, and the clients eight. A fifth of the requests were writes. Thousands a second:

| unpipelined | before | one thread | four |
|---|---|---|---|
| 256 clients | 111, 107, 107 | 38, 36, 42 | 142, 144, 155 |
| the same on one master | 113, 103, 117 | 47, 42, 39 | 159, 175, 146 |
| the same with only writes, on all masters | 99, 107, 108 | 42, 45, 44 | 123, 133, 141 |
| 50 clients | 77, 78, 76 | 38, 32, 36 | 78, 83, 82 |
| 16 clients | 32, 32, 30 | 24, 24, 32 | 52, 52, 52 |
| one client that only reads | 4.0, 3.4, 3.4 | 3.2, 3.1, 4.5 | 3.2, 3.3, 4.6 |

**That misses the aim of 350,000 by far.** A request took 25 µs of the proxy's cores, and 78% of that was the kernel's. Waking the sleeping clients alone took 23%, since an interrupt between cores is dear there. With no time in the proxy itself, those cores would end near 205,000.

## Where a read's time goes

Four proxies each served one master at the customer's rate of 18,750 a second, and then at 4,000. These are median reads in µs, of one run each, on the same machine. The first column shared the machine with other tenants.

| | 18,750 | 4,000 |
|---|---|---|
| Valkey | 62 | 74 |
| a stock client, directly | 182 | 114 |
| the proxy before | 570 | |
| one thread | 369 | 151 |
| one that always asks the witnesses | 319 | |
| one that never sleeps | | 100 |
| two that do both | 167 | |
| four threads | 721 | 227 |
| the Rust client on four threads | 290 | 66 |
| the same, always asking | 151 | |

- **Sleep costs most.** A witnessed read can wake the proxy five times, and four threads each sleep more than one. So a thread now stays awake while a read is under way, if a core is spare.
- **Senders stop asking early.** They do once the datagrams would take a fifth of their time. A trial with half is not kept, since it was never timed on a quiet machine.
- **The best number of threads is the least that keeps up.** Only moving connections between threads could give that. It needs a session's dates and login to move under the door's lock, and is not built.

## The tests

The rig gives a proxy three runtimes, hands them connections in turn, and can stop any of them. [threads.rs](../crates/proxy/tests/proxy/threads.rs) has the scenes for that, and repeats those about order.
With `PROXY_THREADS` set, all scenes run so. Eleven of the first 305 then failed, and none for a promise: two expect an order between clients that are both connected, and nine count on two clients sharing a link, a feed or a pop.
