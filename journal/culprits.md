# Naming the hot key, the large key and the slow client

**Summary.** An operator could see a hot slot, but not its key. The slow log showed a proxy's `INSLOTS` from `id:7`. Nodes now sample their requests and walk their index slowly, and a proxy says afterwards whose slow request it was.
[The manual](../docs/diagnosing.md) says what an operator sees. An unreleased version (76535c61) had the sampling and the walk, before there were port threads.

## Hot keys

| option | why not, or why |
|---|---|
| A counter in each key, as in Redis | Entries are in a log that is never changed, and port threads may only read. Not built. |
| A sketch that every request updates | A hash and a few cache lines for each request, shared among threads. Not built. |
| Every hundredth request | A quiet node would show nothing, and the cost would grow with the load. Not built. |
| Gaps that grow within each second | The first 32 requests of a second are all counted, and a million give 2,000 samples. **Chosen.** |

Each port thread has its own countdown, and sends its samples with the figures that it reports anyway. In one run, port threads answered 345,350 of 346,050 reads of a key in 5 s, and `OBJECT FREQ` gave 338,180. Another key had 34,605 and showed 33,582.
At first `--hotkeys` also listed keys that had been written once with counts of up to 100, since one sample stands for its whole gap. A key with under four samples now shows only their number.

## Large keys

A look at each write would put a cost on `SET`, and would miss the keys that a recovery or a move brings. So a node walks its index, without checking checksums, and also measures the keys that
sampled and long requests have written. A collection's header has its size, so no page is read. The walk asks for no turns: an idle node takes its steps when it is pinged.
Keys under 4 KiB are not named, so most answers to pings stay as short as they were.

## The cost

`scatterback-paths` counted these instructions in the optimised development build, at 812454fc and with all of this work and [that on large requests](large-requests.md).

| request | before | after | |
|---|---|---|---|
| `GET` | 6,614 | 6,678 | +1.0% |
| `SET` | 15,031 | 15,070 | +0.3% |
| `SET` within `ONCE` | 25,679 | 25,714 | +0.1% |
| `ZADD` to a large set | 111,541 | 111,625 | +0.1% |
| a limiter in Lua | 31,838 | 32,144 | +1.0% |
| `MGET` | 61,353 | 62,986 | +2.7%, which we put down to the copying of ties |

The other 30 kinds rose by at most 0.8%. The proxy's share was not counted.

## The client behind a proxy

| option | why not, or why |
|---|---|
| Name the client in each request | It lengthens every request. Not built. |
| Name it only on the links of long requests | Every trade has such a link, and held or heavy requests on shared links would stay unnamed. Not built. |
| A slow log in the proxy | It would fill with the victims of a slow disk or a failover, and each proxy would show only its own. Not built. |
| The node marks the reply of a logged request | Every reader of replies, also the one that withholds them for witnesses, would have to know the mark. Not built. |
| The proxy names it afterwards | What was slow at the node was slow at the proxy, so a quick request costs one comparison. **Chosen.** |

The proxy finds the entry by a hash of the request's first words, and learns the threshold from each answer. It believes that for a second, since it may have been lowered elsewhere.

Redis's entries have six fields, and we did not add a seventh for the user, since libraries read them by position. The user follows the command's words instead.
Any user may read the log, so it still keeps no values. The table of commands says which have any.

## The proxy's latencies, and `redis.log`

As at a node, commands with the same name and arrival are only counted, and the clock is read once for each write of replies.

A request may run several times: first on the serving thread, then as a job, and again for each key that a trade lacks. So a script's lines travel with its effects, and are written when its last run ends.
