# Naming the hot key, the large key and the busy client

**Summary.** An operator could see a hot node and a hot slot, but not the key or the client behind them. Nodes now sample their requests, walk their index slowly, and hear from proxies about
the clients behind them. That takes 0.4 to 0.9% of a busy serving thread. Our first version took 2%. [The manual](../docs/operating.md#finding-the-culprit) says what an operator sees.

## Hot keys

| option | why not, or why |
|---|---|
| A counter in each key, as in Redis | Entries are in a log that is never changed, and the index has no spare bits. It would cost every key a byte, and make every read a write to memory. Not built. |
| A sketch that every request updates | A hash and a few cache lines for each request, and cold keys would show their neighbours' counts. Not built. |
| Every hundredth request | A quiet node would show nothing, and the cost would grow with the load. Not built. |
| Gaps that grow within each second | The first 32 requests of a second are all counted, and a million give 2,000 samples. **Chosen.** |

The samples go into a table of 1,024 counts, whose rarer half is forgotten when it is full. So a cold key's `OBJECT FREQ` is 0 unless it was met by chance, and it is then too high by the gap of that moment.
Under an even load over 5,000 keys, `redis-cli --hotkeys` showed 54 for keys that had had about 4 requests. `status` therefore names only keys with four samples. A key with 100,001 requests showed 99,930.
Both figures are of the first version, whose gaps were a quarter as long.

## Large keys

A look at each write would put a cost on `SET`, and would miss the keys that a recovery or a move brings. So a node walks its index, without checking checksums, and also measures the keys that
sampled and long requests have written. A collection's header has its size, so no page is read. The walk asks for no turns of its own, and so changes nothing in the node's timing.

## Busy clients

A proxy's clients share its links. Naming the client in each request would lengthen every request. Instead the proxy, which counts its clients' commands anyway, sends its ten busiest to one node five times a second.
A proxy has no certificate of the cluster, so it cannot tell a coordinator. Any user could send such a report, so the node adds the sender's address to each name.

## The cost

These are the shares of a serving thread's time in the sampling and the walk, by `perf record --call-graph dwarf` over 8 s. The load was `redis-benchmark` on a million random keys, at one node of four.
It was the optimised development build, on a machine whose 32 cores were all busy. The shares leave out the few comparisons that every request makes.

| load | first version (5deb3b1a) | of that, large keys | now (6d6f7bde) | of that, large keys |
|---|---|---|---|---|
| `SET`, 64 at a time | 1.9% | 0.4% | 0.7% | 0.2% |
| `GET`, 64 at a time | 2.1% | 0.6% | 0.8% | 0.3% |
| `GET`, one at a time | 1.8% | 0.9% | 0.4% | 0.1% |
| the proxy's reports, under `GET`, 16 at a time | not measured | | 0.1% | |

We had guessed 0.2 µs for a sample, and it takes over 2 µs. We did not find out why. Code that runs once in a hundred requests probably finds little of its table in the cache.
So a node now takes a quarter of the samples, and walks at a quarter of its pace while it is busy.

On a quiet machine of 32 cores, we also ran the release build of 6d6f7bde in turn with one from which the sampling, the walk and those comparisons were cut, nine times each. The difference is lost in the spread of the runs.

| thousands a second, 64 at a time | without | with |
|---|---|---|
| `GET` | 987 (949 to 1,042) | 997 (938 to 1,047) |
| `SET` | 789 (725 to 834) | 798 (774 to 828) |

## `MONITOR`

A node makes a line only while it has a monitor, and closes one that falls behind. In one run of pipelined `GET`s, a node served 381,000 a second without a monitor, 203,000 with one that read,
and 327,000 with one that was stopped, and was closed on the way.

At a proxy, passing on the nodes' lines would show every command with the address of a shared link, and without what the proxy answers itself. So the proxy shows its own clients' commands as they arrive,
and asks the nodes to leave out its links, which it names. For the same reason it keeps the statistics of the commands that it answers itself. At first one `CONFIG SET` counted once for each node.

## What is left

- The slow log's entry for a request through a proxy names the proxy's link, and not the client.
- Reads that a proxy merges count as one, so `status` shows what a key costs its node, and not how often clients ask for it.
- A client that opens a connection for each request, and gives it no name, is never among the busiest. Behind a proxy, not even a name helps.
